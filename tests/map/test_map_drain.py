"""`flockfork drain` of hosts that run clones of `flockfork map`."""

import json

import pytest
from jobs.job_site import HOST_SETTINGS, open_job_site
from local_pool import wait_until
from map_jobs import CLONE_COUNT, list_job_files
from test_map_sort import (
    assert_equals_samtools,
    create_job,
    sort_with_fault_in_merge,
    wait_for_exit,
)


def read_successors(pool, host):
    key = f"/flockfork/successors/{host}"
    return pool.run_etcdctl("store0", "get", "--print-value-only", key).replace(",", " ").split()


def drain_and_disconnect(pool, host):
    assert pool.run_command("drain", host).stdout == f"{host} is drained\n"
    pool.inject_fault(host, "isolate")


def test_runs_of_drained_hosts_are_not_recomputed(create_pool, tmp_path):
    pool = create_pool(CLONE_COUNT + 2)
    job = create_job(tmp_path, padding_bytes=2048)
    drained_hosts = []

    def drain_host_and_its_successor():
        host = next(path.parts[-5] for path in list_job_files(pool) if "host0" not in path.parts)
        pool.run_command("drain", "host0", "--no-wait")  # It has the job, so it must not be next.
        for _ in range(2):
            drain_and_disconnect(pool, host)
            drained_hosts.append(host)
            successors = read_successors(pool, host)
            assert len(successors) == CLONE_COUNT + 1 - len(drained_hosts)
            paths = list_job_files(pool)
            names = {path.name for path in paths if host in path.parts}
            holders = {path.parts[-5] for path in paths if path.name in names}
            host = min(holders & {*successors})

    wait_for_exit(sort_with_fault_in_merge(pool, job, drain_host_and_its_successor))
    report = job.read_report()
    assert drained_hosts[0] in {row["host"] for row in report["slices"]}
    assert report["sort"]["recomputed_task_count"] == 0
    assert_equals_samtools(job, ["*"])
    wait_until(lambda: all({*path.parts} & {*drained_hosts} for path in list_job_files(pool)))


def test_drained_host_serves_its_runs_after_the_loss_of_its_successor(create_pool, tmp_path):
    pool = create_pool(4)
    job = create_job(tmp_path, padding_bytes=2048)
    job.clone_count = 1

    def drain_host_and_kill_its_successor():
        for host in ("host0", "host2"):
            pool.run_command("drain", host, "--no-wait")
        pool.run_command("drain", "host1", "--no-wait")
        wait_until(lambda: read_successors(pool, "host1") == ["host3"])
        pool.inject_fault("host3", "kill")
        pool.run_command("drain", "host1", "--cancel")
        assert read_successors(pool, "host1") == []

    fault = drain_host_and_kill_its_successor
    wait_for_exit(sort_with_fault_in_merge(pool, job, fault, "--clone-hosts=host1"))
    assert job.read_report()["sort"]["recomputed_task_count"] == 0
    assert_equals_samtools(job, ["*"])


def test_drain_moves_a_clone_only_if_another_host_can_run_it(create_pool):
    with open_job_site(create_pool(4, settings=HOST_SETTINGS)) as site:
        pool = site.pool
        sample, gate_path = site.create_gated_sample(".bam", gated_indexes=[19_999])
        options = ("--cores=1", "--clone-hosts=host2,host3", "--", site.aligner_path, "{}")
        process = site.start_map("host0", sample, *options)
        fork_id = site.wait_until_running(sample)["fork_id"]

        def get_clone_host():
            members = pool.read_json("inspect", fork_id)["members"]
            return next((member["host"] for member in members if member["host"]), None)

        first_host = wait_until(get_clone_host)
        wait_until(lambda: list_job_files(pool))
        drain_and_disconnect(pool, first_host)
        last_host = wait_until(get_clone_host)
        assert last_host != first_host
        drain = pool.start_command("drain", last_host)
        assert drain.stderr.readline().startswith("waiting for 1 clones")
        gate_path.unlink()
        wait_for_exit(process)
        assert drain.wait(timeout=120) == 0
        assert "suspends its clone" not in pool.read_daemon_log(last_host)
        assert sample.has_correct_output()
        assert json.loads(sample.report_path.read_text())["sort"]["recomputed_task_count"] == 0


@pytest.mark.parametrize("role", ["controller", "launch"])
def test_drain_moves_a_detached_job_without_repeating_its_finished_tasks(create_pool, role):
    with open_job_site(create_pool(5, settings=HOST_SETTINGS)) as site:
        pool = site.pool
        sample, gate_path, check_path = site.create_single_run_sample(".bam")
        # The parent's files come from host0, and another host launches its image.
        pool.run_command("drain", "host0", timeout_seconds=120)
        job_id = site.submit_job(sample, "--cores=1", "--host=host1")
        fork_id = site.wait_until_running(sample)["fork_id"]
        wait_until(lambda: pool.read_json("inspect", job_id)["read_count"], 120)
        check_path.unlink()
        if role == "controller":
            host = pool.read_json("inspect", job_id)["controller_host"]
        else:
            host = pool.read_json("inspect", fork_id)["parent_host"]
        assert pool.run_command("drain", host, timeout_seconds=120).stdout == f"{host} is drained\n"
        wait_until(lambda: pool.read_json("inspect", job_id)["fork_id"] not in (fork_id, "", None))
        pool.inject_fault(host, "isolate")
        gate_path.unlink()
        site.assert_job_succeeds(job_id, sample)
