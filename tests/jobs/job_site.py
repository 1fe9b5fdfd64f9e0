"""A pool with a directory and an installation that every user can access."""

import contextlib
import re
import shutil
import subprocess
import sys
import tempfile
import uuid
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from jobs.job_samples import Sample
from local_pool import BUILD_DIRECTORY, Argument, LocalPool, get_guest_path, wait_until
from promises.client import stage_installation

HOST_SETTINGS = {"core_count": 1}  # So a job with --cores=1 occupies its hosts.


class JobSite:
    def __init__(self, pool: LocalPool, directory: Path, gate_directory: Path) -> None:
        self.pool = pool
        self.directory = directory
        self._gate_directory = gate_directory
        self.flockfork_path = stage_installation(BUILD_DIRECTORY, directory)
        self.aligner_path = shutil.copy(get_guest_path("mock_aligner"), directory)
        self.run_command("serve", "aligner", "--detach", "--", self.aligner_path, "{}")

    def run_command(self, *arguments: Argument, uid: int = 0, **options: Any) -> Any:
        identity: Any = {"user": uid, "group": uid, "extra_groups": [uid + 1]} if uid else {}
        options |= {"executable": self.flockfork_path, "cwd": self.directory, **identity}
        return self.pool.run_command(*arguments, **options)

    def format_classifier_command(self, list_path: Argument) -> list[Argument]:
        """With the name of kraken2's executable, so that `list_path` is a merged file."""
        path = self.directory / "classify"
        if not path.exists():
            shutil.copy(get_guest_path("mock_classifier"), path)
        return [path, "{}", "-H", "unused", "-C", list_path]

    def create_sample(
        self, suffix: str = ".sam", command: str = "", indexes: Sequence[int] = (99,)
    ) -> Sample:
        """The aligner runs `command` at the reads with `indexes`, which end with the last read."""
        directory = Path(tempfile.mkdtemp(dir=self.directory))
        directory.chmod(0o777)
        output_path = directory / f"{directory.name}{suffix}"
        return Sample(output_path, indexes[-1] + 1, dict.fromkeys(indexes, command))

    def create_gated_sample(
        self, suffix: str = ".sam", gated_indexes: Sequence[int] = (99,)
    ) -> tuple[Sample, Path]:
        """The job of the sample cannot finish until the returned path is unlinked."""
        gate_path = self._gate_directory / uuid.uuid4().hex
        gate_path.touch()
        return self.create_sample(suffix, f"wait {gate_path}", gated_indexes), gate_path

    def create_single_run_sample(self, suffix: str) -> tuple[Sample, Path, Path]:
        """Returns a gated sample, its gate, and a path without which its first task fails."""
        sample, gate_path = self.create_gated_sample(suffix, gated_indexes=[19_999])
        check_path = gate_path.with_suffix(".check")
        check_path.write_text("y")
        commands = {0: f"check {check_path}", 19_999: f"wait {gate_path}"}
        return Sample(sample.output_path, 20_000, commands), gate_path, check_path

    def format_map_arguments(
        self, sample: Sample, *options: Argument, clone_count: int = 1
    ) -> list[Argument]:
        parent = [] if {"--", "--parent=classifier"} & set(options) else ["--parent=aligner"]
        return ["map", f"--clones={clone_count}", *sample.format_options(), *parent, *options]

    def run_map(
        self, sample: Sample, *options: Argument, clone_count: int = 1, **keywords: Any
    ) -> Any:
        arguments = self.format_map_arguments(sample, *options, clone_count=clone_count)
        return self.run_command(*arguments, **keywords)

    def start_map(self, host: str, sample: Sample, *options: str) -> subprocess.Popen[str]:
        """Faults of `host` reach the process."""
        arguments = self.format_map_arguments(sample, f"--host={host}", *options)
        return self.pool.start_command("local", "exec", host, "--", self.flockfork_path, *arguments)

    def submit_job(self, sample: Sample, *options: Argument, **keywords: Any) -> str:
        return str(self.run_map(sample, "--detach", *options, **keywords).stdout.strip())

    def list_image_hosts(self) -> tuple[str, str]:
        """Returns the hosts on which the aligner's image was stored."""
        pattern = r" stored on (host\d+) and (host\d+)"
        first_host, second_host = re.findall(pattern, self.pool.read_daemon_log("host0"))[0]
        return first_host, second_host

    def list_jobs(self, sample: Sample) -> list[Any]:
        rows = self.pool.read_json("jobs")
        return [row for row in rows if row["output"] == str(sample.output_path)]

    def wait_until_running(self, sample: Sample) -> Any:
        """Returns the output of `inspect` for the sample's running job."""
        (row,) = wait_until(
            lambda: [row for row in self.list_jobs(sample) if row["state"] == "running"], 120
        )
        return self.pool.read_json("inspect", row["job_id"])

    @staticmethod
    def stop_at_call(
        pid: int, gate_path: Path, call_index: int = 0, pattern: str = ""
    ) -> tuple[int, str]:
        """Removes the gate once stop_at_call.py has attached. Returns the caller and the call."""
        script_path = Path(__file__).with_name("stop_at_call.py")
        command = [sys.executable, str(script_path), str(pid), str(call_index), pattern]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as tracer:
            assert tracer.stdout is not None and tracer.stdout.readline() == "\n"
            gate_path.unlink()
            caller_pid, _, call = tracer.stdout.read().partition(" ")
        assert tracer.returncode == 0
        return int(caller_pid or 0), call

    def assert_job_succeeds(self, job_id: str, sample: Sample) -> None:
        self.run_command("wait", job_id)
        assert sample.has_correct_output()


def list_temporary_files(sample: Sample) -> list[Path]:
    return list(sample.output_path.parent.glob(".flockfork-*"))


@contextlib.contextmanager
def open_job_site(pool: LocalPool) -> Iterator[JobSite]:
    # Tasks have no overlay in /run, which would hide the removal of a gate.
    with (
        tempfile.TemporaryDirectory(prefix="flockfork-jobs-") as directory,
        tempfile.TemporaryDirectory(prefix="flockfork-gate-", dir="/run") as gate_directory,
    ):
        for path in (directory, gate_directory):
            Path(path).chmod(0o755)
        yield JobSite(pool, Path(directory), Path(gate_directory))
