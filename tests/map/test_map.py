"""`flockfork map` with Debian's unmodified aligners and other programs."""

import gzip
import itertools
import os
import pty
import re
import select
import shutil
import signal
import subprocess
import sys
import termios
import time

import map_jobs
import pytest
from local_pool import FLOCKFORK_PATH, wait_until
from map_jobs import ALIGNERS, CLONE_COUNT, MapJob, get_aligner_command
from scripted_fork import ScriptedFork

MATES = map_jobs.generate_reads()
READS = MATES[:1]


def create_aligner_job(directory, index_directory, name, is_paired=False):
    command = get_aligner_command(name, index_directory, is_paired)
    return MapJob(directory, command, MATES if is_paired else READS)


def finish_process(process):
    """Returns the exit status and the standard error."""
    _, stderr = process.communicate(timeout=120)
    return process.returncode, stderr


@pytest.mark.parametrize("is_paired", [False, True])
@pytest.mark.parametrize("name", ALIGNERS)
def test_tasks_equal_standalone_runs(shared_pool, tmp_path, index_directory, name, is_paired):
    job = create_aligner_job(tmp_path, index_directory, name, is_paired)
    job.run_map(shared_pool)
    job.assert_tasks_equal_standalone_runs()
    assert job.read_output_lines() == job.run_standalone()


def test_tasks_equal_standalone_runs_after_host_is_killed(create_pool, tmp_path, index_directory):
    # host4 is down at the forks, so that each of them has a clone on host2.
    pool = create_pool(CLONE_COUNT + 2, settings={"max_clone_count": 32})
    pool.inject_fault("host4", "kill")
    processes = []
    for name, is_paired in itertools.product(ALIGNERS, [False, True]):
        job = create_aligner_job(tmp_path / f"{name}-{is_paired}", index_directory, name, is_paired)
        processes.append((job, job.start_gated_map(pool)))
    for job, process in processes:
        job.wait_for_clones_at_gate(process)
    pool.inject_fault("host4", "restart")
    pool.inject_fault("host2", "kill")

    def list_earlier_hosts(fork_id):
        members = pool.read_json("inspect", fork_id)["members"]
        return [attempt["host"] for member in members for attempt in member["earlier_attempts"]]

    fork_ids = [row["fork_id"] for row in pool.read_json("forks")]
    wait_until(lambda: all(map(list_earlier_hosts, fork_ids)))
    for job, process in processes:
        job.open_gate()
    for job, process in processes:
        exit_status, stderr = finish_process(process)
        assert exit_status == 0, stderr
        assert list_earlier_hosts(job.read_report()["fork_id"]) == ["host2"]
        job.assert_tasks_equal_standalone_runs()


def run_map_on_private_file_system(pool, job):
    """Only the parent has the job's directory, so the clones see an empty one or none."""
    script = """set -e; mkdir private work
        mount -t overlay -o lowerdir=private,upperdir=job,workdir=work overlay private
        cd "private/$0"; exec "$@" """
    base_directory, _, subdirectory = str(job.directory).rpartition("/job")
    command = ["unshare", "--mount", "sh", "-c", script, subdirectory, FLOCKFORK_PATH]
    subprocess.run(
        command + job.format_arguments(),
        cwd=base_directory,
        env=pool.environment,
        timeout=120,
        check=True,
    )


def create_job_in_private_directory(directory, statement, subdirectory="sample"):
    """The program gets its mates through symbolic links."""
    (directory / "job" / subdirectory).parent.mkdir(parents=True)
    script = f"""import glob, os, sys
for path in sys.argv[1:]: print(open(path).read().split()[0])
{statement}"""
    wrapper = 'ln -s {1} a && ln -s {2} b && "$0" -c "$1" a b'
    command = ["sh", "-c", wrapper, sys.executable, script]
    return MapJob(directory / "job" / subdirectory, command, (MATES[0][:1], MATES[1][:1]))


