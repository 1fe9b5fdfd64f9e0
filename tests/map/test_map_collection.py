"""`flockfork map --collect-directory`."""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from local_pool import BUILD_DIRECTORY, FLOCKFORK_PATH, wait_until
from map_jobs import CLONE_COUNT, MapJob, generate_reads, get_aligner_command

READS = generate_reads()[:1]
OPTION = "--collect-directory=collected"
CTYPES_SETUP = "import ctypes; libc = ctypes.CDLL(None); buffer = ctypes.create_string_buffer(999)"
JOB_FILE_NAMES = {"collected", "output", "reads1", "report.json"}


@pytest.fixture
def host_directory():
    """A directory that all tasks share with the test, since they have no overlay on /run."""
    with tempfile.TemporaryDirectory(prefix="flockfork-test-", dir="/run") as name:
        yield Path(name)


def create_job(directory, statement, setup=""):
    """Returns a job that runs Python's `setup` before the fork, and `statement` in each task."""
    script = (
        f"import os, shutil, sys, tempfile\n{setup}\n"
        "names = '\\n'.join(open(sys.argv[1]).read().split()[::4])\n"
        f"os.environ['FIRST'] = names.split()[0]\nprint(names)\n{statement}"
    )
    return MapJob(directory, [sys.executable, "-c", script, "{}"], READS)


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def assert_files_equal_standalone_runs(job, expected_names, variable_names=()):
    rows = job.read_report()["slices"]
    task_directories = sorted((job.directory / "collected").iterdir())
    assert len(rows) > 1
    assert [path.name for path in task_directories] == [f"{index:06}" for index in range(len(rows))]
    for row, task_directory in zip(rows, task_directories):
        job.run_standalone(row["first_record_index"], row["record_count"])
        expected_files = read_files(job.directory / "standalone")
        shutil.rmtree(job.directory / "standalone")
        files = read_files(task_directory)
        assert set(files) == {*expected_names, *variable_names}
        for name in expected_names:
            assert files[name] == expected_files[name]


def format_shell_call(script):
    return f"assert os.system({'set -e; ' + script!r}) == 0"


@pytest.mark.parametrize(
    "statement",
    [
        "open('result', 'wb').write(names.encode() + bytes(range(256)) * 4096)",
        "open('result', 'x').close()",
        "open('part', 'w').write(names); os.truncate('part', 20); os.replace('part', 'result')",
        "fd, path = tempfile.mkstemp(); os.write(fd, names.encode()); shutil.move(path, 'result')\n"
        "assert not os.path.exists(path)",
        "os.makedirs('a/b'); open('a/b/result', 'w').write(names); os.rename('a', 'c')",
        "os.mkdir('a'); open('a/b', 'w').write(names); shutil.copy2('a/b', 'result')\n"
        "assert os.path.getsize('result') == len(names); shutil.rmtree('a')",
        format_shell_call("echo $FIRST > part; echo line >> part; test -s part; mv part result"),
        format_shell_call("mkdir -p a/b; echo $FIRST > a/b/c; cat a/b/* > result; rm -r a"),
        format_shell_call("echo $FIRST > part; sort part | uniq > result; rm part"),
        f"{CTYPES_SETUP}; os.write(libc.creat(b'result', 0o644), names.encode())\n"
        "assert libc.__xstat(1, b'result', buffer) == 0",
    ],
)
def test_files_of_each_task_are_collected(shared_pool, tmp_path, statement):
    job = create_job(tmp_path, statement)
    job.run_map(shared_pool, OPTION)
    assert {path.name for path in tmp_path.iterdir()} == JOB_FILE_NAMES
    assert_files_equal_standalone_runs(job, ["result"])


@pytest.mark.parametrize(
    "statement",
    [
        "assert [name for name in os.listdir() if 'res' in name] == ['result']\n"
        "assert any(entry.name == 'result' and entry.is_file() for entry in os.scandir())\n"
        "fd = os.open('.', os.O_RDONLY); assert os.listdir(fd) == os.listdir(fd) == os.listdir()\n"
        "assert libc.glob(b'res*', 0, None, buffer) == 0\n"
        "assert libc.scandir(b'.', buffer, None, libc.alphasort) == len(os.listdir()) + 2\n"
        "visit = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_char_p)(b'./result'.__eq__)\n"
        "assert libc.nftw(b'.', visit, 8, 1) == 1",
        format_shell_call("test $(ls | grep res),$(echo res*),$(find . -maxdepth 1 -name 'res*')"
                          " = result,result,./result"),
    ],
)
def test_listings_contain_the_files_of_the_task(shared_pool, tmp_path, statement):
    job = create_job(tmp_path, f"open('result', 'w').write(names)\n{statement}", CTYPES_SETUP)
    job.run_map(shared_pool, OPTION)
    assert_files_equal_standalone_runs(job, ["result"])


