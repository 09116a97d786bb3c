"""The only safe way to query the applier's workers."""

WORKER_TABLE = "performance_schema.replication_applier_status_by_worker IGNORE INDEX (thread_id)"
"""A lookup in that index reads a worker's session without its lock, so an exiting worker crashes mysqld."""
