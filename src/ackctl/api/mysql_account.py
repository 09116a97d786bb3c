"""The `mysql` table of the client settings."""

from msgspec import Struct


class MysqlAccount(Struct, frozen=True, forbid_unknown_fields=True):
    """The application account of a local fleet. The API client does not use it."""

    user: str
    password: str
    database: str
