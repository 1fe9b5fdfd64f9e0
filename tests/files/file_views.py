"""Pools whose hosts each have a directory of their own, and forks on them."""

import contextlib
import json
import subprocess
import sys
import tempfile
import uuid
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from containers import GROUP_ID, USER_ID, Site
from local_pool import FLOCKFORK_PATH, Argument, LocalPool, wait_until

MEMBER_SCRIPT = Path(__file__).with_name("evaluating_member.py").read_text()
MIRROR = f"{sys.executable} {Path(__file__).with_name('mirror_file_system.py')}"
AS_USER = ["setpriv", f"--reuid={USER_ID}", f"--regid={GROUP_ID}", f"--groups={GROUP_ID + 1}"]


class ViewPool:
    """`directory` is another one on each host, and `shared_directory` is the same."""

    def __init__(self, site: Site, directory: Path) -> None:
        self.site = site
        self.pool = site.pool
        self.directory = directory
        self.shared_directory = site.work_directory

    def create_subdirectory(self, name: str) -> "ViewPool":
        """Returns this pool with a new `directory` that only host0 has."""
        self.run_script(f"install -d -m 1777 {name}")
        return ViewPool(self.site, self.directory / name)

    def format_prefix(self, host: str = "host0") -> list[Argument]:
        return ["local", "exec", host, "--", "env", f"--chdir={self.directory}"]

    def run_program(self, *command: Argument, host: str = "host0", **options: Any) -> Any:
        return self.pool.run_command(*self.format_prefix(host), *command, **options)

    def run_script(self, script: str, host: str = "host0") -> str:
        return str(self.run_program("sh", "-ec", script, host=host).stdout)

    def run_flockfork(self, *arguments: Argument, **options: Any) -> Any:
        return self.run_program(self.pool.flockfork_path, *arguments, **options)

    def start_flockfork(self, *arguments: Argument, host: str = "host0") -> Any:
        command = [*self.format_prefix(host), self.pool.flockfork_path, *arguments]
        return self.pool.start_command(*command)

    @contextlib.contextmanager
    def start_fork(
        self, clone_count: int = 1, setup: str = "", prefix: Sequence[str] = (), attempts: int = 1
    ) -> Iterator["EvaluatingFork"]:
        command = [*prefix, sys.executable, "-c", MEMBER_SCRIPT]
        with self.start_flockfork("run", "--", *command, clone_count, attempts, setup) as parent:
            yield EvaluatingFork(self.pool, parent)

    def wait_for_own_usr(self, clone_count: int) -> None:
        """Hosts with boot IDs serve /usr until they have walked it, which a cold disk delays."""

        def has_own_usr() -> bool:
            expression = "os.stat('/usr').st_dev != os.stat('/').st_dev"
            with self.start_fork(clone_count) as fork:
                return all(fork.evaluate(expression, index + 1) for index in range(clone_count))

        wait_until(has_own_usr, timeout_seconds=240)


class EvaluatingFork:
    """Controls evaluating_member.py."""

    def __init__(self, pool: LocalPool, parent: Any) -> None:
        self.pool = pool
        self.parent = parent
        self.fork_id = self._read_line().strip()

    def _read_line(self) -> str:
        line: str = self.parent.stdout.readline()
        assert line, self.parent.communicate()
        return line

    def evaluate(self, expression: str, member_id: int = 1) -> Any:
        print(member_id, expression, file=self.parent.stdin, flush=True)
        return json.loads(self._read_line())

    def assert_clone_equals_parent(self, *expressions: str) -> None:
        actual = {expression: self.evaluate(expression) for expression in expressions}
        assert actual == {expression: self.evaluate(expression, 0) for expression in expressions}

    def inspect_fork(self) -> Any:
        return self.pool.read_json("inspect", self.fork_id)

    def get_host(self, clone_id: int = 1) -> str:
        return str(self.evaluate(f"cluster.get_member({clone_id}).host_name", member_id=0))

    def wait_for_standby(self) -> None:
        wait_until(lambda: len(self.inspect_fork()["memory_servers"]) == 2)


def assign_boot_ids(pool: LocalPool, host_count: int, mount_script: str = "") -> None:
    """Restarts each daemon with a boot ID of its own, so that it serves the root directory.

    `mount_script` runs first in the daemon's mount namespace, with the host's directory in $0.
    """
    script = f"""mount -B "$0/boot_id" /proc/sys/kernel/random/boot_id
        {mount_script}
        exec "$1" --config "$0/flockforkd.toml"
    """
    daemon_path = FLOCKFORK_PATH.with_name("flockforkd")
    hosts = [f"host{index}" for index in range(host_count)]
    for host in hosts:
        directory = pool.directory / host
        (directory / "boot_id").write_text(f"{uuid.uuid4()}\n")
        pool.inject_fault(host, "kill-daemon")
        command: list[Argument] = ["unshare", "-m", "sh", "-ec", script, directory, daemon_path]
        with open(directory / "log", "a") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            pool.start_server("local", "exec", host, "--", *command, **streams)
    wait_until(lambda: all(pool.read_daemon_log(host).count(" is ready at ") > 1 for host in hosts))
    wait_until(lambda: [row["state"] for row in pool.read_json("hosts")] == ["ready"] * host_count)


@contextlib.contextmanager
def run_view_pool(
    run_pool: Callable[..., Any], host_count: int, has_boot_ids: bool = False, **options: Any
) -> Iterator[ViewPool]:
    with tempfile.TemporaryDirectory(prefix="flockfork-view-", dir="/tmp") as name:
        directory = Path(name, "local")
        with run_pool(host_count, host_directory=directory, **options) as pool:
            if has_boot_ids:
                assign_boot_ids(pool, host_count)
            yield ViewPool(Site(pool, Path(name)), directory)
