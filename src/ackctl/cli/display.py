"""Output that changes over time."""

import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import click

LOG_INTERVAL = 5.0

Display = Callable[[str, object], None]
"""Takes the text and a key. The key changes when more than measurements in the text have changed."""


@contextmanager
def open_display(*, is_progress: bool) -> Iterator[Display]:
    """Redraw in place on a terminal. Otherwise append when the key changes, or after `LOG_INTERVAL`.

    Progress goes to stderr and is erased from a terminal at the end.
    """
    if not (sys.stderr if is_progress else sys.stdout).isatty():
        yield _LogDisplay(is_progress)
        return
    from rich.console import Console
    from rich.live import Live
    from rich.text import Text

    with Live(console=Console(stderr=is_progress), transient=is_progress, auto_refresh=False) as live:
        yield lambda text, _key: live.update(Text.from_ansi(text), refresh=True)


class _LogDisplay:
    def __init__(self, uses_stderr: bool) -> None:
        self._uses_stderr = uses_stderr
        self._text = ""
        self._key: object = None
        self._printed_at = 0.0

    def __call__(self, text: str, key: object) -> None:
        now = time.monotonic()
        if text != self._text and (key != self._key or now - self._printed_at >= LOG_INTERVAL):
            click.echo(text, err=self._uses_stderr)
            self._text, self._key, self._printed_at = text, key, now
