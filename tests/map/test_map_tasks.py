"""`flockfork map` gives one output for each task, whatever happens to its runs."""

import random
import subprocess
import sys

import pytest
from map_jobs import ALIGNERS, CLONE_COUNT, MapJob, generate_reads, get_aligner_command

MATES = generate_reads()
READS = MATES[:1]
READ_TEXT = "".join(READS[0])


def create_job(directory, statement, setup=""):
    """Returns a job that copies its input. Each task runs `statement` after its output."""
    script = f"""import os, sys, time
{setup}
text = open(sys.argv[1]).read()
print(text, end="", flush=True)
{statement}"""
    return MapJob(directory, [sys.executable, "-c", script, "{}"], READS)


@pytest.mark.parametrize("name", ALIGNERS)
def test_output_is_independent_of_clone_count_and_input_form(
    shared_pool, tmp_path, index_directory, name
):
    command = get_aligner_command(name, index_directory, is_paired=True)
    job = MapJob(tmp_path, command + ["-K30000"] * (name == "bwa"), MATES)

    def run_and_read_records():
        job.run_map(shared_pool)
        assert job.read_report()["task_count"] > CLONE_COUNT
        return [line for line in job.read_output_lines() if not line.startswith(("@PG", "@CO"))]

    expected_records = run_and_read_records()
    for input_name, records in zip(job.input_names, MATES):
        lanes = {"zstd": records[:7], "xz": records[7:500], "bzip2": records[500:]}
        for compressor, lane_records in lanes.items():
            stored_bytes = subprocess.check_output(compressor, input="".join(lane_records).encode())
            (tmp_path / f"{input_name}-{compressor}").write_bytes(stored_bytes)
    job.input_names = [",".join(f"{mate}-{lane}" for lane in lanes) for mate in job.input_names]
    job.clone_count = 1
    assert run_and_read_records() == expected_records


def test_input_can_be_standard_input(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["cat", "{}"], READS)
    job.input_names = ["-"]
    process = shared_pool.start_command(*job.format_arguments(), cwd=tmp_path)
    _, stderr = process.communicate(READ_TEXT, timeout=120)
    assert process.returncode == 0, stderr
    assert job.output_path.read_text() == READ_TEXT


def test_task_that_always_crashes_fails_job_and_names_its_records(shared_pool, tmp_path):
    job = create_job(tmp_path, "if '@read150/' in text: os.abort()")
    result = job.run_map(shared_pool, "--allow-split-dependence", check=False)
    assert result.returncode == 1 and "records 103 to 304 of reads1" in result.stderr
    job.assert_no_output_remains()


@pytest.mark.parametrize("fault", ["os.abort()", "os._exit(3)", "time.sleep(3600)"])
def test_task_is_repeated_after_a_crash_or_a_hang(shared_pool, tmp_path, fault):
    condition = "'@read150/' in text and not os.path.exists('marker')"
    job = create_job(tmp_path, f"if {condition}: os.mkdir('marker'); {fault}")
    job.run_map(shared_pool, "--allow-split-dependence")
    assert job.output_path.read_text() == READ_TEXT
    assert job.read_report()["repeated_task_count"] >= 1


@pytest.mark.parametrize("action", ["kill", "kill-daemon", "isolate"])
def test_job_needs_no_spare_for_a_lost_host(create_pool, tmp_path, action):
    pool = create_pool(CLONE_COUNT + 1)
    job = MapJob(tmp_path, ["cat", "{}"], READS)
    process = job.start_gated_map(pool)
    job.wait_for_clones_at_gate(process)
    pool.inject_fault("host2", action)
    job.open_gate()
    _, stderr = process.communicate(timeout=120)
    assert process.returncode == 0, stderr
    assert job.output_path.read_text() == READ_TEXT


def test_threads_of_the_program_do_not_run_in_the_worker(shared_pool, tmp_path):
    # The thread reports each copy of the process whose main thread does not get its input.
    setup = """import threading
parent_namespace = os.readlink("/proc/self/ns/pid")
def report_missing_input():
    while os.readlink("/proc/self/ns/pid") == parent_namespace: time.sleep(0.01)
    time.sleep(3)
    if "text" not in globals(): os.mkdir("marker")
threading.Thread(target=report_missing_input).start()"""
    job = create_job(tmp_path, "time.sleep(4)", setup)
    job.run_map(shared_pool, "--allow-split-dependence")
    assert not (tmp_path / "marker").exists()


