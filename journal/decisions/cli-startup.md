# CLI startup

**Problem.** `status` must return in 0.5 s for 400 clusters, and the first version took longer than that before
it sent a request. Figures are wall times of three runs on the shared development machine, without bytecode
caches for ackctl's own modules.

| Variant | Time |
|---|---|
| `python -c pass` | 0.03 to 0.04 s |
| `import aiohttp` (one run, by `-X importtime`) | 0.30 s |
| `import typer` and its parameter adapters | 0.39 to 0.42 s |
| `import click` | 0.14 to 0.17 s |
| `ackctl status` without settings: typer, `http.client` (commit e9a07ee) | 0.61 to 0.75 s |
| The same: click, one command module imported | 0.25 to 0.27 s |

**Wrong guess.** The design chose typer, and I assumed that only aiohttp and rich had to be kept off the path.
typer 0.37 imports pydantic to convert parameters, and does so after `import typer`, so the import alone
looked cheap. The last row changes two things at once; the import rows show that the library is most of it.

**Decision.** click with a lazy group, `http.client` for requests, and rich only for redrawing on a terminal.
A test fails if a client command imports a server library. click's decorators also removed six options that
every typer signature had repeated.

**A paused controller.** The kernel accepts its connections, so a client would wait the whole request timeout
and leave a change in its socket. With several controllers the client first asks `/healthz` with a 1 s timeout
on the same connection. That costs one round trip.
