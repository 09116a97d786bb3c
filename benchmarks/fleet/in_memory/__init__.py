"""A fleet of real controllers, agents and etcd members whose database instances are in memory."""
