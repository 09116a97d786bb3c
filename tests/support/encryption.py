"""Checks of encrypted files, and a MySQL installation with one keyring for all its servers."""

import json
import os
import shutil
import subprocess


def decrypt_export(path):
    """The command of docs/encryption.md."""
    command = ["openssl", "enc", "-d", "-aes-256-ctr", "-pbkdf2", "-in", path, "-pass", f"file:{path}.key"]
    return subprocess.run(command, capture_output=True, text=True, errors="replace", check=True).stdout


def find_files_with_text(directory, text):
    command = ["grep", "-rlaF", "-D", "skip", "-s", text, directory]
    result = subprocess.run(command, capture_output=True, text=True)
    return result.stdout.splitlines()


def install_mysqld_with_shared_keyring(mysqld_path, directory, keyring_path):
    prefix = mysqld_path.resolve().parent.parent
    shutil.copytree(prefix / "lib", directory / "lib", copy_function=os.symlink)
    (directory / "share").symlink_to(prefix / "share")
    (directory / "bin").mkdir()
    (directory / "bin" / "mysqld.my").write_text(json.dumps({"components": "file://component_keyring_file"}))
    settings = json.dumps({"path": str(keyring_path), "read_only": False})
    (directory / "lib" / "plugin" / "component_keyring_file.cnf").write_text(settings)
    return shutil.copy(mysqld_path, directory / "bin")
