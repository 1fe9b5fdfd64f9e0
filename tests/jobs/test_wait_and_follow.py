"""`flockfork wait` with several IDs, and `flockfork logs --follow`."""

import pytest
from jobs.job_site import open_job_site
from local_pool import wait_until
from scripted_fork import ScriptedFork


@pytest.fixture(scope="module")
def site(create_module_pool):
    with open_job_site(create_module_pool(4)) as job_site:
        yield job_site


def list_named_ids(standard_error, ids):
    return [entry for entry in ids if f"flockfork: {entry}: " in standard_error]


def test_wait_names_each_failure_and_exits_with_the_worst_status(site):
    gated_sample, gate_path = site.create_gated_sample()
    samples = [gated_sample, site.create_sample(command="fail"), site.create_sample()]
    gated_id, failed_id, succeeded_id = job_ids = [site.submit_job(sample) for sample in samples]
    result = site.run_command("wait", failed_id, succeeded_id, check=False)
    assert (result.returncode, list_named_ids(result.stderr, job_ids)) == (1, [failed_id])

    result = site.run_command("wait", *job_ids, "--timeout=0.2", check=False)
    assert (result.returncode, list_named_ids(result.stderr, job_ids)) == (124, job_ids[:2])

    # A mistyped ID is named while the jobs before it still run.
    waiter = site.pool.start_command("wait", gated_id, "mistyped", succeeded_id)
    assert waiter.stderr.readline().startswith("flockfork: mistyped: ")
    assert waiter.poll() is None
    gate_path.unlink()
    assert waiter.wait(timeout=120) == 2
    assert gated_sample.has_correct_output() and waiter.stderr.read() == ""
    assert site.run_command("wait", gated_id, succeeded_id).stderr == ""


def test_follow_prints_each_line_once_through_a_restart(site):
    fork = ScriptedFork(site.pool, 2, max_attempts=2)
    follower = site.pool.start_command("logs", "--follow", fork.fork_id)
    single_follower = site.pool.start_command("logs", "--follow", fork.fork_id, 1)

    def assert_line_appears(clone_id, line, expected_title=None):
        assert fork.call_clone(clone_id, f"log 0 {line}") == (0, "")
        if expected_title is not None:
            assert follower.stdout.readline() == f"==> {expected_title} <==\n"
        assert follower.stdout.readline() == f"{line}\n"

    assert_line_appears(1, "first", "clone 1, attempt 1")
    assert_line_appears(1, "second")
    assert_line_appears(2, "third", "clone 2, attempt 1")
    assert_line_appears(1, "fourth", "clone 1, attempt 1")
    fork.post_command(2, "crash")
    fork.wait_for_attempt(2, 2)
    assert_line_appears(2, "fifth", "clone 2, attempt 2")
    assert follower.poll() is None
    for clone_id in (1, 2):
        fork.post_command(clone_id, "exit 0")
    assert follower.wait(timeout=120) == single_follower.wait(timeout=120) == 0
    assert follower.stdout.read() == ""
    assert single_follower.stdout.read() == "first\nsecond\nfourth\n"


def test_follow_prints_the_last_lines_of_an_attempt_whose_host_returns(create_pool):
    pool = create_pool(3)
    fork = ScriptedFork(pool, 1, max_attempts=2)
    host = fork.get_member(1)["host"]
    assert fork.call_clone(1, "log 0 first") == (0, "")
    pool.inject_fault(host, "kill-daemon")
    fork.wait_for_attempt(1, 2)
    assert fork.call_clone(1, "log 0 second") == (0, "")
    follower = pool.start_command("logs", "--follow", fork.fork_id)
    assert follower.stdout.readline() == "==> clone 1, attempt 2 <==\n"
    assert follower.stdout.readline() == "second\n"
    pool.inject_fault(host, "restart")
    wait_until(lambda: "first" in pool.run_command("logs", fork.fork_id).stdout)
    fork.post_command(1, "exit 0")
    assert follower.communicate(timeout=120) == ("==> clone 1, attempt 1 <==\nfirst\n", "")


def test_follow_ends_with_the_last_lines_of_the_job(site):
    sample, gate_path = site.create_gated_sample()
    job_id = site.submit_job(sample)
    follower = site.pool.start_command("logs", "-f", job_id)
    site.wait_until_running(sample)
    assert follower.poll() is None
    gate_path.unlink()
    output, _ = follower.communicate(timeout=120)
    assert follower.returncode == 0 and sample.has_correct_output()
    assert f"==> job {job_id} <==\n" in output
    assert output == site.run_command("logs", job_id).stdout
