"""Keeps a clone of map() from waiting for the parent's other threads and its child processes."""

import contextlib
import ctypes
import errno
import gc
import mmap
import os
import selectors
import socket
import stat
import sys
import threading
from collections.abc import Callable
from functools import partial
from typing import Any, NoReturn

from ._mappings import read_mappings

_post_semaphore = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p)(("sem_post", ctypes.CDLL(None)))
_protect_memory = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)(
    ("mprotect", ctypes.CDLL(None))
)
_map_memory = ctypes.CFUNCTYPE(
    ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long
)(("mmap", ctypes.CDLL(None)))
_MAP_FIXED = 0x10


def list_semaphores() -> list[range]:
    """In the parent, since a clone's mappings have other names."""
    return [mapping.addresses for mapping in read_mappings() if mapping.is_semaphore]


def forget_absent_workers(semaphores: list[range]) -> None:
    _abandon_imports()
    _detach_multiprocessing()
    _protect_semaphores(semaphores)
    reset_executor = partial(_reset_executor, threading.current_thread())
    guard_method("concurrent.futures.thread", "ThreadPoolExecutor", "submit", reset_executor)
    guard_method("asyncio.base_events", "BaseEventLoop", "run_forever", _reconnect_event_loop)
    guard_method("concurrent.futures.process", "ProcessPoolExecutor", "submit", _check_executor)
    guard_method("multiprocessing.pool", "Pool", "_check_running", _check_pool)


def guard_method(module: str, class_name: str, name: str, guard: Callable[[Any], None]) -> None:
    if (owner := getattr(sys.modules.get(module), class_name, None)) is None:
        return
    method = getattr(owner, name)

    def call_method(self: object, /, *arguments: object, **keywords: object) -> object:
        guard(self)
        return method(self, *arguments, **keywords)

    gc.get_referents(vars(owner))[0][name] = call_method  # setattr refuses an extension type.
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(owner))


def _copy_selector(selector: selectors.EpollSelector) -> selectors.EpollSelector:
    """The processes of a clone share an inherited epoll set, and would get each other's events."""
    new_selector = selectors.EpollSelector()
    for key in selector.get_map().values():
        with contextlib.suppress(OSError, ValueError):  # The file is closed.
            new_selector.register(key.fileobj, key.events, key.data)
    return new_selector


def _reconnect_event_loop(loop: Any) -> None:
    """Replaces the detached socket pair through which threads and signals wake `loop`."""
    if getattr(loop, "_ssock", None) is None or loop.is_running():
        return
    if stat.S_ISSOCK(os.fstat(loop._ssock.fileno()).st_mode):
        return
    if isinstance(loop._selector, selectors.EpollSelector):
        loop._selector = _copy_selector(loop._selector)
    loop._remove_reader(loop._ssock.fileno())
    for old_socket, new_socket in zip((loop._ssock, loop._csock), socket.socketpair()):
        with new_socket:  # signal.set_wakeup_fd can have the old descriptor's number.
            new_socket.setblocking(False)
            os.dup2(new_socket.fileno(), old_socket.fileno(), inheritable=False)
    loop._add_reader(loop._ssock.fileno(), loop._read_from_self)
    # A detached descriptor is an epoll set that is never ready. Its transport fails at a read.
    for key in loop._selector.get_map().values():
        if key.data[0] and os.readlink(f"/proc/self/fd/{key.fd}") == "anon_inode:[eventpoll]":
            loop._add_callback(key.data[0])


def _reset_executor(calling_thread: threading.Thread, executor: Any) -> None:
    """Drops the parent's pending work, and lets new threads start.

    `calling_thread` runs the items, so it takes no work even if it belongs to `executor`.
    """
    threads = list(executor._threads)
    if threads and not any(thread.is_alive() for thread in threads if thread is not calling_thread):
        executor._work_queue = type(executor._work_queue)()
        executor._idle_semaphore = threading.Semaphore(0)
        executor._shutdown_lock = threading.Lock()
        executor._threads = set()


def _check_executor(executor: Any) -> None:
    queue = executor._call_queue
    if queue is not None and isinstance(queue._sem._semlock, _DetachedSemaphore):
        _refuse_call()


def _check_pool(pool: Any) -> None:
    if pool._state == "RUN" and not pool._task_handler.is_alive():
        _refuse_call()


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
        "a clone cannot use a multiprocessing pool, queue, lock, semaphore or event of the parent",
    )


class _DetachedSemaphore:
    """Replaces a _multiprocessing.SemLock, whose copy would synchronize with no other process."""

    def __getattr__(self, name: str) -> Any:
        return (lambda: None) if name == "_after_fork" else _refuse_call


def _detach_lock(lock: Any) -> None:
    semaphore = lock._semlock
    if isinstance(semaphore, _DetachedSemaphore):  # An item has called map().
        return
    semaphore._after_fork()
    if lock is not _get_tqdm_lock():
        lock._semlock = _DetachedSemaphore()
        lock._make_methods()
        return
    # If the parent is a clone, the mapping has no name, and is read-only like other shared memory.
    _protect_memory(semaphore.handle, mmap.PAGESIZE, mmap.PROT_READ | mmap.PROT_WRITE)
    if semaphore._is_zero():
        _post_semaphore(semaphore.handle)  # The owner releases only the parent's copy.


def _get_tqdm_lock() -> Any:
    """It guards standard error, of which each clone has its own."""
    tqdm_locks = getattr(sys.modules.get("tqdm.std"), "TqdmDefaultWriteLock", None)
    return getattr(tqdm_locks, "mp_lock", None)


def copy_tqdm_lock() -> None:
    """In a process of a clone, which must not wait for a sibling that has crashed."""
    if (lock := _get_tqdm_lock()) is not None:
        address = lock._semlock.handle
        contents = ctypes.string_at(address, mmap.PAGESIZE)
        flags = mmap.MAP_SHARED | mmap.MAP_ANONYMOUS | _MAP_FIXED
        _map_memory(address, mmap.PAGESIZE, mmap.PROT_READ | mmap.PROT_WRITE, flags, -1, 0)
        ctypes.memmove(address, contents, mmap.PAGESIZE)


def _protect_semaphores(semaphores: list[range]) -> None:
    """A stored acquire or release must not appear to work, even if its lock object is gone."""
    private_address = tqdm_lock._semlock.handle if (tqdm_lock := _get_tqdm_lock()) else None
    for addresses, permissions, _, _ in read_mappings() if semaphores else ():
        if addresses in semaphores and permissions == b"rw-s" and addresses[0] != private_address:
            _protect_memory(addresses.start, len(addresses), mmap.PROT_READ)


def _create_lock_property(name: str) -> property:
    def get_method(array: Any) -> object:
        is_detached = isinstance(getattr(array._lock, "_semlock", None), _DetachedSemaphore)
        return (lambda: True) if is_detached else getattr(array._lock, name)

    return property(get_method, lambda array, method: None)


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
    # An Array is read-only, so its accessors need no lock.
    if shared_types := sys.modules.get("multiprocessing.sharedctypes"):
        for name in ("acquire", "release"):
            setattr(shared_types.SynchronizedBase, name, _create_lock_property(name))
        shared_types.SynchronizedBase.__enter__ = lambda array: array.acquire()
        shared_types.SynchronizedBase.__exit__ = lambda array, *exception_info: array.release()
    process_module = sys.modules["multiprocessing.process"]
    process_module._children.clear()
    # joblib would submit to the parent's workers. In a daemon process it computes by itself.
    if getattr(sys.modules.get("joblib.externals.loky.reusable_executor"), "_executor", None):
        process_module.current_process().daemon = True
