"""Jobs that take hosts from a job whose tasks cannot finish."""

import contextlib
import os
import re
import signal
import time
from pathlib import Path

import pytest
from jobs.job_site import HOST_SETTINGS, open_job_site
from local_pool import wait_until
from promises.resources import list_snapshots

INDEX_BYTES = 16 << 20
MIN_FROZEN_TASK_SECONDS = 5
# No host has memory for two such clones, so neither is frozen for the other.
EXCLUSIVE_OPTIONS = ("--cores=1", "--memory-mib=600")


@pytest.fixture(scope="module")
def site(create_module_pool):
    settings = HOST_SETTINGS | {"restart_timeout_seconds": 2, "memory_limit_mib": 1024}
    with open_job_site(create_module_pool(4, settings=settings)) as job_site:
        yield job_site


def list_clone_hosts(site, fork_id):
    members = site.pool.read_json("inspect", fork_id)["members"]
    return sorted(row["host"] for row in members if row["host"] and not row.get("is_frozen"))


def read_clone(site, fork_id):
    return site.pool.read_json("inspect", fork_id)["members"][-1]


def list_aligner_states(site):
    """Returns the state letter of each process of the site's aligner, by PID."""
    states = {}
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (path / "cmdline").read_text().startswith(f"{site.aligner_path}\0"):
                states[path.name] = (path / "stat").read_text().rpartition(") ")[2][0]
    return states


@contextlib.contextmanager
def freeze_job(site, clone_hosts="host2"):
    """Yields the fork ID and the host of a clone that an urgent job keeps frozen."""
    sample, gate_path = site.create_gated_sample()
    job_id = site.submit_job(sample, "--cores=1", f"--clone-hosts={clone_hosts}", "--host=host0")
    fork_id = site.wait_until_running(sample)["fork_id"]

    def has_long_task():
        pids = wait_until(lambda: list_aligner_states(site), 120).keys()
        time.sleep(MIN_FROZEN_TASK_SECONDS)
        return pids & list_aligner_states(site).keys()

    wait_until(has_long_task, 120)
    host = read_clone(site, fork_id)["host"]
    urgent_sample, urgent_gate_path = site.create_gated_sample()
    options = ("--priority=high", "--cores=1", f"--clone-hosts={host}")
    urgent_job_id = site.submit_job(urgent_sample, *options)
    site.wait_until_running(urgent_sample)
    assert read_clone(site, fork_id)["is_frozen"]
    wait_until(lambda: "T" in list_aligner_states(site).values())
    yield fork_id, host
    for path in (urgent_gate_path, gate_path):
        path.unlink()
    site.assert_job_succeeds(urgent_job_id, urgent_sample)
    site.assert_job_succeeds(job_id, sample)


def start_attached_job(site, sample, clone_hosts, *arguments):
    """Returns the command and the fork ID of a job whose parent runs on host0."""
    options = (*EXCLUSIVE_OPTIONS, f"--clone-hosts={clone_hosts}", "--", site.aligner_path, "{}")
    process = site.start_map("host0", sample, *options, *arguments)
    fork_id = site.wait_until_running(sample)["fork_id"]
    wait_until(lambda: list_clone_hosts(site, fork_id))
    return process, fork_id


def read_sent_bytes(site):
    text = site.run_command("metrics", "--host=host0").stdout
    return float(re.findall(r"(?m)^flockfork_transport_sent_bytes_total (.*)", text)[0])


def kill_snapshots(site):
    for pid in list_snapshots(site.pool.get_daemon_pid("host0")):
        os.kill(pid, signal.SIGKILL)


@pytest.mark.parametrize("options", [[], ["--detach"]])
def test_higher_priority_suspends_the_only_clone_of_a_job(site, options):
    host_options = ("--cores=1", "--clone-hosts=host2")
    sample, gate_path, check_path = site.create_single_run_sample(".bam")
    job_id = site.submit_job(sample, *host_options, "--max-attempts=1")
    fork_id = site.wait_until_running(sample)["fork_id"]
    wait_until(lambda: site.pool.read_json("inspect", job_id)["read_count"], 120)
    check_path.unlink()
    urgent_sample = site.create_sample()
    result = site.run_map(urgent_sample, "--priority=high", *host_options, *options)
    if options:
        site.run_command("wait", result.stdout.strip())
    assert urgent_sample.has_correct_output()
    gate_path.unlink()
    site.assert_job_succeeds(job_id, sample)
    assert site.list_jobs(sample)[0]["fork_id"] == fork_id


def test_long_task_is_frozen_and_continues(site):
    with freeze_job(site) as (fork_id, _):
        pass
    assert read_clone(site, fork_id)["attempt"] == 1


def test_drain_suspends_a_frozen_clone(site):
    with freeze_job(site, "host2,host3") as (fork_id, host):
        site.run_command("drain", host, "--no-wait")
        wait_until(lambda: read_clone(site, fork_id)["attempt"] == 2, 120)
        wait_until(lambda: "T" not in list_aligner_states(site).values())
        site.run_command("drain", host, "--cancel")


