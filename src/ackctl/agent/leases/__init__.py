"""The exchange of leases between the agents of a primary and its replicas."""
