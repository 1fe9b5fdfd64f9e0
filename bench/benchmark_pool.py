"""The pool that a benchmark runs on, driven through the `flockfork` command."""

import contextlib
import functools
import json
import os
import re
import shutil
import socket
import subprocess
import tempfile
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]

_COUNTER_PATTERN = re.compile(r"^flockfork_(?:transport_)?(\w+)_total(?:\{.*\})? (\S+)$", re.M)


class BenchmarkError(Exception):
    """A failure that voids the run."""


@dataclass
class BenchmarkPool:
    binary_directory: Path
    environment: dict[str, str]

    def is_local(self) -> bool:
        return "FLOCKFORK_POOL" in self.environment

    def start_command(self, *arguments: object, **options: Any) -> subprocess.Popen[str]:
        """Starts `flockfork arguments...` with pipes for its standard input and output."""
        defaults: JsonObject = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        command = [str(self.binary_directory / "flockfork"), *map(str, arguments)]
        return subprocess.Popen(command, env=self.environment, text=True, **(defaults | options))

    def run_command(self, *arguments: object) -> str:
        """Returns the standard output of `flockfork arguments...`."""
        process = self.start_command(*arguments)
        output, _ = process.communicate()
        if process.returncode != 0:
            raise BenchmarkError(f"flockfork {arguments[0]} exited with {process.returncode}")
        return output

    def read_json(self, *arguments: object) -> Any:
        return json.loads(self.run_command(*arguments, "--json"))

    def get_ready_addresses(self) -> dict[str, str]:
        """Maps the name of each ready host to its IPv4 address."""
        hosts = self.read_json("hosts")
        return {host["host"]: host["address"] for host in hosts if host["state"] == "ready"}

    def get_node_pids(self) -> dict[str, int]:
        """Maps each running daemon and etcd member of a local pool to its process ID."""
        nodes = self.read_json("local", "status")
        return {node["host"]: node["pid"] for node in nodes if node["pid"]}

    @functools.cached_property
    def clock_address(self) -> str:
        """This machine's address in the pool, or "" on a local pool, whose hosts share a clock."""
        if self.is_local():
            return ""
        for address in set(self.get_ready_addresses().values()):
            with socket.socket(type=socket.SOCK_DGRAM) as probe, contextlib.suppress(OSError):
                probe.bind((address, 0))
                return address
        raise BenchmarkError("no ready host of the pool has an address of this machine")

    def read_counters(self, host_name: str | None = None) -> Counter[str]:
        """Returns the counters of a local pool's host, or by default of the parent's host."""
        host_arguments = ["--host", host_name or "host0"] if self.is_local() else []
        text = self.run_command("metrics", *host_arguments)
        return Counter({name: int(float(value)) for name, value in _COUNTER_PATTERN.findall(text)})


def round_floats(value: Any) -> Any:
    if isinstance(value, dict):
        return {name: round_floats(item) for name, item in value.items()}
    if isinstance(value, (list, tuple)):
        return [round_floats(item) for item in value]
    return round(value, 4) if isinstance(value, float) else value


def attach_pool(binary_directory: Path) -> BenchmarkPool:
    """Returns the pool that FLOCKFORK_POOL names, or else the one of this machine's daemon."""
    return BenchmarkPool(binary_directory, dict(os.environ))


def find_pool() -> BenchmarkPool:
    """Like attach_pool, with the `flockfork` in PATH."""
    if not (flockfork_path := shutil.which("flockfork")):
        raise BenchmarkError("flockfork is not in PATH")
    return attach_pool(Path(flockfork_path).absolute().parent)


@contextlib.contextmanager
def create_local_pool(binary_directory: Path, up_flags: Sequence[str]) -> Iterator[BenchmarkPool]:
    with tempfile.TemporaryDirectory(prefix="flockfork-") as directory:
        pool = BenchmarkPool(binary_directory, {**os.environ, "FLOCKFORK_POOL": directory})
        try:
            pool.run_command("local", "up", *up_flags)
            yield pool
        finally:
            pool.run_command("local", "down")
