"""The read-only dashboard: static files that poll the HTTP API with the browser's credentials."""

from importlib.resources import files

from aiohttp import web
from aiohttp.typedefs import Handler

_FILES = {
    "/": ("index.html", "text/html"),
    "/dashboard/style.css": ("style.css", "text/css"),
    **{
        f"/dashboard/{name}.js": (f"{name}.js", "text/javascript")
        for name in (
            "main",
            "elements",
            "fleet_view",
            "cluster_view",
            "events_view",
            "hosts_view",
            "rollout_view",
            "plot",
            "update",
            "selection",
        )
    },
}
_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}


def add_routes(application: web.Application) -> None:
    for path, (name, content_type) in _FILES.items():
        application.router.add_get(
            path, _create_handler((files(__name__) / name).read_text("utf-8"), content_type)
        )


def _create_handler(text: str, content_type: str) -> Handler:
    async def serve_file(_request: web.Request) -> web.Response:
        return web.Response(text=text, content_type=content_type, headers=_HEADERS)

    return serve_file
