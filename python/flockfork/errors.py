"""The exceptions of the package."""

import errno
import re


class FlockforkError(OSError):
    """The base class. `errno` is the error of the C API."""


class TooFewHostsError(FlockforkError):
    """Fewer than min_clone_count hosts had room for a clone."""


class UnsupportedStateError(FlockforkError):
    """The process holds state that cannot be forked. The message names it."""


class FlockforkTimeoutError(FlockforkError, TimeoutError):
    """A timeout expired."""


class NoResultError(FlockforkError):
    """The clone has committed no result."""


class CloneFailedError(FlockforkError):
    """A member ended without a result, or without reaching a barrier."""


_ERROR_TYPES = {
    errno.EAGAIN: TooFewHostsError,
    errno.ENOTSUP: UnsupportedStateError,
    errno.ETIMEDOUT: FlockforkTimeoutError,
    errno.ENOENT: NoResultError,
    errno.EHOSTDOWN: CloneFailedError,
}

_PYTHON_TERMS = {
    r"^ff_\w+: ": "",
    r" ff_fork\b": " the fork",
    r"\bff_(join_clones|kill_clones)\b": r"\1()",
    # The caller may have given clone_count alone.
    r"\bmin_clone_count=(\d+) needs that many": r"the fork needs \1",
    r"\bmin_clone_count=(\d+) hosts": r"\1 required hosts",
    r"\braise timeout_ms\b": "raise timeout",
    r"\braise the queue timeout\b": "raise queue_timeout",
}


def use_python_terms(message: str) -> str:
    """Returns `message`, which names the C API, with the names of this package."""
    for pattern, replacement in _PYTHON_TERMS.items():
        message = re.sub(pattern, replacement, message)
    return message


def create_error(error_number: int, message: str) -> FlockforkError:
    return _ERROR_TYPES.get(error_number, FlockforkError)(error_number, message)