@pytest.mark.parametrize("mode", ["w", "a"])
def test_resident_parent_with_file_open_at_fork_point(shared_pool, tmp_path, mode):
    setup = f"file = open('result', '{mode}'); file.write('a'); file.flush(); file.write('b')"
    job = create_job(tmp_path, "file.write(names); file.close()", setup)
    parent = shared_pool.start_command("serve", tmp_path.name, "--", *job.command, cwd=tmp_path)
    try:
        assert parent.stdout.readline() == "ready\n"
        arguments = job.format_arguments(f"--parent={tmp_path.name}", "--host=host1")
        arguments = arguments[: arguments.index("--")]
        result = shared_pool.run_command(*arguments, cwd=tmp_path, check=False)
        assert result.returncode == 1 and "--collect-directory" in result.stderr
        shared_pool.run_command(*arguments, OPTION, cwd=tmp_path)
    finally:
        parent.terminate()
        parent.communicate()
    assert (tmp_path / "result").read_text() == "a"
    assert_files_equal_standalone_runs(job, ["result"])


def test_earlier_output_that_a_task_renames_becomes_stale(shared_pool, tmp_path):
    script = "mv result backup; mv results backups; rm backups/a; mkdir results; "
    script += "tee result results/a </dev/null"
    job = create_job(tmp_path, format_shell_call(script))
    (tmp_path / "results").mkdir()
    for name in ("result", "results/a"):
        (tmp_path / name).write_text("earlier")
    job.run_map(shared_pool, OPTION)
    for name in ("result", "results/a"):
        assert not (tmp_path / name).exists()
        assert (tmp_path / f"{name}.stale").read_text() == "earlier"


def test_file_that_a_task_renames_and_restores_stays(shared_pool, tmp_path):
    job = create_job(tmp_path, "os.rename('index', 'locked'); os.rename('locked', 'index')")
    (tmp_path / "index").mkdir()
    (tmp_path / "index/data").write_text("earlier")
    job.run_map(shared_pool, OPTION)
    assert read_files(tmp_path / "index") == {"data": b"earlier"}


@pytest.mark.parametrize("is_in_container", [False, True])
def test_temporary_files_that_a_task_leaves_are_collected(shared_pool, tmp_path, is_in_container):
    statement = """directory = tempfile.mkdtemp()
for path in (tempfile.mkstemp()[1], directory + '/result', 'result'): open(path, 'w').write(names)
with tempfile.NamedTemporaryFile('w') as file: file.write(names)"""
    job = create_job(tmp_path, statement)
    (tmp_path / "scratch").mkdir()
    sandbox = f"bwrap --bind / / --proc /proc --dev /dev --tmpfs {tmp_path}/scratch"
    job.command = [*sandbox.split() * is_in_container, "env", "TMPDIR=scratch", *job.command]
    job.run_map(shared_pool, OPTION)
    contents = [read_files(path).values() for path in sorted(tmp_path.glob("collected/*"))]
    assert all(len(texts) == 3 and len(set(texts)) == 1 for texts in contents)
    assert b"".join(min(texts) + b"\n" for texts in contents) == job.output_path.read_bytes()


def test_replaced_files_of_an_earlier_run_are_renamed(shared_pool, tmp_path):
    script = "echo new > truncated; echo new > part; mv part replaced; echo new >> appended"
    job = create_job(tmp_path, format_shell_call(script))
    for name in ("truncated", "replaced", "appended"):
        (tmp_path / name).write_text("earlier")
    job.run_map(shared_pool, OPTION)
    names = {path.name for path in tmp_path.iterdir()} - JOB_FILE_NAMES
    assert names == {"truncated.stale", "replaced.stale", "appended"}
    assert {(tmp_path / name).read_text() for name in names} == {"earlier"}


@pytest.mark.parametrize(
    "statement",
    [
        "if os.path.exists('a/result'): os.remove('a/result')",
        "if os.path.exists('a/result'): os.rename('a/result', 'old'); os.remove('old')",
        "shutil.rmtree('a', ignore_errors=True)",
        format_shell_call("rmdir .. $PWD || ls >/dev/null; rm -f a/result"),
    ],
)
def test_deleted_file_of_an_earlier_run_is_not_continued(shared_pool, tmp_path, statement):
    statement += """
assert not os.path.exists('a/result')
os.makedirs('a', exist_ok=True); open('a/result', 'a').write(names)"""
    job = create_job(tmp_path, statement)
    (tmp_path / "a").mkdir()
    (tmp_path / "a" / "result").write_text("earlier")
    job.run_map(shared_pool, OPTION)
    assert_files_equal_standalone_runs(job, ["result"])