def test_task_knows_the_working_directory_and_links_that_its_host_lacks(shared_pool, tmp_path):
    statement = "print(os.popen('ls -d $(/bin/pwd -P)').read(), end='')"
    job = create_job_in_private_directory(tmp_path, statement)
    run_map_on_private_file_system(shared_pool, job)
    assert job.read_output_lines() == ["@read0/1", "@read0/2", f"{tmp_path}/private/sample"]


@pytest.mark.parametrize(
    "script",
    ["echo */*", "cd filters && ls", "find ../..", "cd /; cd - && find", "grep -rl x $PWD/filters"],
)
def test_task_lists_a_working_directory_that_its_host_lacks(shared_pool, tmp_path, script):
    job = create_job_in_private_directory(tmp_path, f"print(os.popen('{script}').read())")
    (job.directory / "filters").mkdir()
    (job.directory / "filters" / "regions.bed").write_text("x")
    run_map_on_private_file_system(shared_pool, job)
    assert "regions.bed" in job.output_path.read_text()


def test_find_can_search_elsewhere_from_a_missing_working_directory(shared_pool, tmp_path):
    script = "d=$(mktemp -d); mkdir -p $d/a/b; find $d -name b -printf %f; rm -r $d"
    job = create_job_in_private_directory(tmp_path, f"print(os.popen('{script}').read())")
    run_map_on_private_file_system(shared_pool, job)
    assert job.read_output_lines()[-1] == "b"


def test_task_can_return_to_a_missing_working_directory(shared_pool, tmp_path):
    statement = "print(os.popen('cd / && [ -r $OLDPWD ] && cd - >&2 && /bin/pwd').read(), end='')"
    job = create_job_in_private_directory(tmp_path, statement)
    run_map_on_private_file_system(shared_pool, job)
    assert job.read_output_lines()[-1] == f"{tmp_path}/private/sample"


def test_open_allocates_nothing_in_a_missing_working_directory(shared_pool, tmp_path):
    """A signal handler can call it."""
    source = """#include <fcntl.h>
#include <stddef.h>
#include <unistd.h>
void* __libc_malloc(size_t size);
static volatile int allocation_count;
void* malloc(size_t size) { return ++allocation_count, __libc_malloc(size); }
int main(int argument_count, char** arguments) {
  const int fd = open(arguments[1], O_RDONLY);
  for (char byte; read(fd, &byte, 1) == 1;) write(1, &byte, 1);
  const int earlier_count = allocation_count;
  return open("/dev/null", O_RDONLY) < 0 || allocation_count != earlier_count;
}"""
    program_path = tmp_path / "program"
    subprocess.run(["cc", "-x", "c", "-", "-o", program_path], input=source, text=True, check=True)
    (tmp_path / "job").mkdir()
    job = MapJob(tmp_path / "job" / "sample", [str(program_path), "{}"], (MATES[0][:1],))
    run_map_on_private_file_system(shared_pool, job)
    assert job.output_path.read_text() == MATES[0][0]


def test_task_can_delete_its_temporary_working_directory(shared_pool, tmp_path):
    """pwd then lists "..", which is not that of the fork point."""
    statement = "assert os.system('cd $(mktemp -d); rmdir $PWD && ! /bin/pwd -P') == 0"
    job = create_job_in_private_directory(tmp_path, statement)
    run_map_on_private_file_system(shared_pool, job)
    assert job.read_output_lines() == ["@read0/1", "@read0/2"]


def test_files_of_tasks_need_no_working_directory(shared_pool, tmp_path, index_directory):
    (tmp_path / "job").mkdir()
    command = [*get_aligner_command("STAR", index_directory), "--outReadsUnmapped", "Fastx"]
    job = MapJob(tmp_path / "job" / "sample", command, ([*READS[0], "@unmapped\nN\n+\nI\n"],))
    run_map_on_private_file_system(shared_pool, job)
    assert "@unmapped" in (job.directory / "Unmapped.out.mate1").read_text()


@pytest.mark.parametrize("name", ALIGNERS)
def test_hosts_need_no_shared_file_system(shared_pool, tmp_path, index_directory, name):
    job = create_aligner_job(tmp_path / "job", ".", name, is_paired=True)
    shutil.copytree(index_directory, job.directory, dirs_exist_ok=True)
    run_map_on_private_file_system(shared_pool, job)
    assert all(row["streamed_bytes"] > 0 for row in job.read_report()["slices"])
    shutil.copytree(index_directory, job.directory / "standalone")
    job.assert_tasks_equal_standalone_runs()


