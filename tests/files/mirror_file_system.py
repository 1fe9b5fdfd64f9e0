"""A read-only FUSE mirror. Like a file server, it decides about access by itself.

Usage: mirror_file_system.py SOURCE MOUNT_POINT [CLOCK_LAG_SECONDS]
"""

import importlib
import os
import sys
from typing import Any

fusepy: Any = importlib.import_module("fusepy")
STATUS_FIELDS = ("st_mode", "st_ino", "st_nlink", "st_size")
TIME_FIELDS = ("st_atime", "st_mtime", "st_ctime")


class Mirror(fusepy.Operations):  # type: ignore[misc]
    def __init__(self, source: str, lag_seconds: float) -> None:
        self.source = source
        self.lag_seconds = lag_seconds

    def getattr(self, path: str, fh: int | None = None) -> dict[str, float]:
        status = os.lstat(self.source + path)
        times = {name: getattr(status, name) - self.lag_seconds for name in TIME_FIELDS}
        return {name: getattr(status, name) for name in STATUS_FIELDS} | times

    def readdir(self, path: str, fh: int) -> list[str]:
        return [".", "..", *os.listdir(self.source + path)]

    def read(self, path: str, size: int, offset: int, fh: int) -> bytes:
        with open(self.source + path, "rb") as file:
            return os.pread(file.fileno(), size, offset)


if __name__ == "__main__":
    mirror = Mirror(os.path.abspath(sys.argv[1]), float(sys.argv[3]) if sys.argv[3:] else 0)
    fusepy.FUSE(mirror, sys.argv[2], use_ino=True, allow_other=True, attr_timeout=0)
