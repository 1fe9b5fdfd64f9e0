"""What a detached job waits for, and what ends the wait."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys

import pytest
from jobs.job_site import HOST_SETTINGS, list_temporary_files, open_job_site
from local_pool import wait_until
from storage.s3_server import MINIO_PORT, format_s3_variables, run_s3_server
from storage.storage_network import SERVER_NODE, StorageNetwork

RETRY_TIMEOUT_SECONDS = 2
# Loads its index from the FIFO of its first argument, and then copies its input.
LOADING_SCRIPT = "import sys; open(sys.argv[1]).read(); print(open(sys.argv[2]).read(), end='')"


@pytest.fixture(scope="module")
def site(create_module_pool):
    settings = HOST_SETTINGS | {"job_retry_timeout_seconds": RETRY_TIMEOUT_SECONDS}
    with open_job_site(create_module_pool(4, settings=settings)) as job_site:
        yield job_site


@pytest.fixture
def own_site(create_pool):
    with open_job_site(create_pool(4, settings=HOST_SETTINGS)) as job_site:
        yield job_site


def select_spare_host(site):
    """Returns a host whose drain moves no replica."""
    return max({"host1", "host2", "host3"} - set(site.list_image_hosts()))


@contextlib.contextmanager
def drain_spare_host(site):
    host = select_spare_host(site)
    site.run_command("drain", host, "--no-wait")
    try:
        yield host
    finally:
        site.run_command("drain", host, "--cancel")


def get_wait_reason(site, job_id):
    return site.pool.read_json("inspect", job_id)["wait_reason"]


def read_failure(site, job_id):
    result = site.run_command("wait", job_id, check=False)
    assert result.returncode == 1
    return result.stderr


def start_loading_submission(site, sample, *options):
    """Returns the process, and the open FIFO whose end lets the program reach its fork point."""
    index_path = sample.input_path.with_name("index")
    os.mkfifo(index_path)
    command = ("--", sys.executable, "-c", LOADING_SCRIPT, index_path, "{}")
    sample.output_path = sample.output_path.with_suffix(".copy")
    arguments = site.format_map_arguments(sample, "--detach", *options, *command)
    return site.pool.start_command(*arguments), index_path.open("w")


@pytest.mark.parametrize("change", ["input", "directory"])
def test_job_whose_input_is_deleted_fails_and_names_it(site, change):
    sample = site.create_sample()
    directory = sample.input_path.with_name("inputs")
    directory.mkdir()
    sample.input_path = sample.input_path.rename(directory / "reads.fq")
    with drain_spare_host(site) as host:
        job_id = site.submit_job(sample, f"--clone-hosts={host}")
        sample.input_path.unlink() if change == "input" else shutil.rmtree(directory)
    failure = read_failure(site, job_id)
    assert str(directory) in failure and "No such file" in failure
    assert (f"job_retry_timeout_seconds={RETRY_TIMEOUT_SECONDS}" in failure) == (change != "input")
    assert not list_temporary_files(sample)


def test_queue_timeout_expires_without_a_usable_host(site):
    with drain_spare_host(site) as host:
        options = (f"--clone-hosts={host}", "--queue-timeout-seconds=1")
        failure = read_failure(site, site.submit_job(site.create_sample(), *options))
    assert "queue timeout of 1 s" in failure and f"--clone-hosts {host} is down" in failure


def test_jobs_for_the_drained_hosts_of_their_parent_block_no_other(site):
    with drain_spare_host(site) as host:
        program = ("--", site.aligner_path, "{}")
        site.run_command("serve", "classifier", "--detach", f"--clone-hosts={host}", *program)
        job_ids = [site.submit_job(site.create_sample(), "--parent=classifier") for _ in range(8)]
        sample = site.create_sample()
        site.assert_job_succeeds(site.submit_job(sample), sample)
        assert all(host in get_wait_reason(site, job_id) for job_id in job_ids)
    for job_id in job_ids:
        site.run_command("wait", job_id)


def test_drain_of_all_clone_hosts_ends_a_controller_whose_fork_is_queued(site):
    def count_queued_forks():
        return [row["state"] for row in site.pool.read_json("forks")].count("queued")

    host = select_spare_host(site)
    options = ("--cores=1", f"--clone-hosts={host}")
    running_sample, gate_path = site.create_gated_sample()
    running_process = site.start_map("host0", running_sample, *options)
    site.wait_until_running(running_sample)
    queued_process = site.start_map("host0", site.create_sample(), *options)
    wait_until(lambda: count_queued_forks() == 1)
    sample = site.create_sample()
    job_id = site.submit_job(sample, *options)
    wait_until(lambda: count_queued_forks() == 2)
    with drain_spare_host(site):
        gate_path.unlink()
        assert running_process.wait(120) == 0
        site.run_command("drain", host, timeout_seconds=60)
        assert "is draining" in get_wait_reason(site, job_id)
    site.assert_job_succeeds(job_id, sample)
    assert queued_process.wait(120) == 0


def test_job_is_refused_if_the_pool_lacks_the_hosts_of_its_parent(site):
    site.run_command("serve", "typo", "--detach", "--clone-hosts=hots1", "--", "cat", "{}")
    arguments = ("--detach", "--parent=typo", "--clones=1", *site.create_sample().format_options())
    result = site.run_command("map", *arguments, check=False)
    assert result.returncode == 1 and "hots1" in result.stderr


def test_queue_timeout_starts_after_the_index_load(site):
    timeout_seconds = 6
    sample = site.create_sample()
    with drain_spare_host(site) as host:
        options = (f"--clone-hosts={host}", f"--queue-timeout-seconds={timeout_seconds}")
        process, index_file = start_loading_submission(site, sample, *options)
        with index_file:  # Another job with this timeout measures it.
            read_failure(site, site.submit_job(site.create_sample(), *options))
        job_id = process.communicate(timeout=120)[0].strip()
        short_options = (options[0], "--queue-timeout-seconds=0.01")
        read_failure(site, site.submit_job(site.create_sample(), *short_options))
    site.run_command("wait", job_id)


def test_queue_timeout_does_not_apply_to_a_successor(site):
    host = select_spare_host(site)
    options = ("--cores=1", f"--clone-hosts={host}")
    sample, gate_path = site.create_gated_sample()
    job_id = site.submit_job(sample, *options, "--queue-timeout-seconds=2")
    site.wait_until_running(sample)
    other_sample, other_gate_path = site.create_gated_sample()
    other_process = site.start_map("host0", other_sample, *options)
    wait_until(lambda: any(row["state"] == "queued" for row in site.pool.read_json("forks")))
    pattern = (f"--parent={site.pool.get_daemon_pid(host)}", "--full", "run-job")
    pid = site.run_command("local", "exec", host, "--", "pgrep", "--oldest", *pattern).stdout
    site.run_command("local", "exec", host, "--", "kill", f"-{signal.SIGKILL:d}", pid.strip())
    site.wait_until_running(other_sample)
    wait_until(lambda: "waiting for room" in get_wait_reason(site, job_id))
    read_failure(site, site.submit_job(site.create_sample(), *options, "--queue-timeout-seconds=3"))
    gate_path.unlink()
    other_gate_path.unlink()
    site.assert_job_succeeds(job_id, sample)
    assert other_process.wait(120) == 0


def test_idle_clones_give_way_to_a_detached_job(site):
    options = ("--cores=1", "--clone-hosts=host[1-3]")
    streams = ("--allow-split-dependence", "--input=-", "--output=/dev/null")
    process = site.pool.start_command("map", "--clones=3", *options, *streams, "--", "cat", "{}")
    print(f">r\n{'ACGT' * 8}\n" * 200_000, end="", file=process.stdin, flush=True)
    wait_until(lambda: sum(row["clone_count"] for row in site.pool.read_json("hosts")) == 3)
    sample = site.create_sample()
    site.assert_job_succeeds(site.submit_job(sample, *options), sample)
    process.communicate(timeout=120)
    assert process.returncode == 0


def test_job_runs_on_the_only_host_with_a_replica(own_site):
    lost_host, clone_host = own_site.list_image_hosts()
    own_site.pool.inject_fault(lost_host, "kill")
    sample = own_site.create_sample()
    options = (f"--host={select_spare_host(own_site)}", f"--clone-hosts={clone_host}")
    own_site.assert_job_succeeds(own_site.submit_job(sample, *options), sample)


def test_job_starts_again_if_only_its_launching_host_can_still_run_a_clone(own_site):
    pool = own_site.pool
    clone_hosts = ",".join(own_site.list_image_hosts())

    def start_job_with_remote_clone():  # The job's ID decides which host gets the controller.
        sample, gate_path = own_site.create_gated_sample()
        job_id = own_site.submit_job(sample, f"--clone-hosts={clone_hosts}")
        job = own_site.wait_until_running(sample)
        clone_host = pool.read_json("inspect", job["fork_id"])["members"][-1]["host"]
        if clone_host != job["controller_host"]:
            return job_id, sample, gate_path, clone_host
        gate_path.unlink()
        own_site.run_command("wait", job_id)

    job_id, sample, gate_path, clone_host = wait_until(start_job_with_remote_clone, 240)
    pool.inject_fault(clone_host, "kill")
    gate_path.unlink()
    own_site.run_command("wait", job_id, "--timeout=90")
    assert sample.has_correct_output()


def test_submission_waits_for_a_quorum_after_the_index_load(own_site):
    sample = own_site.create_sample()
    process, index_file = start_loading_submission(own_site, sample)
    with index_file:
        own_site.pool.inject_fault("store0,store1", "pause")
    assert "waiting, because" in process.stderr.readline()
    own_site.pool.inject_fault("store0,store1", "resume")
    job_id, error = process.communicate(timeout=120)
    assert process.returncode == 0, error
    own_site.run_command("wait", job_id.strip())
    assert sample.output_path.read_text() == sample.input_path.read_text()


def test_submission_waits_for_hosts_that_register_again(own_site):
    sample, pool = own_site.create_sample(), own_site.pool
    process, index_file = start_loading_submission(own_site, sample)
    with index_file:
        pool.inject_fault("host1,host2,host3", "pause")
        wait_until(lambda: sum(host["state"] == "ready" for host in pool.read_json("hosts")) == 1)
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(timeout=2)
    pool.inject_fault("host1,host2,host3", "resume")
    job_id, error = process.communicate(timeout=120)
    assert process.returncode == 0, error
    own_site.run_command("wait", job_id.strip())
    assert sample.output_path.read_text() == sample.input_path.read_text()


def require_allocation(pool, host):
    with (pool.directory / host / "flockforkd.toml").open("a") as settings:
        settings.write("\n[slurm]\nrequire_allocation = true\n")
    pool.environment["SLURM_CONF"] = "/nonexistent"
    pool.inject_fault(host, "restart")


def test_job_of_a_lost_submitter_ends_if_all_other_hosts_require_an_allocation(own_site):
    sample, _ = own_site.create_gated_sample()
    own_site.start_map("host1", sample)
    job_id = own_site.wait_until_running(sample)["job_id"]
    own_site.pool.inject_fault("host1", "kill")
    for host in ("host0", "host2", "host3"):
        require_allocation(own_site.pool, host)
    result = own_site.run_command("wait", job_id, "--timeout=60", check=False)
    assert result.returncode in (1, 3) and "host1 was lost" in result.stderr


def test_job_fails_if_its_hosts_require_an_allocation(own_site):
    require_allocation(own_site.pool, "host3")
    job_id = own_site.submit_job(own_site.create_sample(), "--clone-hosts=host3")
    assert "require_allocation" in read_failure(own_site, job_id)


def test_accepted_jobs_succeed_when_their_records_fill_etcd(create_pool, monkeypatch):
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(3 << 20))
    with open_job_site(create_pool(4)) as site:
        sample = site.create_sample()
        lanes = ",".join([str(sample.input_path)] * 200)  # They enlarge each record.
        job_ids: list[str] = []
        with drain_spare_host(site) as host:
            options = ("--detach", "--parent=aligner", "--clones=1", f"--clone-hosts={host}")
            while True:
                paths = (f"--input={lanes}", f"--output={sample.output_path}.{len(job_ids)}")
                result = site.run_command("map", *options, *paths, check=False)
                if result.returncode != 0:
                    break
                job_ids.append(result.stdout.strip())
        assert job_ids and "quota" in result.stderr
        for job_id in job_ids:
            site.run_command("wait", job_id)


def submit_job_to_stopped_server(site, server, sample):
    """The server refuses all connections from after the submission."""
    sample.output_path = f"{server.create_bucket()}/output.sam"
    environment = site.pool.environment | format_s3_variables(server.endpoint_url)
    with drain_spare_host(site) as host:
        job_id = site.submit_job(sample, f"--clone-hosts={host}", env=environment)
        rule = f"tcp dport {MINIO_PORT} reject with tcp reset"
        site.pool.add_input_rules(SERVER_NODE, rule)
    return job_id


def test_outage_of_s3_only_delays_a_job(own_site):
    sample = own_site.create_sample()
    output_path = sample.output_path
    with run_s3_server(StorageNetwork(own_site.pool)) as server:
        job_id = submit_job_to_stopped_server(own_site, server, sample)
        wait_until(lambda: "epoch 5" in own_site.run_command("logs", job_id).stdout, 120)
        assert "connect" in get_wait_reason(own_site, job_id)
        own_site.pool.delete_input_rules(SERVER_NODE)
        own_site.run_command("wait", job_id)
        output_path.write_bytes(server.read_object(sample.output_path))
    sample.output_path = output_path
    assert sample.has_correct_output()


def test_job_whose_server_never_returns_fails_and_names_it(site):
    with run_s3_server(StorageNetwork(site.pool)) as server:
        job_id = submit_job_to_stopped_server(site, server, site.create_sample())
        try:
            failure = read_failure(site, job_id)
        finally:
            site.pool.delete_input_rules(SERVER_NODE)
    assert "connect" in failure and server.network.address in failure
    assert "job_retry_timeout_seconds" in failure


def test_piped_job_gives_its_host_to_a_later_writer(create_pool, tmp_path):
    pool = create_pool(2, settings={"max_clone_count": 1})
    text = "".join(f">read{index}\n{'ACGT' * 250}\n" for index in range(2000))
    (tmp_path / "reads").write_text(text)
    read_fd, write_fd = os.pipe()

    def start_copy(*names, **streams):
        options = ("--clones=1", "--fork-timeout-ms=60000", *names, "--", "sed", "-n", "p", "{}")
        return pool.start_command("map", *options, cwd=tmp_path, **streams)

    with open(read_fd) as read_end, open(write_fd, "w") as write_end:
        reader = start_copy("--input=-", "--output=copy", stdin=read_end)
        write_end.write(text)
        write_end.flush()
        wait_until(lambda: [row["state"] for row in pool.read_json("jobs")] == ["running"])
        writer = start_copy("--input=reads", "--output=-", stdout=write_end)
    assert (writer.wait(90), reader.wait(90)) == (0, 0)
    assert (tmp_path / "copy").read_text() == 2 * text
