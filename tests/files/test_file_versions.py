"""The tasks of a job read one version of each file, on hosts that share no root directory."""

import mmap
import subprocess
import sys

import pytest
from file_views import assign_boot_ids, run_view_pool
from local_pool import wait_until

# Prints each read's name with the label that its task finds at the path in its second argument.
SCRIPT = """import sys
names = open(sys.argv[1]).read().split()[::2]
label = open(sys.argv[2]).read().split()[0]
for name in names:
    print(name, label)"""
MAP = ["map", "--allow-split-dependence", "--fork-timeout-ms=60000", "--output=-"]
READ_COUNT = 3000
READ_TEXT = "".join(f">read{index}\n{'ACGT' * 250}\n" for index in range(READ_COUNT))


@pytest.fixture
def shared_directory(tmp_path):
    (tmp_path / "shared").mkdir()
    return tmp_path / "shared"


@pytest.fixture
def separate_view(run_pool, shared_directory):
    settings = {"files.host_paths": [str(shared_directory)]}
    with run_view_pool(run_pool, 4, has_boot_ids=True, settings=settings) as view:
        yield view


def format_program(label_path):
    return [sys.executable, "-c", SCRIPT, "{}", label_path]


def replace_label(path, text):
    path.with_suffix(".next").write_text(text)
    path.with_suffix(".next").rename(path)


def run_job_with_interruption(view, label_path, interrupt_job, *options):
    """Calls `interrupt_job` once the job has output, and gives it further input afterwards."""
    output_path = view.shared_directory / "labels"
    command = [*MAP, "--input=-", *options, "--", *format_program(label_path)]
    with open(output_path, "w") as output:
        job = view.pool.start_command(
            *view.format_prefix(), view.pool.flockfork_path, *command, stdout=output
        )
    job.stdin.write(READ_TEXT)
    job.stdin.flush()
    wait_until(lambda: output_path.stat().st_size > 0)
    interrupt_job()
    errors = job.communicate(READ_TEXT, timeout=120)[1]
    return job.returncode, errors, set(output_path.read_text().split()[1::2])


def test_tasks_keep_the_packages_of_the_parent_after_an_upgrade_of_their_host(run_pool):
    mount_script = """cd "$0"; cp /var/lib/dpkg/status .; echo $$ >pid
        mount -B status /var/lib/dpkg/status"""
    with run_view_pool(run_pool, 2) as view:
        assign_boot_ids(view.pool, 2, mount_script)
        directory = view.pool.directory / "host1"
        label_path = "/usr/share/common-licenses/GPL"
        (view.shared_directory / "label").write_text("upgraded")

        def upgrade_package():
            with open(directory / "status", "a") as status:
                status.write("Package: upgraded\n")
            pid = (directory / "pid").read_text().strip()
            command = ["mount", "-B", view.shared_directory / "label", label_path]
            subprocess.run(["nsenter", "-t", pid, "-m", *command], check=True)

        exit_status, errors, labels = run_job_with_interruption(
            view, label_path, upgrade_package, "--clones=1"
        )
    assert (exit_status, labels) == (0, {"GNU"}), errors


def test_job_runs_from_a_virtual_environment_in_a_directory_with_new_outputs(separate_view):
    view = separate_view
    view.run_program(sys.executable, "-m", "venv", "--without-pip", "--copies", "env")
    view.run_script("echo 'LABEL = 7' >$(echo env/lib/*/site-packages)/labels.py; mkdir out")
    (view.shared_directory / "reads.fa").write_text(READ_TEXT)
    script = """import subprocess, sys
count = open(sys.argv[1]).read().count(">")
import decimal, labels
subprocess.run([sys.executable, "-c", "import labels"], check=True)
print(f"{labels.LABEL}\\n" * count, end="")"""
    for index in range(2):
        options = [f"--input={view.shared_directory}/reads.fa", f"--output=out/{index}"]
        options += ["--clones=3", "--allow-split-dependence", f"--report=report{index}"]
        view.run_flockfork("map", *options, "--", "env/bin/python", "-c", script, "{}")
        assert view.run_script(f"uniq -c out/{index}").split() == [str(READ_COUNT), "7"]


def test_later_lane_that_is_written_through_a_mapping_fails_the_job(shared_pool, tmp_path):
    with open(tmp_path / "second.fa", "w+b") as file:
        file.truncate(len(READ_TEXT))
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = READ_TEXT.encode()
            command = [*MAP, "--clones=1", "--input=-,second.fa", "--", "cat", "{}"]
            job = shared_pool.start_command(*command, cwd=tmp_path, stdout=subprocess.DEVNULL)
            job.stdin.write(READ_TEXT)  # Returns once the job has opened and reads its lanes.
            job.stdin.flush()
            mapping[-2] = ord("N")
            errors = job.communicate(timeout=120)[1]
    assert job.returncode == 1 and "second.fa" in errors and "was modified" in errors
