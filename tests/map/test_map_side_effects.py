"""`flockfork map` and what a program leaves behind: processes, log files and shared memory."""

import os
import signal
import sys

import pytest
from local_pool import wait_until
from map_jobs import (
    READ_COUNT,
    MapJob,
    build_indexes,
    generate_reads,
    get_aligner_command,
)

READS = generate_reads()[:1]


@pytest.fixture(scope="module")
def star_command(tmp_path_factory):
    index_directory = tmp_path_factory.mktemp("indexes")
    build_indexes(index_directory)
    return get_aligner_command("STAR", index_directory)


def create_job(directory, statement, wrapper_script='"$@"'):
    """Returns a job whose tasks read their records and then run the Python `statement`."""
    script = f"import os, sys\nreads = open(sys.argv[1]).read()\n{statement}"
    command = ["sh", "-c", wrapper_script, "sh", sys.executable, "-c", script, "{}"]
    return MapJob(directory, command, READS)


def run_and_list_segments(pool, job):
    """Returns the result of the job, with the table of the remaining segments as its stdout."""
    # Without its own IPC namespace, the parent would share its segments with the clones' hosts.
    wrapper = ["unshare", "--ipc", "sh", "-c", 'trap "ipcs -m" EXIT; "$@"', "sh"]
    return job.run_wrapper(pool, *wrapper, pool.flockfork_path, *job.format_arguments())


@pytest.mark.parametrize(
    ("command", "expected_message"),
    [
        ("(sleep 1; echo line > lost.txt)", "lost.txt, where the clones' output would be lost"),
        ("setsid sleep 1000", "the background process sleep still runs"),
    ],
)
def test_background_process_without_stdout_fails_job(
    shared_pool, tmp_path, command, expected_message
):
    job = create_job(tmp_path, f"os.system('{command} >/dev/null 2>&1 &')")
    result = job.run_map(shared_pool, check=False)
    assert result.returncode == 1
    assert expected_message in result.stderr
    job.assert_no_output_remains()


def test_job_waits_for_background_processes_of_clones_and_wrapper(shared_pool, tmp_path):
    statement = """import time
os.system('sleep 2 >/dev/null 2>&1 &')
if os.fork() == 0:
    time.sleep(1)
    print(reads, end='')"""
    job = create_job(tmp_path, statement, '"$@"; (sleep 1; echo footer) &')
    job.run_map(shared_pool)
    assert job.output_path.read_text() == "".join(READS[0]) + "footer\n"


def test_earlier_log_files_are_renamed_before_the_wrapper_continues(shared_pool, tmp_path):
    statement = """open('logs/direct.log', 'w')
os.system('cd logs; echo new | env -i tee child.log >>appended.log')"""
    job = create_job(tmp_path, statement, '"$@"; ls logs')
    log_directory = tmp_path / "logs"
    log_directory.mkdir()
    for name in ("appended.log", "child.log", "direct.log", "other_sample.log"):
        (log_directory / name).write_text("earlier")
    job.run_map(shared_pool, "--log-file=*.log")
    expected_names = ["appended.log", "child.log.stale", "direct.log.stale", "other_sample.log"]
    assert job.read_output_lines() == expected_names
    assert {path.read_text() for path in log_directory.iterdir()} == {"earlier"}


def test_tasks_that_write_log_files_need_no_etcd_quorum(create_pool, tmp_path):
    pool = create_pool(2)
    statement = """import time
os.mkfifo('started')
while not os.path.exists('gate'): time.sleep(0.05)
open('run.log', 'w')"""
    job = MapJob(tmp_path, create_job(tmp_path, statement).command, (READS[0][:1],), clone_count=1)
    (tmp_path / "run.log").write_text("earlier")
    process = pool.start_command(*job.format_arguments("--log-file=run.log"), cwd=tmp_path)
    wait_until((tmp_path / "started").is_fifo, timeout_seconds=120)
    pool.inject_fault("store0,store1", "kill")
    (tmp_path / "gate").touch()
    _, stderr = process.communicate(timeout=120)
    assert process.returncode == 0, stderr
    assert (tmp_path / "run.log.stale").read_text() == "earlier"


def test_star_in_a_container_can_create_its_output_directory(shared_pool, tmp_path, star_command):
    command = ["bwrap", "--dev-bind", "/", "/", *star_command, "--outFileNamePrefix", "new/"]
    MapJob(tmp_path, command, READS).run_map(shared_pool)
    assert (tmp_path / "new/Log.final.out").read_text()