def test_only_inherited_heap_blocks_are_retained(shared_pool, tmp_path):
    # glibc unmaps a block of this size when it is freed.
    setup = """def read_size_mib(): return int(open("/proc/self/statm").read().split()[0]) >> 8
block = bytes(256 << 20)"""
    statement = """initial_mib = read_size_mib()
del block
assert read_size_mib() > initial_mib - 200
for _ in range(10): bytes(256 << 20)
assert read_size_mib() < initial_mib + 200"""
    create_job(tmp_path, statement, setup).run_map(shared_pool)


def test_deletion_by_child_of_task_waits_for_the_end_of_the_job(shared_pool, tmp_path):
    setup = "os.mkdir('scratch'); open('scratch/index', 'w').close(); time.sleep(0.05)"
    statement = "assert os.listdir('scratch') and os.system('rm -r scratch') == 0"
    job = create_job(tmp_path, statement, setup)
    job.run_map(shared_pool)
    assert job.output_path.read_text() == READ_TEXT and not (tmp_path / "scratch").exists()


def test_task_can_delete_its_link_to_an_older_file(shared_pool, tmp_path):
    setup = "os.environ['TMPDIR'] = os.getcwd(); open('index', 'w').close(); time.sleep(0.05)"
    statement = "assert os.system('path=$(mktemp -d) && ln index $path && rm -r $path') == 0"
    create_job(tmp_path, statement, setup).run_map(shared_pool)
    assert (tmp_path / "index").exists()


def test_summary_follows_the_records_if_errors_go_to_the_output(
    shared_pool, tmp_path, index_directory
):
    command = ["sh", "-c", '"$@" 2>&1; echo end', "sh"]
    job = MapJob(tmp_path, command + get_aligner_command("bowtie2", index_directory), READS)
    job.run_map(shared_pool)
    lines = job.read_output_lines()
    assert lines[-2:] == ["100.00% overall alignment rate", "end"]
    assert [line for line in lines if "reads; of these" in line] == ["1200 reads; of these:"]
    assert sum("YT:Z:" in line for line in lines) == 1200


@pytest.mark.parametrize(
    "name, script, expected_text",
    [
        ("bowtie2", 'exec bowtie2-align-s "${@:2}" 2>log', "1200 reads; of these"),
        ("bowtie2", '"$@" 2> >(cat 3>&1 >log); true', "1200 reads; of these"),
        ("STAR", '"$@" 2>&1; echo $? >log', "0"),
    ],
)
def test_script_can_redirect_standard_error(
    shared_pool, tmp_path, index_directory, name, script, expected_text
):
    command = ["bash", "-c", script, "bash", *get_aligner_command(name, index_directory)]
    job = MapJob(tmp_path, command, READS)
    job.run_map(shared_pool)
    assert expected_text in (tmp_path / "log").read_text()
    assert len({line.split()[0] for line in job.read_output_lines() if line[0] != "@"}) == 1200


def test_star_removes_temporary_files_that_were_open_at_the_fork_point(
    shared_pool, tmp_path, index_directory
):
    options = "--outTmpDir scratch --outReadsUnmapped Fastx".split()
    job = MapJob(tmp_path, get_aligner_command("STAR", index_directory) + options, READS)
    job.run_map(shared_pool)
    assert not (tmp_path / "scratch").exists()


def test_junctions_of_added_references_are_in_their_order(shared_pool, tmp_path, index_directory):
    generator = random.Random(3)
    references, records = "", []
    for index in range(2):
        left, intron, right = ("".join(generator.choices("ACGT", k=200)) for _ in range(3))
        references += f">added{index} text\n{left}GT{intron}AG{right}\n"
        bases = left[-50:] + right[:50]
        records[:0] = [f"@{index}.{copy}\n{bases}\n+\n{'I' * 100}\n" for copy in range(150)]
    (tmp_path / "added.fa").write_text(references)
    command = get_aligner_command("STAR", index_directory) + ["--genomeFastaFiles", "added.fa"]
    MapJob(tmp_path, command, (records,)).run_map(shared_pool)
    assert (tmp_path / "SJ.out.tab").read_text().split()[::9] == ["added0", "added1"]


def test_file_with_the_relative_path_of_the_input_is_not_replaced(shared_pool, tmp_path):
    script = "mkdir trimmed; cd trimmed; echo other >$0; cat $0; cat ../$0"
    job = MapJob(tmp_path, ["sh", "-c", script, "{}"], READS)
    job.run_map(shared_pool)
    assert job.output_path.read_text() == "other\n" + READ_TEXT


