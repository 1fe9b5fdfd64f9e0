"""`flockfork map` and the files that a clone's processes write."""

import sys

import pytest
from local_pool import get_guest_path
from map_jobs import MapJob, generate_reads

READS = generate_reads()[:1]


def create_job(directory, statement):
    """Returns a job whose tasks read their records and then run the Python `statement`."""
    script = f"import os, sys\nopen(sys.argv[1]).read()\n{statement}"
    command = ["env", "TMPDIR=temporary", sys.executable, "-c", script, "{}"]
    (directory / "temporary").mkdir()
    (directory / "write_file").symlink_to(get_guest_path("write_file"))
    return MapJob(directory, command, READS)


@pytest.mark.parametrize(
    "statement",
    [
        "os.system('echo line > lost.txt')",
        "os.system('./write_file lost.txt')",
        "os.system('echo line | env -i tee absent/lost.txt')",
        "os.system('echo line > temporary/lost.txt')",
        "os.system('cp $(mktemp) temporary/lost.txt')",
        "os.system('mv $(mktemp -d) temporary/lost.txt')",
        "os.system('echo line > $(mktemp -d)/../../lost.txt')",
        "os.system('echo line > /dev/shm/absent/lost.txt')",
        "os.system('d=$(mktemp -d); ln -s $PWD $d/link; echo line > $d/link/lost.txt')",
        "os.system('d=$(mktemp -d); ln -s ../../lost.txt $d/link; echo line > $d/link')",
        "os.system('echo line > /proc/self/cwd/lost.txt')",
        "os.system('exec 3< .; echo line > /dev/fd/3/lost.txt')",
        "os.execv('./write_file', ['write_file', 'lost.txt'])",
        # The shell writes after the clone has exited and closed its end of the pipe.
        "pipe = os.popen('cat; echo line > lost.txt', 'w'); os._exit(0)",
    ],
)
def test_file_of_any_process_of_a_clone_fails_job(shared_pool, tmp_path, statement):
    job = create_job(tmp_path, statement)
    result = job.run_map(shared_pool, check=False)
    assert result.returncode == 1
    assert "lost.txt, where the clones' output would be lost" in result.stderr
    job.assert_no_output_remains()
    assert not list(tmp_path.rglob("lost.txt"))


@pytest.mark.parametrize(
    "statement",
    [
        "os.truncate(path, 0)",
        "os.open(path, os.O_RDONLY | os.O_TRUNC)",
        "os.makedirs('temporary/results', mode=0o700, exist_ok=True); open(path, 'w')",
        "import tempfile; os.rename(path, tempfile.mkdtemp() + '/moved')",
    ],
)
def test_existing_file_of_the_host_stays_intact(shared_pool, tmp_path, statement):
    path = tmp_path / "temporary" / "results" / "names.txt"
    job = create_job(tmp_path, f"path = '{path}'; {statement}")
    path.parent.mkdir()
    path.write_text("earlier")
    result = job.run_map(shared_pool, "--allow-split-dependence", check=False)
    assert result.returncode == 1 and "names.txt" in result.stderr
    assert path.read_text() == "earlier"


@pytest.mark.parametrize("options", [[], ["--collect-directory=parts"]])
def test_private_directory_with_fixed_name_is_not_temporary(shared_pool, tmp_path, options):
    statement = "os.makedirs('temporary/a', 0o700, exist_ok=True); open('temporary/a/lost', 'w')"
    job = create_job(tmp_path, statement)
    job.clone_count = 1
    result = job.run_map(shared_pool, "--allow-split-dependence", *options, check=False)
    assert result.returncode == 1 and "its name is not random" in result.stderr


def test_child_processes_can_write_temporary_files_devices_and_logs(shared_pool, tmp_path):
    script = """set -e
        file=$(mktemp); echo b > $file; echo a >> $file
        directory=$(mktemp -d); sort -o $directory/sorted $file; mv $directory/sorted $file
        echo discarded > /dev/null
        unlinked=$(mktemp); exec 3< $unlinked; rm $unlinked; echo discarded > /dev/fd/3
        ./write_file child.log
        tee /dev/stderr < $file"""
    statement = "import multiprocessing; multiprocessing.Lock(); open('null', 'w')"
    job = create_job(tmp_path, f"{statement}; assert os.system({script!r}) == 0")
    (tmp_path / "null").symlink_to("/dev/null")
    job.run_map(shared_pool, "--log-file=*.log", "--allow-split-dependence")
    assert job.read_output_lines() == ["a", "b"] * job.read_report()["task_count"]
    assert "line of write_file" in job.read_first_task_log(shared_pool)
    assert not (tmp_path / "child.log").exists()
