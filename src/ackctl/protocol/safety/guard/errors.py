"""How the guard refuses a transition."""


class UnsafeTransitionError(Exception):
    """A change of a record breaks a protocol rule. The change is not stored."""


def require(condition: object, message: str) -> None:
    if not condition:
        raise UnsafeTransitionError(message)
