"""Request headers of a client. This module does not import aiohttp, which keeps CLI startup short."""

import getpass
import os

from ackctl.transport.settings import SecuritySettings
from ackctl.transport.tokens import read_token

USER_HEADER = "X-Ackctl-User"
AGENT_ID_HEADER = "X-Ackctl-Agent-Id"
"""In an agent's responses."""


def create_headers(security: SecuritySettings) -> dict[str, str]:
    try:
        user_name = getpass.getuser().encode("ascii", errors="backslashreplace").decode()
    except (KeyError, OSError):
        user_name = f"uid-{os.getuid()}"
    return {"Authorization": f"Bearer {read_token(security.token_file)}", USER_HEADER: user_name}
