"""The limit on open file descriptors."""

import resource


def raise_open_file_limit() -> None:
    """A process that connects to a whole fleet exceeds the usual soft limit of 1,024 descriptors."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit != resource.RLIM_INFINITY:
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