def test_files_of_crashed_runs_are_discarded(shared_pool, tmp_path, host_directory):
    # A FIFO is no output, so it reaches the directory that the pool's hosts share.
    statement = f"""open('result', 'a').write(names)
marker = '{host_directory}/' + names.split('/')[0]
if os.path.exists('collected') and not os.path.lexists(marker):
    open('crashed', 'w').close(); os.mkfifo(marker); os._exit(3)"""
    job = create_job(tmp_path, statement)
    job.run_map(shared_pool, OPTION, "--allow-split-dependence")
    assert job.read_report()["repeated_task_count"] > 0
    assert_files_equal_standalone_runs(job, ["result"])


@pytest.mark.parametrize(
    "options, statement, expected_text",
    [
        ([], "open('result', 'w')", "--collect-directory DIR"),
        ([], "os.symlink('reads1', 'result')", "create symbolic links in"),
        ([OPTION], "os.symlink('reads1', 'result')", "creates the symbolic link"),
        ([OPTION], "os.mkdir('a'); open('a/result', 'w'); open('result', 'w')", "same base name"),
        ([OPTION], "open('result', 'w'); assert '@read1199/1' not in names", "AssertionError"),
    ],
)
def test_failed_job_leaves_no_files(shared_pool, tmp_path, options, statement, expected_text):
    job = create_job(tmp_path, statement)
    result = job.run_map(shared_pool, *options, "--allow-split-dependence", check=False)
    assert result.returncode == 1 and expected_text in result.stderr
    assert {path.name for path in tmp_path.iterdir()} == {"reads1", "report.json"}


def test_directory_must_be_new_or_empty(shared_pool, tmp_path):
    job = create_job(tmp_path, "open('result', 'w').write(names)")
    (tmp_path / "collected").mkdir()
    (tmp_path / "collected" / "old").write_text("old")
    result = job.run_map(shared_pool, OPTION, check=False)
    assert result.returncode == 1 and "must be a new or empty directory" in result.stderr
    (tmp_path / "collected" / "old").unlink()
    job.run_map(shared_pool, OPTION)
    assert_files_equal_standalone_runs(job, ["result"])


def test_report_can_be_in_a_new_directory(shared_pool, tmp_path):
    arguments = create_job(tmp_path, "").format_arguments(OPTION)
    arguments[arguments.index("--report=report.json")] = "--report=collected/report.json"
    shared_pool.run_command(*arguments, cwd=tmp_path)
    assert "fork_id" in (tmp_path / "collected" / "report.json").read_text()


def test_job_of_unprivileged_user(create_pool):
    pool = create_pool(CLONE_COUNT + 1)
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        shutil.chown(directory, 61001)
        shutil.copytree(BUILD_DIRECTORY / "lib", directory / "lib")
        (directory / "bin").mkdir()
        executable = shutil.copy(FLOCKFORK_PATH, directory / "bin")
        job = create_job(directory, format_shell_call("mkdir a; echo $FIRST > a/b; mv a/b result"))
        process = pool.start_command(
            *job.format_arguments(OPTION), cwd=directory, executable=executable, user=61001
        )
        _, stderr = process.communicate(timeout=120)
        assert process.returncode == 0, stderr
        assert_files_equal_standalone_runs(job, ["result"])


def test_files_are_complete_after_host_is_killed(create_pool, tmp_path, host_directory):
    pool = create_pool(CLONE_COUNT + 1)
    statement = """open('result', 'w').write(names)
os.mkfifo(f'host/markers/{uuid.uuid4()}')
while os.path.exists('host/gate'):
    time.sleep(0.02)"""
    job = create_job(tmp_path, statement, setup="import time, uuid; os.makedirs('host/markers')")
    (tmp_path / "host").symlink_to(host_directory)
    (host_directory / "gate").touch()
    arguments = job.format_arguments(OPTION, "--allow-split-dependence")
    process = pool.start_command(*arguments, cwd=tmp_path)
    wait_until(
        lambda: len(list(host_directory.glob("markers/*"))) >= CLONE_COUNT, timeout_seconds=120
    )
    pool.inject_fault("host2", "kill")
    (host_directory / "gate").unlink()
    _, stderr = process.communicate(timeout=120)
    assert process.returncode == 0, stderr
    assert_files_equal_standalone_runs(job, ["result"])


