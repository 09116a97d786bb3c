"""Whole objects in an S3 bucket or in a directory."""

import asyncio
import contextlib
import os
import secrets
from collections.abc import Iterator, Sequence
from datetime import timedelta
from pathlib import Path
from typing import Annotated
from urllib.parse import unquote, urlsplit

import obstore
from msgspec import Meta, Struct
from obstore.exceptions import AlreadyExistsError, BaseError
from obstore.store import LocalStore, S3Store

from ackctl.backup.errors import ObjectExistsError, ObjectNotFoundError, StorageError
from ackctl.transport.files import sync_directory

STALL_TIMEOUT = timedelta(seconds=30)
REQUEST_TIMEOUT = timedelta(minutes=5)
RETRY_TIMEOUT = timedelta(seconds=20)
MAX_RETRY_COUNT = 4

# obstore's runtime would start one thread for each core, in every agent and relay.
os.environ.setdefault("TOKIO_WORKER_THREADS", "4")


class S3Settings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """Explicit credentials, so that the client never queries a metadata service for others."""

    access_key_id: str
    secret_access_key: str
    session_token: str | None = None
    endpoint: Annotated[str, Meta(pattern="^https?://.")] | None = None
    """The URL of an S3-compatible server. The default is Amazon's for `region`."""
    region: str = "us-east-1"

    def __repr__(self) -> str:
        return f"S3Settings(endpoint={self.endpoint!r}, region={self.region!r})"


class ObjectStore:
    """The objects below `url`, which is s3://BUCKET/PREFIX or file:///PATH.

    A write is one PUT, which is atomic and leaves no incomplete multipart upload. S3 limits it to 5 GB.
    """

    def __init__(self, url: str, s3_settings: S3Settings | None = None) -> None:
        self.url = url.rstrip("/")
        parts = urlsplit(url)
        self._store: LocalStore | S3Store
        self._directory: Path | None = None
        self._prefix = ""
        if parts.scheme == "file" and not parts.netloc and parts.path.strip("/"):
            # A LocalStore with a prefix accesses its directory in the constructor, and a mount can hang.
            self._store, self._directory = LocalStore(), Path(unquote(parts.path))
            self._prefix = f"{str(self._directory).lstrip('/')}/"
        elif parts.scheme == "s3" and parts.netloc:
            if s3_settings is None:
                raise StorageError(f"{url} needs S3 credentials, and none are configured")
            with self._translate_errors("open", ""):
                self._store = _create_s3_store(parts.netloc, parts.path.strip("/"), s3_settings)
        else:
            raise StorageError(f"url={url!r} is invalid; expected s3://BUCKET/PREFIX or file:///PATH")

    async def put(self, name: str, data: bytes, *, is_exclusive: bool = False) -> None:
        """Store `data` durably. With `is_exclusive`, raise ObjectExistsError instead of replacing `name`."""
        with self._translate_errors("write", name):
            if self._directory:
                await asyncio.to_thread(_write_file, self._directory / name, data, is_exclusive)
            else:
                await obstore.put_async(
                    self._store,
                    name,
                    data,
                    mode="create" if is_exclusive else "overwrite",
                    use_multipart=False,
                )

    async def get(self, name: str) -> bytes:
        with self._translate_errors("read", name):
            response = await obstore.get_async(self._store, self._prefix + name)
            return (await response.bytes_async()).to_bytes()

    async def list_names(self, directory: str) -> list[str]:
        """Return the sorted names of all objects below `directory`, relative to it."""
        prefix = f"{self._prefix}{directory}/"
        with self._translate_errors("list", directory):
            entries = await obstore.list(self._store, prefix).collect_async()
        return sorted(entry["path"].removeprefix(prefix) for entry in entries)

    async def list_directories(self, directory: str) -> list[str]:
        """Return the sorted names of the direct subdirectories of `directory`. Some can be empty."""
        with self._translate_errors("list", directory):
            result = await obstore.list_with_delimiter_async(self._store, self._prefix + directory)
        return sorted(prefix.rpartition("/")[2] for prefix in result["common_prefixes"])

    async def delete(self, names: Sequence[str]) -> None:
        """Delete those of `names` that exist."""
        if not names:
            return
        with self._translate_errors("delete", names[0]):
            if self._directory:
                await asyncio.to_thread(_delete_files, self._directory, names)
            else:
                await obstore.delete_async(self._store, list(names))

    @contextlib.contextmanager
    def _translate_errors(self, action: str, name: str) -> Iterator[None]:
        location = f"{self.url}/{name}"
        try:
            yield
        except (AlreadyExistsError, FileExistsError) as error:
            raise ObjectExistsError(f"{location} already exists") from error
        except (BaseError, OSError, ValueError) as error:
            if action == "read" and isinstance(error, FileNotFoundError):
                raise ObjectNotFoundError(f"{location} does not exist") from error
            cause = " ".join(str(error).partition("\n\nDebug source")[0].split())
            raise StorageError(f"cannot {action} {location}: {cause}") from error
        except BaseException as error:
            # A Rust panic, as when no thread can start, is no Exception and has no importable class.
            if type(error).__name__ != "PanicException":
                raise
            raise StorageError(f"cannot {action} {location}: {error}") from error


def _create_s3_store(bucket: str, prefix: str, settings: S3Settings) -> S3Store:
    endpoint = settings.endpoint or f"https://{bucket}.s3.{settings.region}.amazonaws.com"
    return S3Store(
        bucket,
        prefix=prefix or None,
        access_key_id=settings.access_key_id,
        secret_access_key=settings.secret_access_key,
        config={"session_token": settings.session_token} if settings.session_token else {},
        region=settings.region,
        endpoint=endpoint,
        virtual_hosted_style_request=settings.endpoint is None,
        client_options={
            "allow_http": endpoint.startswith("http://"),
            "timeout": REQUEST_TIMEOUT,
            "read_timeout": STALL_TIMEOUT,
        },
        retry_config={"max_retries": MAX_RETRY_COUNT, "retry_timeout": RETRY_TIMEOUT},
    )


def _write_file(path: Path, data: bytes, is_exclusive: bool) -> None:
    """LocalStore does not fsync. Its listings omit a name that ends in # and digits."""
    new_directories = [directory for directory in path.parents if not directory.exists()]
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = path.with_name(f"{path.name}#{secrets.randbits(60)}")
    try:
        with temporary_path.open("xb") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        (os.link if is_exclusive else os.replace)(temporary_path, path)
    finally:
        temporary_path.unlink(missing_ok=True)
    for entry in (path, *new_directories):
        sync_directory(entry.parent)


def _delete_files(root: Path, names: Sequence[str]) -> None:
    for name in names:
        (root / name).unlink(missing_ok=True)
    for directory in sorted({parent for name in names for parent in Path(name).parents[:-1]}, reverse=True):
        with contextlib.suppress(OSError):
            (root / directory).rmdir()
