"""The exceptions of the package."""

import errno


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


def create_error(error_number: int, message: str) -> FlockforkError:
    return _ERROR_TYPES.get(error_number, FlockforkError)(error_number, message)
