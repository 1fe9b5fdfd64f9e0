"""Forks whose clones are limited to a list of hosts."""

from local_pool import wait_until


def test_fork_below_a_task_process_stays_within_the_clone_hosts(shared_pool):
    shared_pool.run_guest("fork_below_process")


def test_job_waits_while_all_its_clone_hosts_are_down(create_pool, tmp_path):
    pool = create_pool(3)
    reads = "@read\nACGT\n+\nIIII\n"
    (tmp_path / "reads.fq").write_text(reads)
    pool.inject_fault("host1", "kill")
    wait_until(lambda: pool.read_json("hosts")[1]["state"] != "ready")
    options = ["--clones=1", "--clone-hosts=host1", "--input=reads.fq", "--output=-"]
    job = pool.start_command("map", *options, "--", "cat", "{}", cwd=tmp_path)

    def is_queued():
        return any(row["state"] == "queued" for row in pool.read_json("forks"))

    wait_until(lambda: is_queued() or job.poll() is not None)
    pool.inject_fault("host1", "restart")
    output, errors = job.communicate(timeout=120)
    assert (job.returncode, output) == (0, reads), errors
