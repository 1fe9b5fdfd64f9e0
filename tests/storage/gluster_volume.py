"""A GlusterFS volume that each host of a local pool mounts with a client and caches of its own."""

import contextlib
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from local_pool import Argument, wait_until
from storage.storage_network import StorageNetwork

BRICK_PORT = 24010
CLIENT_CACHES = ("write-behind", "read-ahead", "io-cache", "quick-read", "open-behind", "md-cache")

Translator = tuple[str, dict[str, Any]]


def _format_volume_file(translators: Sequence[Translator]) -> str:
    """Stacks `translators`, the lowest first. Each is named after its type."""
    lines = []
    names = [kind.partition("/")[2] for kind, _ in translators]
    for index, (kind, options) in enumerate(translators):
        lines += [f"volume {names[index]}", f"type {kind}"]
        lines += [f"option {name} {value}" for name, value in options.items()]
        lines += [f"subvolumes {names[index - 1]}"] * (index > 0) + ["end-volume"]
    return "\n".join(lines) + "\n"


class GlusterVolume:
    """The pool needs a host directory, which gives each daemon its own mount namespace."""

    def __init__(self, network: StorageNetwork, directory: Path) -> None:
        self.network = network
        self.directory = directory
        self.brick_directory = directory / "brick"
        self.mount_point = directory / "mount"
        self.processes: dict[str, subprocess.Popen[Any]] = {}  # The clients by host, and "brick".

    def start_brick(self) -> None:
        self.brick_directory.mkdir()
        self.mount_point.mkdir()
        transport = {"transport-type": "tcp", "transport.address-family": "inet"}
        server = transport | {
            "transport.socket.bind-address": self.network.address,
            "transport.socket.listen-port": BRICK_PORT,
            "auth.addr.io-threads.allow": "*",
        }
        brick: list[Translator] = [
            ("storage/posix", {"directory": self.brick_directory, "reserve": 0}),
            ("features/locks", {}),
            ("performance/io-threads", {}),
            ("protocol/server", server),
        ]
        remote = {"host": self.network.address, "port": BRICK_PORT, "subvolume": "io-threads"}
        client: list[Translator] = [
            ("protocol/client", transport | {f"remote-{key}": remote[key] for key in remote}),
        ]
        delay = {"enable": "write", "delay-percentage": 100, "delay-duration": 2_000_000_000}
        hung_client = client + [("debug/delay-gen", delay), ("performance/io-threads", {})]
        (self.directory / "hung_writes.vol").write_text(_format_volume_file(hung_client))
        client += [(f"performance/{name}", {}) for name in CLIENT_CACHES]
        (self.directory / "brick.vol").write_text(_format_volume_file(brick))
        (self.directory / "client.vol").write_text(_format_volume_file(client))
        options = self._format_options("brick", "brick")
        self.processes["brick"] = self.network.start_server("/usr/sbin/glusterfsd", *options)

    def mount_volume(self, host: str, has_hung_writes: bool = False) -> None:
        options = self._format_options("hung_writes" if has_hung_writes else "client", host)
        command = ["/usr/sbin/glusterfs", *options, self.mount_point]
        self.processes[host] = subprocess.Popen([*self.format_prefix(host), *map(str, command)])
        script = 'mountpoint -q "$0" && touch "$0"'
        probe = [*self.format_prefix(host), "sh", "-c", script, str(self.mount_point)]
        wait_until(lambda: subprocess.run(probe, capture_output=True).returncode == 0)

    def format_prefix(self, host: str) -> list[str]:
        """Returns the prefix of a command that has the mounts and the network of `host`."""
        return ["nsenter", f"--target={self.network.pool.get_daemon_pid(host)}", "--mount", "--net"]

    def get_host_path(self, path: Path, host: str = "host0") -> Path:
        """Returns a path at which this process reaches `path` through the client of `host`."""
        return Path(f"/proc/{self.network.pool.get_daemon_pid(host)}/root{path}")

    def _format_options(self, volume_name: str, log_name: str) -> list[Argument]:
        root = self.directory
        return ["-N", f"--volfile={root}/{volume_name}.vol", f"--log-file={root}/{log_name}.log"]


@contextlib.contextmanager
def run_gluster_volume(network: StorageNetwork, hosts: Sequence[str]) -> Iterator[GlusterVolume]:
    with tempfile.TemporaryDirectory(prefix="flockfork-gluster-") as directory:
        volume = GlusterVolume(network, Path(directory))
        try:
            volume.start_brick()
            for host in hosts:
                volume.mount_volume(host)
            yield volume
        finally:
            for process in volume.processes.values():
                process.kill()
                process.wait()