def test_hisat2_reads_gzip_input_with_fork_in(shared_pool, tmp_path, index_directory):
    job = MapJob(tmp_path, get_aligner_command("hisat2", index_directory, is_paired=True), MATES)
    expected_records = [line for line in job.run_standalone() if line[0] != "@"]
    job.input_names = [
        (tmp_path / name).rename(tmp_path / f"{name}.gz").name for name in job.input_names
    ]
    job.run_map(shared_pool, "--fork-in=hisat2-align*")
    assert [line for line in job.read_output_lines() if line[0] != "@"] == expected_records


def test_nftw_removes_trailing_slashes_in_a_task(shared_pool, tmp_path):
    statement = """visit = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_char_p)(b'.'.__eq__)
assert ctypes.CDLL(None).nftw(b'.//', visit, 8, 0) == 1"""
    create_job(tmp_path, statement, "import ctypes").run_map(shared_pool)


def test_getcwd_fails_in_a_directory_that_the_task_has_deleted(shared_pool, tmp_path):
    statement = "assert os.system('cd $(mktemp -dp .); rmdir $PWD && ! /bin/pwd -P') == 0"
    MapJob(tmp_path, create_job(tmp_path, statement).command, (READS[0][:2],)).run_map(shared_pool)


def test_invalid_pointer_gives_efault(shared_pool, tmp_path):
    """The second path runs into an inaccessible page. The numbers are open, creat, openat and
    openat2."""
    script = """import ctypes, errno, mmap, sys
libc = ctypes.CDLL(None, use_errno=True)
memory = mmap.mmap(-1, 8192)
memory[:] = b"a" * 8192
address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
libc.mprotect(ctypes.c_void_p(address + 4096), 4096, 0)
def check_calls():
    for path in map(ctypes.c_void_p, [8, address + 4090]):
        strings = (ctypes.c_void_p * 2)(path)
        for name, *arguments in [
            ("syscall", 2, path, 0), ("syscall", 85, path, 0), ("syscall", 257, -100, path, 0),
            ("syscall", 437, -100, path, bytes(24), 24), ("syscall", 437, -100, b".", path, 24),
            ("open", path, 0), ("openat", -100, path, 1), ("creat", path, 0), ("mkdir", path, 0),
            ("rename", path, path), ("unlink", path), ("chdir", path), ("access", path, 0),
            ("stat", path, bytes(256)), ("lstat", path, bytes(256)), ("execve", path, None, None),
            ("execve", b"/bin/true", strings, None), ("execve", b"/bin/true", None, path),
        ]:
            assert getattr(libc, name)(*arguments) == -1, (name, arguments)
            assert ctypes.get_errno() == errno.EFAULT, (name, arguments)
check_calls()
text = open(sys.argv[1]).read()
check_calls()
print(text, end="")"""
    job = MapJob(tmp_path, [sys.executable, "-c", script, "{}"], (READS[0][:2],))
    job.run_map(shared_pool, "--max-attempts=1")
    assert job.read_output_lines() == job.run_standalone()


@pytest.mark.parametrize(
    "statement",
    [
        "open('index/data')",
        "os.system('cat index/data >&2')",
        "os.system('echo index/data | busybox xargs cat >&2')",
        "os.system('env -i cat index/data >&2')",
        "os.system('index/data')",
    ],
)
def test_shared_file_that_tasks_open_must_not_change(shared_pool, tmp_path, statement):
    job = create_job(tmp_path, statement)
    script = "mkdir old new; echo >old/data; echo : >new/data; chmod +x */data; ln -s old index"
    subprocess.run(script, shell=True, cwd=tmp_path, check=True)
    arguments = ("--clones=1", "--input=-", "--output=-", "--fork-timeout-ms=60000")
    process = shared_pool.start_command("map", *arguments, "--", *job.command, cwd=tmp_path)
    process.stdin.write(READ_TEXT * 40)
    process.stdin.flush()
    assert process.stdout.readline()
    subprocess.run(["ln", "-sfn", "new", tmp_path / "index"], check=True)
    _, stderr = process.communicate(READ_TEXT, timeout=120)
    assert process.returncode == 1 and "has changed during the job" in stderr


def test_python_tasks_have_different_temporary_names(shared_pool, tmp_path):
    job = create_job(tmp_path, "print(tempfile.mktemp())", "import tempfile; tempfile.mktemp()")
    job.run_map(shared_pool, "--allow-split-dependence")
    names = {line for line in job.read_output_lines() if "/tmp" in line}
    assert len(names) == job.read_report()["task_count"] > 1
