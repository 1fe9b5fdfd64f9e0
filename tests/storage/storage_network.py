"""Servers and clients of the tests inside a local pool's network."""

import ctypes
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from local_pool import Argument, LocalPool

CLONE_NEWNET = 0x40000000
SERVER_NODE = "store2"  # It runs no clone, so faults of the hosts spare the storage.

Value = TypeVar("Value")


class StorageNetwork:
    def __init__(self, pool: LocalPool) -> None:
        self.pool = pool
        rows = pool.read_json("local", "status")
        self.hosts_by_address: dict[str, str] = {row["address"]: row["host"] for row in rows}
        (row,) = (row for row in rows if row["host"] == SERVER_NODE)
        self.address: str = row["address"]
        self._namespace_path = f"/proc/{row['pid']}/ns/net"

    def call_inside(self, function: Callable[[], Value]) -> Value:
        """Calls `function` on a thread whose new sockets belong to SERVER_NODE."""

        def enter_and_call() -> Value:
            with open(self._namespace_path) as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0
            return function()

        with ThreadPoolExecutor(1) as executor:
            return executor.submit(enter_and_call).result()

    def start_server(self, *command: Argument, **options: Any) -> subprocess.Popen[Any]:
        """The server ends with the pool."""
        streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.DEVNULL, "stderr": None}
        arguments = ("local", "exec", SERVER_NODE, "--", *command)
        return self.pool.start_server(*arguments, **(streams | options))
