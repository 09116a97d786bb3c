"""Exit codes, and the errors that commands report without a traceback."""

EXIT_FAILED = 1
EXIT_INVALID_INPUT = 2
EXIT_CHANGES_PLANNED = 3


class CommandFailedError(Exception):
    """The command failed, is blocked or timed out."""
