"""Makes a new key durable before the server uses it. component_keyring_file syncs nothing.

The component writes a backup, then truncates and writes the keyring, and then deletes the backup.
"""

import os
import threading

from ackctl.engines.mysql.syscall_guard.calls import FileCreation, open_descriptor
from ackctl.engines.mysql.syscall_guard.server import GuardedServer


class KeyringHook:
    def __init__(self, server: GuardedServer) -> None:
        self._path = server.settings.keyring_path
        name = os.path.basename(self._path)
        self._names = (name, f"{name}.backup")
        self._lock = threading.Lock()

    def handle_creation(self, call: FileCreation) -> None:
        directory_path, name = os.path.split(call.path)
        if name not in self._names or not call.has_directory_of(self._path):
            return
        with call.forward_errors(), call.open_file(self._lock, os.O_SYNC) as descriptor:
            with open_descriptor(directory_path, os.O_RDONLY) as directory:
                os.fsync(directory)
            call.return_descriptor(descriptor)