@pytest.mark.parametrize("wrapper", [[], ["sh", "-c", '"$@"', "sh"]])
def test_merged_star_files_replace_earlier_ones(shared_pool, tmp_path, star_command, wrapper):
    job = MapJob(tmp_path, wrapper + star_command, READS)
    paths = [tmp_path / "Log.final.out", tmp_path / "SJ.out.tab"]
    for path in paths:
        path.write_text("earlier")
    job.run_map(shared_pool)
    assert not any("earlier" in path.read_text() for path in paths)


@pytest.mark.parametrize("options", [[], ["--collect-directory=parts"]])
def test_resident_star_leaves_no_stale_files(shared_pool, tmp_path, star_command, options):
    job = MapJob(tmp_path, star_command, READS)
    names = ("Log.final.out", "SJ.out.tab")
    for name in names:
        (tmp_path / name).write_text("earlier")
    parent = shared_pool.start_command("serve", tmp_path.name, "--", *job.command, cwd=tmp_path)
    try:
        assert parent.stdout.readline() == "ready\n"
        arguments = job.format_arguments(f"--parent={tmp_path.name}", "--host=host1", *options)
        shared_pool.run_command(*arguments[: arguments.index("--")], cwd=tmp_path)
    finally:
        parent.terminate()
        parent.communicate()
    for name in names:
        assert "earlier" not in (tmp_path / name).read_text()
        assert (tmp_path / f"{name}.stale").read_text() == "earlier"


@pytest.mark.parametrize("is_in_container", [False, True])
def test_stale_logs_after_the_end_of_a_resident_parent(shared_pool, tmp_path, is_in_container):
    statement = """import time
open('logs/run.log', 'w').close()
os.mkfifo('started')
while not os.path.exists('gate'): time.sleep(0.05)"""
    sandbox = f"bwrap --bind / / --proc /proc --dev /dev --tmpfs {tmp_path}/logs" * is_in_container
    command = create_job(tmp_path, statement, f'exec {sandbox} "$@"').command
    job = MapJob(tmp_path, [], (READS[0][:1],), clone_count=1)
    (tmp_path / "logs").mkdir()
    for name in ("run.log", "run.log.stale"):
        (tmp_path / "logs" / name).write_text(name)
    arguments = ["serve", tmp_path.name, "--log-file=run.log", "--", *command]
    with shared_pool.start_command(*arguments, cwd=tmp_path) as parent:
        try:
            assert parent.stdout.readline() == "ready\n"
            arguments = job.format_arguments(f"--parent={tmp_path.name}")
            process = shared_pool.start_command(*arguments, cwd=tmp_path)
            wait_until((tmp_path / "started").is_fifo, timeout_seconds=120)
        finally:
            parent.terminate()
    (tmp_path / "gate").touch()
    _, stderr = process.communicate(timeout=120)
    assert process.returncode == 0, stderr
    expected_name = "run.log" if is_in_container else "run.log.stale.2"
    contents = {path.name: path.read_text() for path in (tmp_path / "logs").iterdir()}
    assert contents == {expected_name: "run.log", "run.log.stale": "run.log.stale"}


# STAR has one segment for the genome and one for the count of its users.
@pytest.mark.parametrize(("mode", "expected_count"), [("LoadAndRemove", 0), ("LoadAndKeep", 2)])
def test_star_shared_genome_remains_only_if_requested(
    shared_pool, tmp_path, star_command, mode, expected_count
):
    job = MapJob(tmp_path, [*star_command, "--genomeLoad", mode], READS)
    result = run_and_list_segments(shared_pool, job)
    assert result.returncode == 0, result.stderr
    assert result.stdout.count("\n0x") == expected_count
    assert sum(not line.startswith("@") for line in job.read_output_lines()) >= READ_COUNT


def test_refused_job_removes_only_the_segments_of_its_program(shared_pool, tmp_path, star_command):
    arguments = ["--genomeLoad", "LoadAndRemove", "--outSAMreadID", "Number"]
    wrapper = ["sh", "-c", 'ipcmk --shmem 54321 >&2; "$@"', "sh"]
    job = MapJob(tmp_path, wrapper + star_command + arguments, READS)
    result = run_and_list_segments(shared_pool, job)
    assert result.returncode == 1 and "depends on where the input is cut" in result.stderr
    assert result.stdout.count("\n0x") == 1 and " 54321 " in result.stdout


def test_refused_job_removes_the_segments_of_an_earlier_star(shared_pool, tmp_path, star_command):
    script = '"$1" "$2" "$3" --genomeLoad LoadAndExit >&2; "$@"'
    arguments = ["--genomeLoad", "LoadAndKeep", "--outSAMreadID", "Number"]
    job = MapJob(tmp_path, ["sh", "-ec", script, "sh", *star_command, *arguments], READS)
    result = run_and_list_segments(shared_pool, job)
    assert result.returncode == 1 and "depends on where the input is cut" in result.stderr
    assert "\n0x" not in result.stdout


