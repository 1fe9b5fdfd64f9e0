"""A process that keeps the instant of a map() call, for the forks that follow a fault.

It is a child of the very process that the daemon captures, so both have one state. See
journal/bugs/python_map_mixes_fork_instants.md.
"""

import contextlib
import ctypes
import errno
import gc
import os
import pickle
import select
import signal
import socket
import struct
from collections.abc import Callable
from typing import Any

from ._shared_state import SharedState, read_file_offsets, unshare_descriptors
from .errors import FlockforkError, create_error

_MAX_MESSAGE_BYTES = 1 << 16
_EXIT_TIMEOUT_SECONDS = 5.0
_SYS_PIDFD_OPEN = 434


def _get_peer_pid_and_uid(connection: socket.socket) -> tuple[int, ...]:
    credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
    return struct.unpack_from("iI", credentials)


def _create_socket() -> socket.socket:
    new_socket = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    new_socket.setblocking(True)  # The program can have set a default timeout.
    return new_socket


class RetainedProcess(contextlib.AbstractContextManager["RetainedProcess"]):
    """Runs methods of its copy of `target`. It ends with the `with` block, or with its parent.

    The parent connects for each call, because a lasting socket would fail another thread's fork().
    """

    def __init__(self, target: object) -> None:
        self._target = target
        self._address = "\0flockfork-" + os.urandom(16).hex()
        self._parent_pid = os.getpid()
        self._initial_offsets = read_file_offsets()
        self._signal_mask: set[int | signal.Signals] | None = None

    def __exit__(self, *exception_info: object) -> None:
        with contextlib.suppress(OSError, ValueError), _create_socket() as connection:
            connection.settimeout(_EXIT_TIMEOUT_SECONDS)
            connection.connect(self._address)
            connection.shutdown(socket.SHUT_WR)
            pid = int(connection.recv(_MAX_MESSAGE_BYTES))  # It has then closed the parent's files.
            with contextlib.suppress(ChildProcessError):  # An init or a subreaper inherits it.
                os.waitpid(pid, 0)

    def start_process(self, on_exit: Callable[[], None]) -> None:
        """In the child that the daemon is about to capture. Returns only in that child."""
        signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        self._is_gc_enabled = gc.isenabled()
        gc.disable()  # The finalizer of a temporary file would delete the parent's file.
        # Without the process, the job runs but cannot fork again.
        with contextlib.suppress(OSError), _create_socket() as listener:
            listener.bind(self._address)
            listener.listen()
            self.shared_state = SharedState()
            if os.fork() == 0:
                try:
                    self._signal_mask = signal_mask
                    self._serve_calls(listener, on_exit)
                finally:
                    os._exit(0)
        signal.pthread_sigmask(signal.SIG_SETMASK, signal_mask)

    def restore_settings(self) -> None:
        """In a clone."""
        if self._signal_mask is not None:
            signal.pthread_sigmask(signal.SIG_SETMASK, self._signal_mask)
        if self._is_gc_enabled:
            gc.enable()

    def call_method(self, name: str, *arguments: object) -> Any:
        """Returns the method's value, or raises its FlockforkError."""
        reply = b""
        with contextlib.suppress(ConnectionError), _create_socket() as connection:
            connection.connect(self._address)
            # Another user can take the address of a killed process.
            if _get_peer_pid_and_uid(connection)[1] == os.geteuid():
                connection.send(pickle.dumps((name, arguments)), socket.MSG_NOSIGNAL)
                reply = connection.recv(_MAX_MESSAGE_BYTES)
        if not reply:
            cause = "the process with the state of the call was killed or could not start"
            raise create_error(errno.ESTALE, f"the job cannot fork again: {cause}")
        if isinstance(value := pickle.loads(reply), FlockforkError):
            raise value
        return value

    def _serve_calls(self, listener: socket.socket, on_exit: Callable[[], None]) -> None:
        unshare_descriptors(listener.fileno())
        self.shared_state.revoke_moved_files(self._initial_offsets)
        parent_pidfd = ctypes.CDLL(None).syscall(_SYS_PIDFD_OPEN, self._parent_pid, 0)
        poller = select.poll()
        for fd in (parent_pidfd, listener.fileno()):
            poller.register(fd, select.POLLIN)
        while parent_pidfd not in dict(poller.poll()):
            with contextlib.suppress(ConnectionError), listener.accept()[0] as connection:
                if _get_peer_pid_and_uid(connection)[0] != self._parent_pid:
                    continue
                connection.setblocking(True)
                if not (request := connection.recv(_MAX_MESSAGE_BYTES)):
                    on_exit()
                    os.closerange(0, connection.fileno())
                    os.closerange(connection.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
                    with contextlib.suppress(ConnectionError):
                        connection.send(b"%d" % os.getpid())
                    return
                name, arguments = pickle.loads(request)
                try:
                    value = getattr(self._target, name)(*arguments)
                except FlockforkError as error:
                    value = error
                connection.send(pickle.dumps(value))