@pytest.mark.parametrize("name", ["minimap2", "bwa", "bowtie2"])
def test_interleaved_mates_stay_paired(shared_pool, tmp_path, index_directory, name):
    # 1,198 records, so that equal shares would end between mates.
    records = list(itertools.chain(*zip(*MATES)))[:1198]
    command = get_aligner_command(name, index_directory)
    if name != "minimap2":
        command = [word for word in command if word not in ("-U", "{}")]
        command += ["-p" if name == "bwa" else "--interleaved", "{}"]
    job = MapJob(tmp_path, command + ["-K30000"] * (name == "bwa"), (records,))
    job.run_map(shared_pool)
    assert sum(job.read_task_record_counts()) == len(records)
    assert job.read_output_lines() == job.run_standalone()
    flags = [int(line.split("\t")[1]) for line in job.read_output_lines() if line[0] != "@"]
    assert all(flag & 1 for flag in flags)


@pytest.mark.parametrize("record_count", [0, 1])
@pytest.mark.parametrize("name", ALIGNERS)
def test_fewer_reads_than_clones(shared_pool, tmp_path, index_directory, name, record_count):
    job = MapJob(tmp_path, get_aligner_command(name, index_directory), (READS[0][:record_count],))
    job.run_map(shared_pool)
    assert job.read_output_lines() == job.run_standalone()


def test_input_of_several_blocks_reaches_program_normalized(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["cat", "{}"], READS)
    text = "".join(READS[0]) * 30
    stored_bytes = text.replace("\n", "\r\n").rstrip().encode()
    (tmp_path / "reads1").write_bytes(gzip.compress(stored_bytes, compresslevel=0))
    job.run_map(shared_pool)
    assert job.output_path.read_text() == text
    assert all(row["streamed_bytes"] > 0 for row in job.read_report()["slices"])


def test_program_need_not_wait_for_end_of_second_mate_file(shared_pool, tmp_path):
    script = """
import os, sys
mates = [open(path) for path in sys.argv[1:]]
print(sum(1 for _ in zip(*mates)), flush=True)
os._exit(0)
"""
    job = MapJob(tmp_path, [sys.executable, "-c", script, "{1}", "{2}"], MATES)
    job.run_map(shared_pool, "--allow-split-dependence")
    assert job.read_output_lines() == [str(4 * count) for count in job.read_task_record_counts()]


def test_success_leaves_no_results_and_keeps_record(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["cat", "{}"], READS)
    arguments = [word.replace("--output=output", "--output=-") for word in job.format_arguments()]
    assert shared_pool.run_command(*arguments, cwd=tmp_path).stdout == "".join(READS[0])
    fork_id = job.read_report()["fork_id"]
    assert shared_pool.read_json("inspect", fork_id)["state"] == "succeeded"
    results_directory = tmp_path / "results"
    shared_pool.run_command(
        "results", fork_id, "--output-directory", results_directory, check=False
    )
    assert not list(results_directory.glob("*"))


def test_success_leaves_no_directory_on_a_host_without_a_clone(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["cat", "{}"], READS, clone_count=1)
    job.run_map(shared_pool)
    fork_id = job.read_report()["fork_id"]
    (clone,) = shared_pool.read_json("inspect", fork_id)["members"]
    hosts = [row["host"] for row in shared_pool.read_json("hosts")]
    paths = {host: shared_pool.get_data_directory(host) / "forks" / fork_id for host in hosts}
    assert [host for host in hosts if paths[host].exists()] == [clone["host"]]