def test_temporary_files_of_the_parent_are_removed_after_the_last_clone(shared_pool, tmp_path):
    script = """
import os, pathlib, sys, tempfile
with tempfile.TemporaryDirectory() as directory:
    table_path = pathlib.Path(directory, "table")
    table_path.write_text("N")
    reads = open(sys.argv[1]).read()
    print(reads.replace("A", table_path.read_text()), end="")
    _, own_path = tempfile.mkstemp()
    os.remove(own_path)
    assert not os.path.exists(own_path)
"""
    temporary_directory = tmp_path / "temporary"
    temporary_directory.mkdir()
    command = ["env", f"TMPDIR={temporary_directory}", sys.executable, "-c", script, "{}"]
    job = MapJob(tmp_path, command, READS)
    job.run_map(shared_pool, "--max-attempts=1")
    assert job.output_path.read_text() == "".join(READS[0]).replace("A", "N")
    assert not list(temporary_directory.iterdir())


@pytest.mark.parametrize("has_space", [False, True])
@pytest.mark.parametrize("has_wrapper", [False, True])
def test_input_is_deleted_only_if_the_output_fits(shared_pool, tmp_path, has_wrapper, has_space):
    (tmp_path / "reads.fa").write_text(f">read\n{'ACGT' * 10_000}\n")
    (tmp_path / "results").mkdir()
    script = "import os, sys; print(open(sys.argv[1]).read(), end='')"
    if has_wrapper:
        program = ["sh", "-ec", '"$@"; rm reads.fa', "sh", sys.executable, "-c", script]
    else:
        program = [sys.executable, "-c", f"{script}; os.unlink('reads.fa')"]
    setup = f'mount -t tmpfs -o size={"1m" if has_space else "32k"} tmpfs results'
    wrapper = ["unshare", "--mount", "sh", "-ec", f'{setup}; "$@"; wc -c <results/out', "sh"]
    arguments = "map --clones=1 --allow-split-dependence --input=reads.fa --output=results/out --"
    job = MapJob(tmp_path, [], READS)
    result = job.run_wrapper(
        shared_pool, *wrapper, shared_pool.flockfork_path, *arguments.split(), *program, "{}"
    )
    assert result.stdout == ("40007\n" if has_space else ""), result.stderr
    assert ("No space left" in result.stderr) != has_space
    assert (tmp_path / "reads.fa").exists() != has_space


@pytest.mark.parametrize("suffix", ["", "&"], ids=["child", "orphan"])
def test_program_that_deletes_a_file_keeps_the_late_output_of_its_child(
    shared_pool, tmp_path, suffix
):
    script = f"""import os, subprocess, sys
open("scratch", "w").close()
subprocess.Popen(["sh", "-c", "(while [ -e scratch ]; do sleep 0.1; done; echo late) {suffix}"])
print(len(open(sys.argv[1]).read()))
os.unlink("scratch")"""
    (tmp_path / "reads.fa").write_text(">read\nACGT\n")
    arguments = "map --clones=1 --allow-split-dependence --input=reads.fa --output=out --".split()
    shared_pool.run_command(*arguments, sys.executable, "-c", script, "{}", cwd=tmp_path)
    assert (tmp_path / "out").read_text() == "11\nlate\n"


def run_deleting_wrapper(pool, directory, statement, setup="", options="--input=input/reads.fa"):
    """Runs a job whose wrapper ends with `statement`, after the shell commands `setup`."""
    (directory / "input").mkdir()
    (directory / "temporary").mkdir()
    (directory / "input/reads.fa").write_text(">read\nACGT\n")
    (directory / "input/reads.fa").chmod(0o640)
    os.utime(directory / "input/reads.fa", (1000, 1000))
    script = f'export TMPDIR=$PWD/temporary; {setup}\n"$@" <input/reads.fa'
    arguments = f"map --clones=1 --allow-split-dependence {options} --output=out --"
    program = ["sh", "-ec", f'cat "$1"; {statement}', "sh", "{}"]
    wrapper = ["unshare", "--mount", "sh", "-ec", script, "sh", pool.flockfork_path]
    return MapJob(directory, [], ()).run_wrapper(pool, *wrapper, *arguments.split(), *program)


