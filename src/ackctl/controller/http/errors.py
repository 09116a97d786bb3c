"""Refusals of API requests."""

from ackctl.api.types import ErrorCode


class RequestError(Exception):
    def __init__(self, code: ErrorCode, message: str) -> None:
        super().__init__(message)
        self.code = code
