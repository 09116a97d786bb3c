"""The errors that lab commands report without a traceback."""


class LabError(Exception):
    """A lab operation failed."""


class InvalidLabInputError(LabError):
    """A scenario, an option or a name is invalid. Nothing was changed."""


class PortInUseError(LabError):
    """A node cannot listen on its port."""


class WaitTimeoutError(LabError):
    """A condition did not hold before its deadline."""
