"""The files of a host's instances: stored state, disk space, log cuts and paced deletion."""