@pytest.mark.parametrize("output_path", ["output", "-"])
def test_large_outputs_are_merged_in_order(shared_pool, tmp_path, output_path):
    # The output has about 60 MB, in which no line repeats.
    script = """
import sys
for name in list(open(sys.argv[1]))[::4]:
    sys.stdout.write("".join(f"{index:031} {name}" for index in range(1200)))
"""
    job = MapJob(tmp_path, [sys.executable, "-c", script, "{}"], READS)
    arguments = [word.replace("=output", f"={output_path}") for word in job.format_arguments()]
    stdout = shared_pool.run_command(*arguments, cwd=tmp_path).stdout
    lines = stdout.splitlines() if output_path == "-" else job.read_output_lines()
    is_equal = lines == job.run_standalone()  # pytest would take minutes to show a difference.
    assert is_equal


def test_job_recruits_no_standby(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["cat", "{}"], READS)
    process = job.start_gated_map(shared_pool)
    job.wait_for_clones_at_gate(process)
    fork_id = shared_pool.read_json("forks")[-1]["fork_id"]
    # A later fork's standby is complete, so this one's would have been too.
    later_fork = ScriptedFork(shared_pool, 1)
    wait_until(lambda: len(later_fork.inspect_fork()["memory_servers"]) == 2)
    shared_pool.run_command("kill", later_fork.fork_id)
    assert shared_pool.read_json("inspect", fork_id)["memory_servers"] == ["host0"]
    job.open_gate()
    assert finish_process(process)[0] == 0


def test_job_forks_again_after_the_janitor_has_ended_its_fork(create_pool, tmp_path):
    pool = create_pool(3)
    job = MapJob(tmp_path, ["cat", "{}"], READS, clone_count=1)
    process = job.start_gated_map(pool, "--clone-hosts=host1", "--allow-split-dependence")
    job.wait_for_clones_at_gate(process)
    for host in ("host0", "host1"):
        pool.add_input_rules(host, "tcp sport 2379 drop")
    log_path = pool.directory / "host2" / "log"
    wait_until(lambda: "ended by the janitor" in log_path.read_text(), timeout_seconds=120)
    for host in ("host0", "host1"):
        pool.delete_input_rules(host)
    wait_until(lambda: process.poll() is not None or len(pool.read_json("forks")) > 1)
    job.open_gate()
    exit_status, stderr = finish_process(process)
    assert exit_status == 0, stderr
    assert job.output_path.read_text() == "".join(READS[0])


@pytest.mark.parametrize("command", [None, "kill", "remove"])
def test_only_a_requested_kill_ends_a_job_across_a_restart(create_pool, tmp_path, command):
    is_killed = command is not None
    pool = create_pool(CLONE_COUNT + 1)
    job = MapJob(tmp_path, ["cat", "{}"], (READS[0] * 20,))
    # The unread output keeps the job from noticing the restart before its fork has ended.
    process = pool.start_command(
        "map", "--clones=2", "--input=reads1", "--output=-", "--allow-split-dependence",
        "--", "cat", "{}", cwd=job.directory,
    )
    assert select.select([process.stdout], [], [], 120)[0]
    time.sleep(3)  # Until every collector thread blocks in its write.
    fork_id = pool.read_json("forks")[0]["fork_id"]
    pool.inject_fault("host0", "kill-daemon")
    if is_killed:
        pool.run_command(command, fork_id)
    pool.inject_fault("all", "restart")
    if command == "remove":
        _, stderr = process.communicate(timeout=120)
        assert process.returncode == 1 and not pool.read_json("forks"), stderr
        return
    wait_until(lambda: pool.read_json("inspect", fork_id)["phase"] == "finished")
    wait_until(lambda: not is_killed or pool.read_json("inspect", fork_id)["state"] != "running")
    stdout, stderr = process.communicate(timeout=120)
    assert (process.returncode, "the fork was killed" in stderr) == (is_killed, is_killed), stderr
    wait_until(lambda: pool.read_json("inspect", fork_id)["state"] != "running")
    is_complete = stdout == "".join(READS[0] * 20)
    assert is_killed or is_complete


def test_input_that_is_also_the_reference_stays_whole_as_reference(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["minimap2", "-x", "sr", "reads1", "{}"], READS)
    job.run_map(shared_pool)
    assert job.read_output_lines() == job.run_standalone()


