"""The etcd store, through the v3 JSON gateway."""
