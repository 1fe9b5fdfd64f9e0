"""Drives a local pool through the `flockfork` command, as a user would."""

import contextlib
import json
import os
import subprocess
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar

BUILD_DIRECTORY = Path(
    os.environ.get("FLOCKFORK_BUILD_DIRECTORY", Path(__file__).parent.parent / "build")
).resolve()
FLOCKFORK_PATH = BUILD_DIRECTORY / "bin" / "flockfork"
DEFAULT_TIMEOUT_SECONDS = 120.0

Argument = str | int | float | Path
Value = TypeVar("Value")


def get_guest_path(name: str) -> Path:
    """Returns the program that is built from tests/guests/`name`.c."""
    return BUILD_DIRECTORY / "tests" / "guests" / name


def wait_until(predicate: Callable[[], Value | None], timeout_seconds: float = 60.0) -> Value:
    """Polls `predicate` and returns its first true result. Raises TimeoutError otherwise."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"predicate is still false after timeout_seconds={timeout_seconds}")
        time.sleep(0.05)
    return result


class LocalPool:
    """One pool. Keyword arguments that a method does not name are passed to subprocess.Popen."""

    def __init__(self, directory: Path, flockfork_path: Path = FLOCKFORK_PATH) -> None:
        self.directory = directory
        self.flockfork_path = flockfork_path
        self.environment = {
            **os.environ,
            "FLOCKFORK_POOL": str(directory),
            "FLOCKFORK_ASSUME_INDEPENDENT": "1",  # Most programs of the tests have no profile.
            "PYTHONPATH": str(flockfork_path.parent.parent / "lib/python3/dist-packages"),
        }
        self._processes: list[subprocess.Popen[Any]] = []
        self._servers: set[subprocess.Popen[Any]] = set()

    def start_pool(
        self,
        host_count: int,
        settings: Mapping[str, object] | None = None,
        **options: Argument,
    ) -> None:
        """Runs `local up`. `settings` holds TOML keys; link_mbit=100 becomes --link-mbit 100."""
        overrides = [f"--set={key}={json.dumps(value)}" for key, value in (settings or {}).items()]
        self.run_command("local", "up", "--hosts", host_count, *overrides, *_format_flags(options))

    def stop_pool(self) -> None:
        """Ends the processes from start_command, and then the pool."""
        for process in self._processes:
            process.kill()
        self.run_command("local", "down")
        for process in self._processes:
            with process:  # Closes the pipes and reaps the process.
                pass

    @contextlib.contextmanager
    def scope_commands(self) -> Iterator[None]:
        """Ends the processes that start_command starts within the block."""
        earlier_count = len(self._processes)
        try:
            yield
        finally:
            for process in set(self._processes[earlier_count:]) - self._servers:
                process.kill()
                # A process that waits for a paused host ends with the pool.
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(timeout=10)

    def start_command(self, *arguments: Argument, **options: Any) -> subprocess.Popen[Any]:
        """Starts `flockfork arguments...`, by default with text pipes for its standard streams."""
        defaults: dict[str, Any] = {
            "env": self.environment,
            "text": True,
            **dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE),
        }
        command = list(map(str, (self.flockfork_path, *arguments)))
        process = subprocess.Popen(command, **(defaults | options))
        self._processes.append(process)
        return process

    def start_server(self, *arguments: Argument, **options: Any) -> subprocess.Popen[Any]:
        """Like start_command, for a process that later tests of this pool need too."""
        self._servers.add(process := self.start_command(*arguments, **options))
        return process

    def run_command(
        self,
        *arguments: Argument,
        check: bool = True,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
        **options: Any,
    ) -> subprocess.CompletedProcess[Any]:
        """Runs `flockfork arguments...`. With `check`, asserts that its exit status is 0."""
        process = self.start_command(*arguments, **options)
        stdout, stderr = process.communicate(timeout=timeout_seconds)
        assert not check or process.returncode == 0, (
            f"flockfork {' '.join(map(str, arguments))} exited with status {process.returncode}\n"
            f"stdout: {stdout}\nstderr: {stderr}"
        )
        return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)

    def read_json(self, *arguments: Argument) -> Any:
        """Returns the parsed output of `flockfork arguments... --json`."""
        return json.loads(self.run_command(*arguments, "--json").stdout)

    def start_guest(
        self, name: str, *arguments: Argument, host: str = "host0", **options: Any
    ) -> subprocess.Popen[Any]:
        """Starts the test guest `name` as a parent on `host`."""
        return self.start_command(*_format_run_command(name, arguments, host), **options)

    def run_guest(
        self, name: str, *arguments: Argument, host: str = "host0", **options: Any
    ) -> subprocess.CompletedProcess[Any]:
        """Runs the test guest `name` as a parent on `host`. Takes the options of run_command."""
        return self.run_command(*_format_run_command(name, arguments, host), **options)

    def inject_fault(self, host: str, action: str) -> None:
        self.run_command("local", "fault", host, action)

    def run_etcdctl(self, store: str, *arguments: Argument, **options: Any) -> str:
        """Returns the output of `etcdctl arguments...` against the etcd member `store`."""
        address = {row["host"]: row["address"] for row in self.read_json("local", "status")}[store]
        files = self.directory / store
        command = ["etcdctl", f"--endpoints=https://{address}:2379", f"--cacert={files}/ca.crt"]
        command += [f"--cert={files}/host.crt", f"--key={files}/host.key", "--command-timeout=60s"]
        result = self.run_command("local", "exec", store, "--", *command, *arguments, **options)
        return str(result.stdout)

    def add_input_rules(self, host: str, *rules: str) -> None:
        """Filters the IPv4 packets that `host` receives with the nftables `rules`."""
        self._run_nft(
            host,
            "add table ip test",
            "add chain ip test input { type filter hook input priority 0; }",
            *(f"add rule ip test input {rule}" for rule in rules),
        )

    def list_input_rules(self, host: str) -> str:
        """Returns the rules from add_input_rules with their counters, as nft prints them."""
        return self._run_nft(host, "list table ip test")

    def delete_input_rules(self, host: str) -> None:
        self._run_nft(host, "delete table ip test")

    def _run_nft(self, host: str, *commands: str) -> str:
        return str(self.run_command("local", "exec", host, "--", "nft", ";".join(commands)).stdout)

    def set_link(self, host: str, **options: Argument) -> None:
        self.run_command("local", "link", host, *_format_flags(options))

    def get_traffic(self) -> dict[str, dict[str, int]]:
        """Maps each host's name to its sent_bytes and received_bytes."""
        return {row.pop("host"): row for row in self.read_json("local", "traffic")}

    def get_daemon_pid(self, host: str) -> int | None:
        """Returns the PID of the flockforkd or etcd of `host`, or None if it does not run."""
        pids = {row["host"]: row["pid"] for row in self.read_json("local", "status")}
        return int(pids[host]) if pids[host] else None

    def read_peak_memory_mib(self, host: str) -> int:
        """Returns the largest resident size that the daemon of `host` has had."""
        status = Path(f"/proc/{self.get_daemon_pid(host)}/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0]) >> 10

    def get_data_directory(self, host: str) -> Path:
        return self.directory / host / "data"

    def read_daemon_log(self, host: str) -> str:
        return (self.directory / host / "log").read_text(errors="replace")


def _format_flags(options: Mapping[str, Argument]) -> list[str]:
    return [
        "--" + name.replace("_", "-") + ("" if value is True else f"={value}")
        for name, value in options.items()
    ]


def _format_run_command(name: str, arguments: Sequence[Argument], host: str) -> list[Argument]:
    return ["run", "--host", host, "--", get_guest_path(name), *arguments]