def test_fork_at_read_follows_work_done_after_open(shared_pool, tmp_path):
    script = """
import os, sys
with open(sys.argv[1]) as reads, open("progress.log", "w") as log:
    index = os.urandom(8).hex()
    print("index", "lines")
    line_count = len(reads.readlines())
    print(index, line_count)
    print("logged", line_count, file=log)
"""
    job = MapJob(tmp_path, [sys.executable, "-c", script, "{}"], READS)
    options = ["--fork-at=read", "--header-lines=1", "--log-file=*.log", "--allow-split-dependence"]
    job.run_map(shared_pool, *options)
    header, *rows = job.read_output_lines()
    assert header == "index lines"
    line_counts = [4 * count for count in job.read_task_record_counts()]
    assert rows == [f"{rows[0].split()[0]} {count}" for count in line_counts]
    assert f"logged {line_counts[0]}" in job.read_first_task_log(shared_pool)


def test_fork_in_selects_process_of_wrapper_script(shared_pool, tmp_path):
    script = "head -c 2 {} | od -An -tx1; sed -n 1~4p {}; echo end"
    job = MapJob(tmp_path, ["sh", "-c", script], READS)
    job.run_map(shared_pool, "--fork-in=sed", "--fork-at=read")
    names = [record.split()[0] for record in READS[0]]
    assert job.read_output_lines() == [" 1f 8b", *names, "end"]


@pytest.mark.parametrize(
    "script",
    [
        # The index is absent, so only a refusal before it is loaded gives the expected message.
        "bwa mem absent.fa {} | samtools sort -o x.bam",
        "minimap2 -a absent.mmi {} > x.sam",
        "STAR --genomeDir absent --outStd SAM --readFilesIn {} | cat",
        "sed -n p {} > x.txt",  # Has no profile, and is refused at its fork point.
    ],
)
def test_redirected_stdout_is_refused_with_remedy(shared_pool, tmp_path, script):
    result = MapJob(tmp_path, ["bash", "-c", script], READS).run_map(shared_pool, check=False)
    assert result.returncode == 1
    assert "--output x.bam --sort" in result.stderr and "remove -o" not in result.stderr


def test_command_can_have_another_prefix_than_daemons(shared_pool, tmp_path):
    prefix = tmp_path / "prefix"
    shutil.copytree(FLOCKFORK_PATH.parents[1] / "lib", prefix / "lib", symlinks=True)
    (prefix / "bin").mkdir()
    job = MapJob(tmp_path, ["cat", "{}"], READS)
    command = [shutil.copy(FLOCKFORK_PATH, prefix / "bin"), *job.format_arguments()]
    subprocess.run(command, cwd=tmp_path, env=shared_pool.environment, check=True, timeout=120)
    assert job.output_path.read_text() == "".join(READS[0])


def test_aligner_can_restore_redirected_stdout(shared_pool, tmp_path, index_directory):
    job = create_aligner_job(tmp_path, index_directory, "minimap2")
    script = 'minimap2 --version {} > /dev/null; "$@" -o /dev/fd/3 3>&1 > /dev/null'
    job.command = ["bash", "-c", script, "bash", *job.command]
    job.run_map(shared_pool)
    assert any(not line.startswith("@") for line in job.read_output_lines())


@pytest.mark.parametrize(
    "name, extra_arguments, expected_text",
    [
        ("bwa", "-o lost.sam", "remove -o"),
        ("minimap2", "-o lost.sam", "lost.sam, where the clones' output would be lost"),
        ("bowtie2", "-S lost.sam", "lost.sam, where the clones' output would be lost"),
        ("bowtie2", "--un-bz2 lost.bz2", "give --un* and --al* plain or gzip files"),
        ("STAR", "--chimSegmentMin 20", "junction, where the clones' output would be lost"),
    ],
)
def test_aligner_option_that_loses_output_is_refused(
    shared_pool, tmp_path, index_directory, name, extra_arguments, expected_text
):
    job = create_aligner_job(tmp_path, index_directory, name)
    job.command += extra_arguments.split()
    result = job.run_map(shared_pool, check=False)
    assert result.returncode == 1 and expected_text in result.stderr
    job.assert_no_output_remains()


