"""Requests, responses and routes of the controller's HTTP API.

Bodies are JSON. A GET route takes its request fields from the query string, with a sequence as a repeated
parameter. Durations are seconds, sizes bytes, rates bytes per second and times seconds since the epoch.
"""

from ackctl.api.types.requests import *  # noqa: F403
from ackctl.api.types.responses import *  # noqa: F403
from ackctl.api.types.routes import *  # noqa: F403
