"""The directory that the tempfile module has cached in the parent."""

import contextlib
import os
import tempfile


def forget_missing_temporary_directory() -> None:
    """Makes a clone search again if its host lacks the directory that the environment names."""
    # The program can have assigned any object, and a relative path needs the working directory.
    with contextlib.suppress(OSError, TypeError):
        if tempfile.tempdir is None:
            return
        path = os.fsdecode(tempfile.tempdir)
        values = filter(None, map(os.environ.get, ("TMPDIR", "TEMP", "TMP")))
        if any(os.path.abspath(value) == path for value in values) and not os.path.isdir(path):
            tempfile.tempdir = None