@pytest.mark.parametrize("literal_placeholder", ["{1}", "{2}"])
@pytest.mark.parametrize("name", ALIGNERS)
def test_mate_file_that_is_not_an_input_is_refused(
    shared_pool, tmp_path, index_directory, name, literal_placeholder
):
    command = get_aligner_command(name, index_directory, is_paired=True)
    command = ["mates.fq" if word == literal_placeholder else word for word in command]
    job = MapJob(tmp_path, [word.replace("{2}", "{1}") for word in command], READS)
    (tmp_path / "mates.fq").write_text("".join(MATES[1]))
    result = job.run_map(shared_pool, check=False)
    assert result.returncode == 1 and "also names the reads mates.fq" in result.stderr
    job.assert_no_output_remains()


def test_mate_file_is_refused_after_a_bwa_prefix_that_is_no_file(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["bwa", "mem", "prefix", "{}", "mates.fq"], READS)
    (tmp_path / "mates.fq").write_text("".join(MATES[1]))
    result = job.run_map(shared_pool, check=False)
    assert result.returncode == 1 and "also names the reads mates.fq" in result.stderr


def test_bowtie2_index_prefix_can_be_the_reference(shared_pool, tmp_path, index_directory):
    shutil.copy(index_directory / "genome.fa", tmp_path)
    for path in index_directory.glob("genome.*.bt2"):
        shutil.copy(path, tmp_path / path.name.replace("genome", "genome.fa"))
    job = MapJob(tmp_path, ["bowtie2", "-x", str(tmp_path / "genome.fa"), "-U", "{}"], READS)
    job.run_map(shared_pool)
    assert job.read_output_lines() == job.run_standalone()


@pytest.mark.parametrize("function_name", ["rename", "link"])
def test_temporary_file_that_becomes_output_is_refused(shared_pool, tmp_path, function_name):
    script = f"""
import os, sys, tempfile
text = open(sys.argv[1]).read()
with tempfile.NamedTemporaryFile("w", delete=False) as file:
    file.write(text)
os.{function_name}(file.name, "lost.txt")
"""
    (tmp_path / "temporary").mkdir()
    command = ["env", "TMPDIR=temporary", sys.executable, "-c", script, "{}"]
    job = MapJob(tmp_path, command, READS)
    result = job.run_map(shared_pool, check=False)
    assert result.returncode == 1 and "lost.txt, where the clones' output" in result.stderr
    job.assert_no_output_remains()


@pytest.mark.parametrize(
    "command, expected_text",
    [
        (["echo", "{}"], "echo exited with status 0 before it reached its fork point"),
        (["no-such-program", "{}"], "cannot execute no-such-program"),
        (["cat", "reads1"], "the command does not use input reads1"),
        (["sh", "-c", "cat {} | sort"], "where the clones' output would be lost"),
        (["sh", "-c", "cat < {}"], "pass {} to the program as an argument"),
        (["sh", "-c", "cat {}; cat {}"], "only one can be forked"),
        (["sh", "-c", "cat {}; exit 3"], "exited with status 3 after the clones had finished"),
        (["head", "-1", "{}"], "exited before it had read all"),
        (["cat", "{}", "absent"], "its log ends with:\ncat: absent: No such file"),
    ],
)
def test_unusable_command_fails_without_output(shared_pool, tmp_path, command, expected_text):
    job = MapJob(tmp_path, command, (READS[0] * 30,))
    # The split check would refuse head before it gets a slice.
    options = ["--allow-split-dependence"] if command[0] == "head" else []
    result = job.run_map(shared_pool, "--max-attempts=1", *options, check=False)
    assert result.returncode == 1 and expected_text in result.stderr
    job.assert_no_output_remains()


@pytest.mark.parametrize("report_path, role", [("./reads1", "input"), ("./output", "output")])
def test_report_cannot_overwrite_input_or_output(shared_pool, tmp_path, report_path, role):
    job = MapJob(tmp_path, ["cat", "{}"], READS)
    arguments = [word.replace("report.json", report_path) for word in job.format_arguments()]
    result = shared_pool.run_command(*arguments, cwd=tmp_path, check=False)
    assert result.returncode == 1 and f"--report would overwrite the {role}" in result.stderr
    job.assert_no_output_remains()