def test_lost_daemon_leaves_no_stopped_process(site):
    with freeze_job(site) as (_, host):
        site.pool.inject_fault(host, "kill")
        wait_until(lambda: "T" not in list_aligner_states(site).values())
        site.pool.inject_fault(host, "restart")


def test_reader_of_a_pipe_releases_the_host_of_its_preempted_writer(site):
    text = "".join(f">read{index}\n{'ACGT' * 250}\n" for index in range(4000))
    fifo_path = site.directory / "pipe.fa"
    os.mkfifo(fifo_path)

    def start_copy(*options):
        options += ("--clones=1", "--cores=1", "--clone-hosts=host2", "--fork-timeout-ms=60000")
        return site.pool.start_command("map", *options, "--", "cat", "{}", cwd=site.directory)

    def list_states():
        rows = site.pool.read_json("jobs")
        return [row["state"] for row in rows if row["output"].endswith(".fa")]

    # The writer's last task needs the end of its input, which comes after the preemption.
    writer = start_copy("--input=-", f"--output={fifo_path}")
    reader = start_copy(f"--input={fifo_path}", "--output=copy.fa", "--priority=high")
    writer.stdin.write(text)
    writer.stdin.flush()
    wait_until(lambda: list_states() == ["running", "running"], 120)
    writer.communicate(text, timeout=120)
    assert (writer.returncode, reader.wait(120)) == (0, 0)
    is_copy_complete = (site.directory / "copy.fa").read_text() == 2 * text
    assert is_copy_complete


def test_suspended_job_ends_after_the_loss_of_its_snapshot(site):
    site.run_command("drain", "host3")
    sample, gate_path = site.create_gated_sample()
    # The server's repair log would have all of a small image, and could restart the clone.
    end_bytes = read_sent_bytes(site) + INDEX_BYTES
    process, fork_id = start_attached_job(site, sample, "host2,host3", str(INDEX_BYTES))
    wait_until(lambda: read_sent_bytes(site) >= end_bytes)
    urgent_sample, urgent_gate_path = site.create_gated_sample()
    options = (*EXCLUSIVE_OPTIONS, "--priority=high", "--clone-hosts=host2")
    job_id = site.submit_job(urgent_sample, *options)
    site.wait_until_running(urgent_sample)
    assert read_clone(site, fork_id)["host"] == ""
    assert any("have preempted its clones" in line for line in process.stderr)
    for name in (fork_id, site.list_jobs(sample)[0]["job_id"]):
        assert "have preempted its clones" in site.pool.read_json("inspect", name)["wait_reason"]
    kill_snapshots(site)
    site.run_command("drain", "host2", "--no-wait")  # It has cached a part of the image.
    site.run_command("drain", "host3", "--cancel")
    assert "no host could restart the clone" in process.communicate(timeout=90)[1]
    for path in (gate_path, urgent_gate_path):
        path.unlink()
    site.run_command("drain", "host2", "--cancel")
    site.assert_job_succeeds(job_id, urgent_sample)


def test_job_without_its_snapshot_is_not_preempted(site):
    sample, gate_path = site.create_gated_sample()
    process, fork_id = start_attached_job(site, sample, "host2")
    kill_snapshots(site)
    wait_until(lambda: f"{fork_id} is no longer preemptible" in site.pool.read_daemon_log("host0"))
    options = ("--priority=high", "--cores=1", "--clone-hosts=host2", "--queue-timeout-seconds=2")
    assert "queue timeout" in site.run_map(site.create_sample(), *options, check=False).stderr
    assert list_clone_hosts(site, fork_id) == ["host2"]
    process.terminate()
    gate_path.unlink()


def test_other_user_preempts_up_to_an_equal_share(site):
    options = ("--cores=1", "--clone-hosts=host2,host3")
    program = ("--", site.aligner_path, "{}")
    sample, gate_path = site.create_gated_sample(gated_indexes=range(20_000))
    job_id = site.submit_job(sample, *options, clone_count=2)
    fork_id = site.wait_until_running(sample)["fork_id"]
    wait_until(lambda: list_clone_hosts(site, fork_id) == ["host2", "host3"])
    other_sample, other_gate_path = site.create_gated_sample(gated_indexes=range(20_000))
    other_job_id = site.submit_job(other_sample, *options, *program, clone_count=2, uid=61001)
    other_fork_id = site.wait_until_running(other_sample)["fork_id"]
    assert len(wait_until(lambda: list_clone_hosts(site, other_fork_id))) == 1
    # A third user would not get a larger share than the one that it takes from.
    third_options = (*options, "--priority=high", "--queue-timeout-seconds=2", *program)
    result = site.run_map(site.create_sample(), *third_options, uid=61002, check=False)
    assert "queue timeout" in result.stderr
    assert [len(list_clone_hosts(site, name)) for name in (fork_id, other_fork_id)] == [1, 1]
    other_gate_path.unlink()
    site.assert_job_succeeds(other_job_id, other_sample)
    wait_until(lambda: list_clone_hosts(site, fork_id) == ["host2", "host3"])
    gate_path.unlink()
    site.assert_job_succeeds(job_id, sample)
