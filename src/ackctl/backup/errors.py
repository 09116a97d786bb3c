"""The errors of backups and of the log archive. Their messages are for operators."""


class BackupError(Exception):
    pass


class StorageError(BackupError):
    """A request to the bucket or directory failed after its retries."""


class ObjectNotFoundError(StorageError):
    pass


class ObjectExistsError(StorageError):
    """An exclusive write found an object, which an earlier attempt of the same request may have written."""


class InvalidObjectError(BackupError):
    """An object is damaged, truncated, foreign, of a newer format, or encrypted with an unknown key."""


class UnknownKeyError(InvalidObjectError):
    pass


class KeyFileError(BackupError):
    pass