def run_map_in_shell(pool, job, script, *replacements):
    """Runs the job as "$@" of `script`, with each pair of `replacements` applied to its options."""
    arguments = job.format_arguments()
    for old_text, new_text in replacements:
        arguments = [word.replace(old_text, new_text) for word in arguments]
    return job.run_wrapper(pool, "bash", "-c", script, "bash", pool.flockfork_path, *arguments)


@pytest.mark.parametrize(
    "script, output_path, report_path, expected_text",
    [
        ('"$@" >out.txt', "-", "out.txt", "--report would overwrite the output"),
        ('"$@"', "-", "-", "--report would overwrite the output"),
        ('"$@"', "out.gz", "out.gz.gzi", "--report would overwrite the output"),
        ('"$@" >>reads1', "-", "report.json", "--output would overwrite the input"),
        ('"$@"', "output", "absent/report.json", "cannot create output absent/report.json"),
        ('"$@"', "output", "/dev/full", "No space left on device"),
    ],
)
def test_unusable_report_or_standard_output_fails_without_output(
    shared_pool, tmp_path, script, output_path, report_path, expected_text
):
    job = MapJob(tmp_path, ["cat", "{}"], READS)
    replacements = ("=output", f"={output_path}"), ("report.json", report_path)
    result = run_map_in_shell(shared_pool, job, script, *replacements)
    assert result.returncode == 1 and expected_text in result.stderr
    job.assert_no_output_remains()


@pytest.mark.parametrize(
    "script, wrapper_script",
    [('"$@" 2>&-', '"$@"'), ('"$@" <&- >&- 2>&-', '"$@"'), ('"$@"', 'exec "$@" <&- 2>&-')],
)
def test_standard_descriptors_can_be_closed(shared_pool, tmp_path, script, wrapper_script):
    job = MapJob(tmp_path, ["sh", "-c", wrapper_script, "sh", "cat", "{}"], READS)
    result = run_map_in_shell(shared_pool, job, script)
    assert result.returncode == 0, result.stderr
    assert job.output_path.read_text() == "".join(READS[0])


def test_fork_fails_if_the_last_output_cannot_be_written(shared_pool, tmp_path):
    """The only task's output exceeds the pipe's capacity, so it is received but never written."""
    job = MapJob(tmp_path, ["cat", "{}"], ([f">read\n{'A' * (4 << 20)}\n"],))
    arguments = [word.replace("=output", "=-") for word in job.format_arguments()]
    process = shared_pool.start_command(*arguments, cwd=tmp_path)
    assert process.stdout.readline() == ">read\n"
    fork_id = shared_pool.read_json("forks")[-1]["fork_id"]
    early_result = shared_pool.run_command("wait", fork_id, "--timeout=1", check=False)
    process.stdout.close()
    assert process.wait(timeout=120) == 1
    assert early_result.returncode == 124
    assert shared_pool.run_command("wait", fork_id, check=False).returncode == 1


def test_failure_of_wrapper_is_noticed_with_sigchld_ignored(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["sh", "-c", "cat {}; exit 3"], READS)
    result = run_map_in_shell(shared_pool, job, 'env --ignore-signal=CHLD "$@"')
    assert result.returncode == 1 and "exited with status 3" in result.stderr
    job.assert_no_output_remains()


def test_lanes_and_worker_are_not_bound_by_soft_descriptor_limit(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["sh", "-c", 'ulimit -Sn 16; exec cat "$0"', "{}"], (READS[0][:9],))
    job.input_names = [",".join(["reads1"] * 300)]
    result = run_map_in_shell(shared_pool, job, 'ulimit -Sn 256; "$@"', ("=output", "=out.gz"))
    assert result.returncode == 0, result.stderr
    text = gzip.decompress((tmp_path / "out.gz").read_bytes()).decode()
    assert text == "".join(*job.mates) * 300


