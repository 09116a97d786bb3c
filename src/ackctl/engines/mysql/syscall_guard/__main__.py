"""`python -I -S __main__.py LIBRARY_DIRECTORY COMMAND...` runs a server under a guard.

LIBRARY_DIRECTORY contains PyMySQL. Without `site`, the guard starts sooner and is smaller.
"""

import os
import sys

if __name__ == "__main__":
    sys.path += [os.path.normpath(os.path.join(__file__, *[os.pardir] * 5)), sys.argv[1]]
    # PyMySQL needs neither on a Unix socket, and they would double the guard's memory.
    sys.modules.update(ssl=None, cryptography=None)  # type: ignore[call-overload]
    from ackctl.engines.mysql.syscall_guard.launcher import run_server

    run_server(sys.argv[2:])
