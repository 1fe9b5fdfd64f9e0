"""How `flockfork map` delivers its files, and what remains of a job that fails or is killed."""

import os
import resource
import subprocess

import pytest
from local_pool import wait_until
from map_jobs import MapJob, generate_reads

READS = (generate_reads()[0][:2],)


def test_killed_job_leaves_no_files(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["sh", "-c", "touch started; sleep 600; cat {}"], READS)
    process = shared_pool.start_command(
        *job.format_arguments("--collect-directory=parts"),
        cwd=tmp_path,
        env=shared_pool.environment | {"TMPDIR": str(tmp_path)},
    )
    wait_until((tmp_path / "started").exists)
    process.kill()
    process.communicate(timeout=120)
    expected_names = {"parts", "reads1", "started"}
    wait_until(lambda: {*os.listdir(tmp_path), *os.listdir(tmp_path / "parts")} == expected_names)


@pytest.mark.parametrize("name", ["output", "report.json"])
def test_file_that_a_rename_cannot_replace_is_refused_at_the_start(shared_pool, tmp_path, name):
    job = MapJob(tmp_path, ["sh", "-c", "touch started; cat {}"], READS)
    (tmp_path / name).write_text("earlier")
    os.link(tmp_path / name, tmp_path / "link")
    result = job.run_map(shared_pool, check=False)
    assert result.returncode == 1 and "further hard links; remove it first" in result.stderr
    assert (tmp_path / name).read_text() == "earlier"
    assert set(os.listdir(tmp_path)) == {name, "link", "reads1", "report.json"}


@pytest.mark.parametrize("exit_status", [0, 1])
def test_outcome_of_wrapper_decides_fork_and_merged_files(
    shared_pool, tmp_path, index_directory, exit_status
):
    script = f"kraken2 --db {index_directory}/kraken --report taxa $0; exit {exit_status}"
    result = MapJob(tmp_path, ["sh", "-c", script, "{}"], READS).run_map(shared_pool, check=False)
    assert result.returncode == exit_status, result.stderr
    assert (tmp_path / "taxa").exists() == (exit_status == 0)
    fork_id = shared_pool.read_json("forks")[-1]["fork_id"]
    assert shared_pool.run_command("wait", fork_id, check=False).returncode == exit_status


def start_job_until_clones_have_ended(pool, directory):
    """Returns the process and the fork's ID. The wrapper exits with the content of `status`."""
    script = "cat $0; until [ -s status ]; do sleep 0.05; done; read status <status; exit $status"
    job = MapJob(directory, ["sh", "-c", script, "{}"], READS, clone_count=1)
    earlier_fork_ids = {row["fork_id"] for row in pool.read_json("forks")}
    process = pool.start_command(*job.format_arguments("--host=host0"), cwd=directory)

    def list_finished_forks():
        assert process.poll() is None, process.communicate()
        fork_ids = {row["fork_id"] for row in pool.read_json("forks")} - earlier_fork_ids
        rows = [pool.read_json("inspect", fork_id) for fork_id in fork_ids]
        return [row for row in rows if row["phase"] == "finished"]

    wait_until(list_finished_forks, timeout_seconds=120)
    (row,) = list_finished_forks()
    if row["state"] != "running":
        process.kill()
        pytest.fail(f"the fork is listed as {row['state']} before the wrapper has ended")
    return process, row["fork_id"]


@pytest.mark.parametrize("ending", ["0", "1", "kill", "SIGKILL"])
def test_fork_runs_until_a_slow_wrapper_ends(shared_pool, tmp_path, ending):
    process, fork_id = start_job_until_clones_have_ended(shared_pool, tmp_path)
    if ending == "kill":
        shared_pool.run_command("kill", fork_id)
    elif ending == "SIGKILL":
        process.kill()
    else:
        (tmp_path / "status").write_text(f"{ending}\n")
    _, stderr = process.communicate(timeout=120)
    assert (process.returncode == 0) == (ending == "0"), stderr
    assert shared_pool.run_command("wait", fork_id, check=False).returncode == (ending != "0")


@pytest.mark.parametrize("exit_status, ends_without_daemon", [(0, False), (0, True), (1, False)])
def test_fork_of_a_slow_wrapper_becomes_final_after_a_daemon_restart(
    create_pool, tmp_path, exit_status, ends_without_daemon
):
    pool = create_pool(3)
    process, fork_id = start_job_until_clones_have_ended(pool, tmp_path)
    drain = pool.start_command("drain", "host0")
    with pytest.raises(subprocess.TimeoutExpired):
        drain.wait(timeout=4)
    drain.kill()
    pool.inject_fault("host0", "kill-daemon")
    if not ends_without_daemon:
        pool.inject_fault("host0", "restart")
        # Lets the janitor ask about the running job.
        assert pool.run_command("wait", fork_id, "--timeout=5", check=False).returncode > 1
    (tmp_path / "status").write_text(f"{exit_status}\n")
    _, stderr = process.communicate(timeout=120)
    assert process.returncode == exit_status, stderr
    if ends_without_daemon:
        pool.inject_fault("host0", "restart")
    wait_until(lambda: pool.run_command("wait", fork_id, check=False).returncode in (0, 1))
    assert pool.run_command("wait", fork_id, check=False).returncode == exit_status


@pytest.mark.parametrize("order", ["12", "21"])
def test_merged_fifos_can_be_read_in_lockstep(shared_pool, tmp_path, index_directory, order):
    bases = "N" * (2 << 20)  # Exceeds the capacity of a pipe.
    records = [f"@read\n{bases}\n+\n{bases}\n"]
    command = f"kraken2 --db {index_directory}/kraken --paired --unclassified-out mate#".split()
    job = MapJob(tmp_path, [*command, "{1}", "{2}"], (records, records))
    paths = [tmp_path / f"mate_{number}" for number in order]
    for path in paths:
        os.mkfifo(path)
    process = shared_pool.start_command(*job.format_arguments(), cwd=tmp_path)
    text = subprocess.check_output(["paste", *paths], text=True, timeout=90)
    _, stderr = process.communicate(timeout=120)
    assert process.returncode == 0 and text.count(bases) == 4, stderr


def test_failed_allocation_gives_an_error(shared_pool, tmp_path):
    script = "touch started; while [ -e started ]; do sleep 0.05; done; cat {}"
    job = MapJob(tmp_path, ["sh", "-c", script], READS)
    process = shared_pool.start_command(*job.format_arguments(), cwd=tmp_path)
    wait_until((tmp_path / "started").exists, timeout_seconds=120)
    resource.prlimit(process.pid, resource.RLIMIT_AS, (1, 1))
    (tmp_path / "started").unlink()
    _, stderr = process.communicate(timeout=120)
    assert process.returncode == 1 and "raise ulimit -v" in stderr, stderr
    wait_until(lambda: os.listdir(tmp_path) == ["reads1"])


@pytest.mark.parametrize("has_conflict", [False, True])
def test_report_reaches_a_stream_only_after_the_commit(shared_pool, tmp_path, has_conflict):
    script = "cat $0; mkdir output" if has_conflict else "cat $0"
    arguments = MapJob(tmp_path, ["sh", "-c", script, "{}"], READS, 1).format_arguments()
    arguments[arguments.index("--report=report.json")] = "--report=/dev/stdout"
    result = shared_pool.run_command(*arguments, cwd=tmp_path, check=False)
    assert result.returncode == has_conflict, result.stderr
    assert ('"state": "succeeded"' in result.stdout) != has_conflict