def test_report_extends_a_file_that_is_open_for_appending(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["cat", "{}"], READS)
    arguments = [word.replace("report.json", "/dev/stdout") for word in job.format_arguments()]
    wrapper = ["sh", "-c", 'echo earlier >log; "$@" >>log', "sh", shared_pool.flockfork_path]
    subprocess.check_call(wrapper + arguments, cwd=tmp_path, env=shared_pool.environment)
    assert (tmp_path / "log").read_text().startswith("earlier\n{")


def test_unequal_mate_files_leave_earlier_output_unchanged(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["paste", "{1}", "{2}"], (MATES[0], MATES[1][:-1]))
    job.output_path.write_text("earlier output")
    result = job.run_map(shared_pool, check=False)
    assert result.returncode == 1
    assert "reads1: record 1200: the mate is missing, because reads2 ends after" in result.stderr
    assert job.output_path.read_text() == "earlier output"


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_signal_ends_clones(shared_pool, tmp_path, signal_number):
    job = MapJob(tmp_path, ["cat", "{}"], READS)
    process = job.start_gated_map(shared_pool)
    job.wait_for_clones_at_gate(process)
    fork_id = shared_pool.read_json("forks")[-1]["fork_id"]
    process.send_signal(signal_number)
    exit_status, _ = finish_process(process)
    wait_until(lambda: shared_pool.read_json("inspect", fork_id)["state"] == "failed")
    assert not job.output_path.exists()
    if signal_number == signal.SIGINT:
        assert exit_status == 128 + signal.SIGINT
        job.assert_no_output_remains()


def test_signal_ends_job_whose_standard_error_blocks(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["cat", "{}"], READS)
    controller_fd, terminal_fd = pty.openpty()
    termios.tcflow(terminal_fd, termios.TCOOFF)  # As by Ctrl-S.
    process = job.start_gated_map(shared_pool, stderr=terminal_fd)
    try:
        job.wait_for_clones_at_gate(process)
        process.terminate()
        assert process.wait(timeout=60) == 128 + signal.SIGTERM
    finally:
        process.kill()
        for fd in (controller_fd, terminal_fd):
            os.close(fd)
    job.assert_no_output_remains()


@pytest.mark.parametrize("action", ["kill", "kill-daemon", "isolate"])
def test_loss_of_submitting_host_fails_job(create_pool, tmp_path, action):
    pool = create_pool(CLONE_COUNT + 1)
    job = MapJob(tmp_path, ["cat", "{}"], READS)
    process = job.start_gated_map(pool, "--queue-timeout-seconds=15")
    job.wait_for_clones_at_gate(process)
    pool.inject_fault("host0", action)
    exit_status, stderr = finish_process(process)
    assert exit_status == 1 and "the submitting host" in stderr
    job.assert_no_output_remains()
    # The pool frees the hosts before the command gives up, and cannot know its outcome.
    wait_until(lambda: pool.read_json("forks")[0]["state"] == "unknown")
    # Unlike its fork, the job has an outcome: the pool finds that the output was not published.
    wait_until(lambda: pool.read_json("jobs")[0]["state"] == "failed")


def test_terminal_shows_progress_bar(shared_pool, tmp_path):
    script = """
import os, sys, time
text = open(sys.argv[1]).read()
for _ in range(600):
    if "@read1199/" in text and not os.path.exists("marker"): time.sleep(0.1)
"""
    job = MapJob(tmp_path, [sys.executable, "-c", script, "{}"], READS)
    controller_fd, terminal_fd = pty.openpty()
    arguments = job.format_arguments("--allow-split-dependence")
    process = shared_pool.start_command(*arguments, cwd=tmp_path, stderr=terminal_fd)
    os.close(terminal_fd)
    with open(controller_fd, "rb", buffering=0) as terminal:
        text = b""
        while not re.search(rb"\[#+-*\] \d+%, [\d,]+ reads, [\d,]+ reads/s, \w+ left", text):
            text += terminal.read(4096)
        (tmp_path / "marker").touch()
        assert process.wait(timeout=120) == 0
