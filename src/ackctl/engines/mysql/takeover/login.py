"""The operator's administrative login. It is read on the database host and never leaves that host."""

import configparser
import contextlib
from collections.abc import AsyncIterator
from pathlib import Path

import asyncmy
from asyncmy.errors import MySQLError

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.connection.sessions import Session, StatementError, log_in

LOCK_TIMEOUT = 5
"""Seconds. A statement that waits for a metadata lock also blocks the statements behind it."""


def _read_login_file(path: Path) -> dict[str, str]:
    parser = configparser.ConfigParser(interpolation=None, allow_no_value=True, strict=False)
    try:
        if not path.is_absolute() or not path.is_file():
            raise EngineError(f"login_file={path} is not the absolute path of a file on this host")
        if path.stat().st_mode & 0o007:
            raise EngineError(f"login_file={path} is accessible to every user; run chmod 600 on it")
        parser.read_string(path.read_text())
    except OSError as error:
        raise EngineError(f"cannot read login_file={path}: {error.strerror}") from None
    except (configparser.Error, UnicodeError):
        # The parser's message quotes the line, which can hold the password.
        raise EngineError(f"login_file={path} is not a MySQL option file") from None
    options = (
        {name: _remove_quotes(value or "") for name, value in parser.items("client")}
        if "client" in parser
        else {}
    )
    if missing_names := [name for name in ("user", "socket") if not options.get(name)]:
        raise EngineError(f"login_file={path} lacks {' and '.join(missing_names)} in its [client] group")
    return options


def _remove_quotes(value: str) -> str:
    return value[1:-1] if len(value) > 1 and value[0] == value[-1] and value[0] in "'\"" else value


@contextlib.asynccontextmanager
async def open_login_session(login_file: str) -> AsyncIterator[Session]:
    """Its statements are not logged: they create no GTID and wait for no ack."""
    options = _read_login_file(Path(login_file))
    connection = asyncmy.Connection(  # type: ignore[no-untyped-call]
        unix_socket=options["socket"],
        user=options["user"],
        password=options.get("password", ""),
        autocommit=True,
    )
    with contextlib.closing(Session(connection)) as session:
        try:
            await log_in(connection)
        except (MySQLError, OSError) as error:
            raise StatementError(f"login with login_file={login_file}", error) from None
        await session.execute("SET SESSION sql_log_bin = OFF, lock_wait_timeout = %s", LOCK_TIMEOUT)
        yield session
