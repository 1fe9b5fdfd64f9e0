"""Keeps a clone of map() from waiting for the parent's other threads and its child processes."""

import ctypes
import errno
import sys
import threading
from typing import Any, NoReturn

_post_semaphore = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p)(("sem_post", ctypes.CDLL(None)))


def forget_absent_workers() -> None:
    _abandon_imports()
    _detach_multiprocessing()


def _abandon_imports() -> None:
    """A module that another thread was importing is imported anew."""
    locks = sys.modules["_frozen_importlib"]._module_locks
    for name, reference in list(locks.items()):
        if getattr(reference(), "owner", None) not in (None, threading.get_ident()):
            del locks[name]
            if getattr(getattr(sys.modules.get(name), "__spec__", None), "_initializing", False):
                del sys.modules[name]


def _refuse_call(*arguments: object, **keywords: object) -> NoReturn:
    raise OSError(
        errno.EBADF,
        "a clone cannot use a multiprocessing queue, lock, semaphore or event of the parent",
    )


class _DetachedSemaphore:
    """Replaces a _multiprocessing.SemLock, whose copy would synchronize with no other process."""

    def __getattr__(self, name: str) -> Any:
        return (lambda: None) if name == "_after_fork" else _refuse_call


def _detach_lock(lock: Any) -> None:
    semaphore = lock._semlock
    semaphore._after_fork()
    if semaphore.maxvalue == 1 and semaphore._is_zero():
        _post_semaphore(semaphore.handle)  # The owner releases only the parent's copy.
    # That of tqdm guards standard error, of which each clone has its own.
    tqdm_locks = getattr(sys.modules.get("tqdm.std"), "TqdmDefaultWriteLock", None)
    if lock is not getattr(tqdm_locks, "mp_lock", None):
        lock._semlock = _DetachedSemaphore()
        lock._make_methods()


def _detach_multiprocessing() -> None:
    registry = getattr(sys.modules.get("multiprocessing.util"), "_afterfork_registry", None)
    if registry is None:
        return
    queue_type = getattr(sys.modules.get("multiprocessing.queues"), "Queue", ())
    lock_type = getattr(sys.modules.get("multiprocessing.synchronize"), "SemLock", ())
    for instance in list(registry.values()):
        if isinstance(instance, queue_type):
            instance._after_fork()
            # put() would return before its thread fails, and get() would report an empty queue.
            instance._start_thread = instance._poll = _refuse_call
        elif isinstance(instance, lock_type):
            _detach_lock(instance)
    # An Array is read-only, so its accessors can use the private semaphore that they have bound.
    if shared_types := sys.modules.get("multiprocessing.sharedctypes"):
        shared_types.SynchronizedBase.__enter__ = lambda array: array.acquire()
        shared_types.SynchronizedBase.__exit__ = lambda array, *exception_info: array.release()
    process_module = sys.modules["multiprocessing.process"]
    process_module._children.clear()
    # joblib would submit to the parent's workers. In a daemon process it computes by itself.
    if getattr(sys.modules.get("joblib.externals.loky.reusable_executor"), "_executor", None):
        process_module.current_process().daemon = True
