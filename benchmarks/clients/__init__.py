"""What applications see of planned work on MySQL behind HAProxy."""
