"""A pool of the shipped systemd units, for `scripts/emulator/run.sh --service-manager systemd`.

The host `worker` runs flockforkd.service and all clones. The host `submitter` runs the parents, in
a unit without delegation.
"""

import os
import shutil
import subprocess
from pathlib import Path
from typing import Any

from local_pool import BUILD_DIRECTORY, Argument, LocalPool, get_guest_path

PACKAGING_DIRECTORY = Path(__file__).parent.parent / "packaging"
WORKER_CGROUP = Path("/sys/fs/cgroup/system.slice/flockforkd.service")


def run_program(*arguments: Argument) -> str:
    return subprocess.check_output(list(map(str, arguments)), text=True)


def read_cpu_us(cgroup: Path) -> int:
    return int((cgroup / "cpu.stat").read_text().split()[1])


class SystemdPool(LocalPool):
    """It ends with the emulated machine. The commands of `flockfork local` do not apply to it."""

    def __init__(self, memory_limit_mib: int, has_delegation: bool = True) -> None:
        assert "FLOCKFORK_EMULATED" in os.environ, "this pool changes /etc and /usr/local/sbin"
        super().__init__(Path("/tmp/systemd-pool"))
        del self.environment["FLOCKFORK_POOL"]
        self.environment["FLOCKFORK_SOCKET"] = str(self.directory / "submitter/guest.sock")
        self.directory.mkdir()
        run_program("ip", "address", "add", "127.0.0.2/8", "dev", "lo")
        options = ["--output-directory", str(self.directory), "--store", "127.0.0.1"]
        self.run_command("certificates", *options, "worker=127.0.0.1", "submitter=127.0.0.2")
        # Admission must accept several clones that state their cores.
        self._add_settings("worker", f"memory_limit_mib = {memory_limit_mib}\ncore_count = 8")
        self._add_settings("submitter", 'runtime_directory = "."')
        self._install_units(has_delegation)
        self.run_command("store", "init")
        run_program("systemctl", "start", "flockfork-store", "flockforkd")
        run_program(
            *("systemd-run", "--quiet", "--unit=submitter", "--service-type=notify"),
            f"--property=StandardError=append:{self.directory}/submitter/log",
            *(BUILD_DIRECTORY / "bin/flockforkd", "--config", self.get_config_path("submitter")),
        )

    def get_config_path(self, host: str) -> Path:
        return self.directory / host / "flockforkd.toml"

    def _add_settings(self, host: str, settings: str) -> None:
        path = self.get_config_path(host)
        lines = [settings, f'data_directory = "{self.get_data_directory(host)}"', path.read_text()]
        path.write_text("\n".join(['transport.fan_out = "unicast"', *lines]))

    def _install_units(self, has_delegation: bool) -> None:
        upper_directory = self.directory / "etc"
        upper_directory.mkdir()
        (upper_directory / "flockfork").symlink_to(self.directory / "worker")
        run_program("mount", "-toverlay", f"-olowerdir={upper_directory}:/etc", "overlay", "/etc")
        for directory in ("/usr/local/sbin", "/var/lib"):
            run_program("mount", "-ttmpfs", "tmpfs", directory)
        for name in ("flockfork", "flockfork-store", "flockforkd"):
            Path("/usr/local/sbin", name).symlink_to(BUILD_DIRECTORY / "bin" / name)
        for unit_path in PACKAGING_DIRECTORY.glob("*.service"):
            shutil.copy(unit_path, "/run/systemd/system")
        override_path = Path("/run/systemd/system/flockforkd.service.d/override.conf")
        override_path.parent.mkdir()
        text = f"[Service]\nStandardError=append:{self.directory}/worker/log\n"  # No journald runs.
        override_path.write_text(text if has_delegation else text + "Delegate=no\n")

    def get_worker_pid(self) -> int:
        return int(run_program("systemctl", "show", "--value", "-pMainPID", "flockforkd"))

    def start_consumer(self, uid: int, *arguments: Argument) -> tuple[subprocess.Popen[str], str]:
        """Returns the parent and the fork ID of tests/guests/consume_resources.c."""
        # The capability lets the user run a program from a private home directory.
        command: list[Argument] = ["setpriv", f"--reuid={uid}", f"--regid={uid}", "--clear-groups"]
        command += ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
        command += [get_guest_path("consume_resources"), *arguments]
        parent = subprocess.Popen(
            list(map(str, command)),
            env=self.environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        assert parent.stdout is not None
        fork_id = parent.stdout.readline().strip()
        assert fork_id, f"{command} did not fork: {parent.communicate()[1]}"
        return parent, fork_id

    def inspect_clone(self, fork_id: str) -> Any:
        return self.read_json("inspect", fork_id)["members"][0]

    def run_consumer(self, uid: int, *arguments: Argument) -> Any:
        """Waits for the end of the clone, and returns its part of `inspect`."""
        parent, fork_id = self.start_consumer(uid, *arguments)
        parent.communicate(timeout=120)
        return self.inspect_clone(fork_id)