@pytest.mark.parametrize(
    ("statement", "input_option", "restored_name"),
    [
        ("rm input/reads.fa; false", "input/reads.fa", "reads.fa"),
        ("rm input/reads.fa; false", "-", "reads.fa"),
        ("rm -r input; kill $PPID; sleep 600", "input/reads.fa", "reads.fa"),
        ("rm input/reads.fa; kill -KILL $PPID; sleep 600", "input/reads.fa", "reads.fa"),
        ("rm input/reads.fa; mkdir out", "input/reads.fa", "reads.fa"),
        ("echo >new; mv new input/reads.fa; false", "input/reads.fa", "reads.fa.stale"),
    ],
    ids=["failure", "stdin", "sigterm", "sigkill", "commit", "replacement"],
)
def test_failed_job_restores_the_input_that_its_wrapper_has_deleted(
    shared_pool, tmp_path, statement, input_option, restored_name
):
    options = f"--input={input_option}"
    result = run_deleting_wrapper(shared_pool, tmp_path, statement, options=options)
    assert result.returncode != 0 and not (tmp_path / "out").is_file(), result.stderr
    path = tmp_path / "input" / restored_name
    if "-KILL" in statement:
        wait_until(path.exists)
    assert path.read_text() == ">read\nACGT\n"
    assert (path.stat().st_mode & 0o777, path.stat().st_mtime) == (0o640, 1000)
    assert set(os.listdir(tmp_path / "input")) == {"reads.fa", restored_name}


@pytest.mark.parametrize(
    ("statement", "expected_names"),
    [("mv input/reads.fa input/done; false", ["done"]), ("shred -u input/reads.fa; false", [])],
    ids=["renamed", "overwritten"],
)
def test_failed_job_restores_no_renamed_or_overwritten_input(
    shared_pool, tmp_path, statement, expected_names
):
    result = run_deleting_wrapper(shared_pool, tmp_path, statement)
    assert "after the clones had finished" in result.stderr
    assert os.listdir(tmp_path / "input") == expected_names


def test_deleted_input_is_restored_in_tmpdir_if_its_disk_is_full(shared_pool, tmp_path):
    setup = "cp input/reads.fa .; mount -t tmpfs -o size=4k tmpfs input; mv reads.fa input"
    result = run_deleting_wrapper(shared_pool, tmp_path, "rm input/reads.fa; false", setup)
    [path] = tmp_path.glob("temporary/*/reads.fa")
    assert path.read_text() == ">read\nACGT\n"
    assert f"is restored as {path}" in result.stderr


def test_input_is_restored_if_the_wrapper_has_no_fork_point(shared_pool, tmp_path):
    options = "--input=input/reads.fa --fork-in=absent"
    result = run_deleting_wrapper(shared_pool, tmp_path, "rm input/reads.fa", options=options)
    assert result.returncode == 1 and "is restored as" in result.stderr, result.stderr
    assert (tmp_path / "input/reads.fa").read_text() == ">read\nACGT\n"


def test_failed_job_kills_a_step_with_its_own_process_group(shared_pool, tmp_path):
    # The step keeps the standard error of `map`, whose end this test awaits.
    statement = 'timeout 60 sh -c "kill $PPID; sleep 30; rm input/reads.fa"; true'
    assert run_deleting_wrapper(shared_pool, tmp_path, statement).returncode == 128 + 15
    assert (tmp_path / "input/reads.fa").exists()


def test_wrapper_does_not_continue_after_a_refusal(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["sh", "-c", 'cat "$0" >copy; : >continued', "{}"], READS)
    assert job.run_map(shared_pool, check=False).returncode == 1
    assert not (tmp_path / "continued").exists()


def test_restored_input_stays_readable_without_its_group(shared_pool, tmp_path):
    setup = 'chgrp 1234 input/*; chmod 664 input/*; set -- setpriv --bounding-set=-chown "$@"'
    run_deleting_wrapper(shared_pool, tmp_path, "rm input/reads.fa; false", setup)
    assert (tmp_path / "input/reads.fa").stat().st_mode & 0o777 == 0o644


def test_input_is_restored_if_the_wrapper_continues_after_a_lost_parent(shared_pool, tmp_path):
    script = 'sed -n p "$0" & echo $! >pid; wait; rm reads1'
    job = MapJob(tmp_path, ["sh", "-c", script, "{}"], READS)
    content = (tmp_path / "reads1").read_bytes()
    process = job.start_gated_map(shared_pool, "--allow-split-dependence")
    job.wait_for_clones_at_gate(process)
    process.send_signal(signal.SIGSTOP)  # So the wrapper is first.
    os.kill(int((tmp_path / "pid").read_text()), signal.SIGKILL)
    wait_until(lambda: not (tmp_path / "reads1").exists())
    process.send_signal(signal.SIGCONT)
    assert process.wait(120) == 1 and (tmp_path / "reads1").read_bytes() == content
