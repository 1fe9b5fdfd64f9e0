"""`flockfork map` and the files that a clone's processes write."""

import sys

import pytest
from local_pool import get_guest_path, wait_until
from map_jobs import READ_COUNT, MapJob, generate_reads, get_aligner_command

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


def prepend_launcher(job, redirection):
    job.command[:0] = ["bash", "-c", f'exec {redirection}; "$@"; echo done >&3', "bash"]


@pytest.mark.parametrize("redirection", ["3>launcher.txt", "3> >(cat >launcher.txt)"])
@pytest.mark.parametrize("options", [[], ["--summary-file", "summary.txt"]])
def test_unused_descriptor_of_a_launcher_is_accepted(
    shared_pool, tmp_path, index_directory, redirection, options
):
    job = MapJob(tmp_path, get_aligner_command("hisat2", index_directory) + options, READS)
    prepend_launcher(job, redirection)
    job.run_map(shared_pool)
    assert sum(line.startswith("read") for line in job.read_output_lines()) >= READ_COUNT
    wait_until(lambda: (tmp_path / "launcher.txt").read_text() == "done\n")
    if options:
        assert (tmp_path / "summary.txt").read_text().startswith(f"{READ_COUNT} reads")


@pytest.mark.parametrize("redirection", ["3>lost.txt", "3> >(cat >lost.txt)"])
@pytest.mark.parametrize(
    "statement",
    [
        "os.write(3, b'line'); os._exit(0)",
        "os.system('echo line >&3')",
        "os.system('echo line >/dev/fd/3')",
    ],
)
def test_write_to_descriptor_of_a_launcher_fails_job(shared_pool, tmp_path, redirection, statement):
    job = create_job(tmp_path, statement)
    prepend_launcher(job, redirection)
    result = job.run_map(shared_pool, "--allow-split-dependence", check=False)
    assert result.returncode == 1 and "where the clones' output would be lost" in result.stderr
    job.assert_no_output_remains()


def test_file_of_a_launcher_is_collected(shared_pool, tmp_path):
    job = create_job(tmp_path, "os.write(3, b'line')")
    prepend_launcher(job, "3>side.txt")
    job.run_map(shared_pool, "--allow-split-dependence", "--collect-directory=parts")
    contents = [path.read_text() for path in (tmp_path / "parts").rglob("*side.txt*")]
    assert contents == ["line"] * job.read_report()["task_count"]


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


@pytest.mark.parametrize("ending", ["os._exit(3)", "open('lost.txt', 'w')", "time.sleep(600)"])
def test_unsuccessful_run_leaves_no_temporary_files(shared_pool, tmp_path, ending):
    statement = f"""import tempfile, time
tempfile.mkstemp(); directory = tempfile.mkdtemp()
open(directory + '/part', 'w'); os.symlink(os.getcwd(), directory + '/link')
os.mkfifo('started'); {ending}"""
    job = MapJob(tmp_path, create_job(tmp_path, statement).command, (READS[0][:1],), clone_count=1)
    process = shared_pool.start_command(*job.format_arguments("--max-attempts=1"), cwd=tmp_path)
    wait_until((tmp_path / "started").exists, timeout_seconds=120)
    if "sleep" in ending:
        process.terminate()
    process.communicate(timeout=120)
    wait_until(lambda: not any((tmp_path / "temporary").iterdir()))
    assert process.returncode != 0 and (tmp_path / "reads1").exists()


@pytest.mark.parametrize("options", [[], ["--collect-directory=parts"]])
def test_signals_do_not_interrupt_checked_calls(shared_pool, tmp_path, options):
    statement = """import ctypes, signal, tempfile
libc = ctypes.CDLL(None)
os.chdir(tempfile.mkdtemp())
signal.signal(signal.SIGALRM, lambda *arguments: None)
signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
for _ in range(100):
    os.close(libc.open(b'a', os.O_WRONLY | os.O_CREAT, 0o600))
    os.close(libc.syscall(2, b'a', os.O_WRONLY))  # SYS_open
    os.close(libc.mkstemp(ctypes.create_string_buffer(b'XXXXXX')))
    os.mkdir('d'); os.link('a', 'b'); os.rename('b', 'd/b'); os.listdir('d')
    os.remove('d/b'); os.rmdir('d')
os.mkfifo('fifo')
assert libc.open(b'fifo', os.O_WRONLY) == -1
signal.setitimer(signal.ITIMER_REAL, 0)"""
    job = MapJob(tmp_path, create_job(tmp_path, statement).command, (READS[0][:1],))
    result = job.run_map(shared_pool, "--max-attempts=1", *options, check=False)
    assert result.returncode == 0, result.stderr


def test_failed_run_keeps_a_foreign_file_in_its_temporary_directory(shared_pool, tmp_path):
    statement = """import time
os.mkdir('temporary/user', 0o700); open('temporary/user/own', 'w')
while not os.path.exists('temporary/user/foreign'): time.sleep(0.02)
os._exit(3)"""
    job = MapJob(tmp_path, create_job(tmp_path, statement).command, (READS[0][:1],), clone_count=1)
    process = shared_pool.start_command(*job.format_arguments("--max-attempts=1"), cwd=tmp_path)
    directory = tmp_path / "temporary/user"
    wait_until((directory / "own").exists, timeout_seconds=120)
    (directory / "foreign").touch()
    process.communicate(timeout=120)
    assert [path.name for path in directory.iterdir()] == ["foreign"]
