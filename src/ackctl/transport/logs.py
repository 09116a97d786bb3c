"""Structured logging for the daemons."""

import contextlib
import logging
import sys
from typing import Literal

import structlog
from structlog.typing import Processor

LogLevel = Literal["debug", "info", "warning", "error"]


class _StderrLogger:
    def write_line(self, line: str) -> None:
        """Drop the line if stderr is on a full disk or a closed pipe: logging must not fail its caller."""
        with contextlib.suppress(OSError):
            sys.stderr.write(f"{line}\n")
            sys.stderr.flush()

    debug = info = warning = error = exception = critical = write_line


def _is_unexpected(record: logging.LogRecord) -> bool:
    """uvloop reports a defect if a TLS connection has data to send after its socket has been closed."""
    error = record.exc_info[1] if record.exc_info else None
    return not (
        record.name == "asyncio"
        and record.getMessage().startswith("Fatal error on SSL protocol")
        and isinstance(error, RuntimeError)
        and "the handler is closed" in str(error)
    )


def configure_logging(level: LogLevel = "info") -> None:
    """Write structlog and library records to stderr: text on a terminal, JSON lines otherwise."""
    processors: list[Processor] = [
        structlog.contextvars.merge_contextvars,
        structlog.processors.add_log_level,
        structlog.processors.TimeStamper(fmt="iso", utc=True),
        # Plain tracebacks omit local variables, which can hold secrets.
        structlog.processors.format_exc_info,
    ]
    renderer: Processor = (
        structlog.dev.ConsoleRenderer(exception_formatter=structlog.dev.plain_traceback)
        if sys.stderr.isatty()
        else structlog.processors.JSONRenderer()
    )
    structlog.configure(
        processors=[*processors, renderer],
        wrapper_class=structlog.make_filtering_bound_logger(level),
        logger_factory=lambda *_: _StderrLogger(),
        cache_logger_on_first_use=True,
    )
    handler = logging.StreamHandler(sys.stderr)
    handler.setFormatter(structlog.stdlib.ProcessorFormatter(renderer, foreign_pre_chain=processors))
    handler.addFilter(_is_unexpected)
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