@pytest.mark.parametrize(
    "aligner, options, merged_name, collected_name",
    [
        ("kraken2", "--classified-out fq --use-mpa-style --report taxa", "fq", "taxa"),
        ("STAR", "--chimSegmentMin 20", "SJ.out.tab", "Chimeric.out.junction"),
    ],
)
def test_only_files_without_merger_are_collected(
    shared_pool, tmp_path, index_directory, aligner, options, merged_name, collected_name
):
    job = MapJob(tmp_path, get_aligner_command(aligner, index_directory) + options.split(), READS)
    job.run_map(shared_pool, OPTION)
    assert_files_equal_standalone_runs(job, [collected_name])
    job.run_standalone()
    assert (tmp_path / merged_name).read_bytes() == read_files(tmp_path / "standalone")[merged_name]


def test_star_sorted_bam_of_each_task(shared_pool, tmp_path, index_directory):
    options = "--outSAMtype BAM SortedByCoordinate --limitBAMsortRAM 100000000"
    command = f"STAR --genomeDir {index_directory}/star {options} --readFilesIn {{}}".split()
    MapJob(tmp_path, command, READS).run_map(shared_pool, OPTION, "--allow-split-dependence")
    count_command = ["samtools", "view", "--count", "--exclude-flags=SECONDARY"]
    paths = tmp_path.glob("collected/*/*")
    counts = [subprocess.check_output([*count_command, path]) for path in paths]
    assert len(counts) > 1 and sum(map(int, counts)) == len(READS[0])


def test_star_two_passes_as_two_jobs(shared_pool, tmp_path, index_directory):
    contigs = (index_directory / "genome.fa").read_text().split()[1::2]
    records = []
    for index, contig in enumerate(contigs[10:190]):
        intron_start, intron_end = contig.index("GT", 50), contig.rindex("AG", 0, 450) + 2
        bases = contig[intron_start - 50 : intron_start] + contig[intron_end : intron_end + 50]
        records.append(f"@read{index}\n{bases}\n+\n{'I' * 100}\n")
    command = get_aligner_command("STAR", index_directory)
    MapJob(tmp_path / "first", command, (records,)).run_map(shared_pool)
    junction_path = tmp_path / "first" / "SJ.out.tab"
    assert junction_path.read_text()
    command += ["--outSAMattributes", "AS", "jM"]
    junction_arguments = ["--sjdbFileChrStartEnd", str(junction_path)]
    job = MapJob(tmp_path / "second", command + junction_arguments, (records,))
    job.run_map(shared_pool)
    job.command = [*command, "--twopassMode", "Basic"]
    lines, expected_lines = (
        [line for line in output if not line.startswith("@")]
        for output in (job.read_output_lines(), job.run_standalone())
    )
    assert lines == expected_lines


def test_input_is_recognized_by_a_canonical_path_that_does_not_exist(shared_pool, tmp_path):
    setup = """import time
sys.argv[1] = os.path.realpath(sys.argv[1]); open('resolved', 'w').close()
while not os.path.exists('opened'): time.sleep(0.02)"""
    job = create_job(tmp_path, "", setup)
    (tmp_path / "input").symlink_to("reads1")
    job.input_names = ["input"]
    process = shared_pool.start_command(*job.format_arguments(OPTION), cwd=tmp_path)
    find_command = ["find", f"/proc/{process.pid}/fd", "-lname", "*/reads1"]
    wait_until(lambda: (tmp_path / "resolved").exists())
    wait_until(lambda: subprocess.run(find_command, capture_output=True).stdout)
    (tmp_path / "reads1").rename(tmp_path / "opened")
    _, stderr = process.communicate(timeout=120)
    assert process.returncode == 0, stderr
    assert len(job.read_output_lines()) == len(READS[0])


def test_file_that_tasks_restore_or_fail_to_delete_stays(shared_pool, tmp_path):
    script = """mv restored backup; echo new >restored; rm restored; mv backup restored
        unlink missing/../other"""
    paths = [tmp_path / "restored", tmp_path / "other"]
    for path in paths:
        path.write_text("original")
    create_job(tmp_path, f"os.system({script!r})").run_map(shared_pool, "--collect-directory=parts")
    assert [path.read_text() for path in paths] == ["original"] * 2
    create_job(tmp_path, "os.system('unlink missing/../other')").run_map(shared_pool)
    assert paths[1].exists()


def test_copy_that_replaces_a_deleted_directory_is_collected(shared_pool, tmp_path):
    (tmp_path / "results").mkdir()
    (tmp_path / "results/table").write_text("original")
    job = create_job(tmp_path, "os.system('cp -a results new; rm -r results; mv new results')")
    job.run_map(shared_pool, "--collect-directory=parts")
    assert (tmp_path / "parts/000000/table").read_text() == "original"
