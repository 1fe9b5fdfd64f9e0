"""Jobs whose controller, submitter or etcd is lost."""

import os
import signal
import subprocess

import pytest
from jobs.job_samples import Sample
from jobs.job_site import HOST_SETTINGS, list_temporary_files, open_job_site
from local_pool import FLOCKFORK_PATH, wait_until

# With the new jobs' first tries, this exceeds the 60 s after which an ordinary task queue fails.
OUTAGE_SECONDS = 50


@pytest.fixture
def site(create_pool):
    with open_job_site(create_pool(4, settings=HOST_SETTINGS)) as job_site:
        yield job_site


def has_controller_process(site, host):
    command = ("pgrep", f"--parent={site.pool.get_daemon_pid(host)}", "--full", "run-job")
    return site.run_command("local", "exec", host, "--", *command, check=False).returncode == 0


@pytest.mark.parametrize("is_killed", [False, True])
def test_paused_controller_changes_nothing_after_it_resumes(site, is_killed):
    sample, gate_path = site.create_gated_sample(".bam")
    job_id = site.submit_job(sample)
    host = site.wait_until_running(sample)["controller_host"]
    assert has_controller_process(site, host)
    site.pool.inject_fault(host, "pause")
    if is_killed:
        site.run_command("kill", job_id)
    gate_path.unlink()
    if not is_killed:
        site.assert_job_succeeds(job_id, sample)

    def describe_outcome():
        paths = sample.output_path.parent.iterdir()
        return site.list_jobs(sample), {path: path.stat().st_ctime_ns for path in paths}

    outcome = describe_outcome()
    assert not list_temporary_files(sample) and sample.output_path.exists() != is_killed
    site.pool.inject_fault(host, "resume")
    wait_until(lambda: not has_controller_process(site, host))
    assert describe_outcome() == outcome


def test_job_of_a_lost_submitter_frees_its_hosts_and_its_partial_output(site):
    sample, _ = site.create_gated_sample()
    site.start_map("host1", sample, "--clone-hosts=host2")
    job = site.wait_until_running(sample)
    assert list_temporary_files(sample)
    site.pool.inject_fault("host1", "kill")
    result = site.run_command("wait", job["job_id"], check=False)
    assert result.returncode == 1 and "host1 was lost" in result.stderr
    assert not list_temporary_files(sample)
    wait_until(lambda: not any(row["clone_count"] for row in site.pool.read_json("hosts")))


def test_attached_job_outlives_a_long_absence_of_its_daemon(site):
    sample, gate_path = site.create_gated_sample()
    process = site.start_map("host1", sample)
    job_id = site.wait_until_running(sample)["job_id"]
    site.pool.inject_fault("host1", "kill-daemon")
    wait_until(lambda: "waits for its daemon" in site.run_command("logs", job_id).stdout, 120)
    site.pool.inject_fault("host1", "restart")
    gate_path.unlink()
    site.assert_job_succeeds(job_id, sample)
    assert process.wait(timeout=60) == 0


def test_job_that_waits_for_etcd_survives_a_restart_of_its_daemon(create_pool, tmp_path):
    pool = create_pool(2)
    (tmp_path / "reads.fa").write_text(">read\nA\n")
    pool.inject_fault("store0,store1", "pause")
    process = pool.start_command(
        "local", "exec", "host0", "--", "env", "--unset=FLOCKFORK_POOL", FLOCKFORK_PATH, "map",
        "--clones=1", "--input=reads.fa", "--output=out.fa", "--", "cat", "{}", cwd=tmp_path,
    )
    assert "waiting, because etcd" in process.stderr.readline()
    pool.inject_fault("host0", "kill-daemon")
    pool.inject_fault("store0,store1", "resume")
    pool.inject_fault("host0", "restart")
    assert process.wait(timeout=120) == 0, process.stderr.read()
    assert (tmp_path / "out.fa").read_text() == ">read\nA\n"


def test_queued_and_new_jobs_wait_through_a_lost_quorum(site):
    options = ("--cores=1", "--clone-hosts=host2")
    running_sample, gate_path = site.create_gated_sample()
    samples = [running_sample, *(site.create_sample() for _ in range(4))]
    site.submit_job(running_sample, *options)
    site.wait_until_running(running_sample)
    site.submit_job(samples[1], *options)
    processes = [site.start_map("host1", samples[2], *options)]
    wait_until(lambda: any(row["state"] == "queued" for row in site.pool.read_json("forks")))

    site.pool.inject_fault("store0,store1", "kill")
    processes.append(site.start_map("host1", samples[3], *options))
    processes.append(site.start_map("host3", samples[4], "--detach", *options))
    for process in processes[1:]:
        assert "waiting, because" in process.stderr.readline()
    with pytest.raises(subprocess.TimeoutExpired):
        processes[0].wait(OUTAGE_SECONDS)
    gate_path.unlink()
    site.pool.inject_fault("store0,store1", "restart")
    for process in processes:
        _, stderr = process.communicate(timeout=120)
        assert process.returncode == 0, stderr
    for sample in samples:
        site.assert_job_succeeds(wait_until(lambda: site.list_jobs(sample))[0]["job_id"], sample)


def test_successor_runs_no_finished_task_again(site):
    """A second run of the first task would fail."""
    sample, gate_path = site.create_gated_sample()
    (marker_path := gate_path.with_suffix(".marker")).write_text("y")
    commands = {0: f"check {marker_path}", 199_999: f"wait {gate_path}"}
    sample = Sample(sample.output_path, 200_000, commands)
    job_id = site.submit_job(sample)
    wait_until(lambda: site.pool.read_json("inspect", job_id)["read_count"], 120)
    marker_path.write_text("n")
    host = site.pool.read_json("inspect", job_id)["controller_host"]
    command = ("pgrep", f"--parent={site.pool.get_daemon_pid(host)}", "--full", "run-job")
    os.kill(int(subprocess.check_output(command)), signal.SIGKILL)
    wait_until(lambda: site.run_command("logs", job_id).stdout.count("controller of epoch") == 2)
    gate_path.unlink()
    site.assert_job_succeeds(job_id, sample)


@pytest.mark.parametrize("has_merged_file", [False, True], ids=["sorted_runs", "merged_file"])
def test_full_disk_of_the_only_clone_only_delays_a_job(create_pool, has_merged_file):
    pool = create_pool(4, settings={"min_free_disk_mib": 16}, disk_mib=128)
    with open_job_site(pool) as site:
        sample, gate_path = site.create_gated_sample(".sam" if has_merged_file else ".bam")
        options = ["--clone-hosts=host[1-3]"]
        if has_merged_file:
            command = site.format_classifier_command("positions")
            site.run_command("serve", "classifier", "--detach", "--", *command)
            options += ["--parent=classifier", f"--file-prefix={sample.output_path}."]
        job_id = site.submit_job(sample, *options)
        (clone,) = pool.read_json("inspect", site.wait_until_running(sample)["fork_id"])["members"]
        pool.inject_fault(clone["host"], "fill-disk")
        gate_path.unlink()
        site.assert_job_succeeds(job_id, sample)
