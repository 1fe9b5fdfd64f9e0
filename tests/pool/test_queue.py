"""The pool's queue, on hosts that run one clone each. Clones run on host2 and host3."""

import errno
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_pool import wait_until
from test_resident_parents import EXPECTED_OUTPUT, Client

ELASTIC = 8
UNTIL_KILLED, ONLY_FIRST_UNTIL_KILLED = -1, -2


@pytest.fixture(scope="module")
def module_pool(create_module_pool):
    pool = create_module_pool(4, settings={"max_clone_count": 1})
    pool.environment["FLOCKFORK_CLONE_HOSTS"] = "host2,host3"
    return pool


@pytest.fixture
def pool(module_pool):
    yield module_pool
    for state in ("queued", "running"):
        for fork_id in list_forks(module_pool, state):
            module_pool.run_command("kill", fork_id)
    wait_until(lambda: not read_queue_keys(module_pool, "entries/"))


def list_forks(pool, state):
    return [fork["fork_id"] for fork in pool.read_json("forks") if fork["state"] == state]


def read_queue_keys(pool, prefix):
    key = "/flockfork/fork-queue/" + prefix
    return pool.run_etcdctl("store0", "get", "--prefix", "--keys-only", key).split()


class Job:
    """A parent whose fork has reached `state`."""

    def __init__(
        self, pool, state, clone_count, min_clone_count=0, flags=0, queue_timeout_ms=0,
        duration_ms=UNTIL_KILLED, host="host0",
    ):
        self.pool = pool
        known_ids = {fork["fork_id"] for fork in pool.read_json("forks")}
        self.parent = pool.start_guest(
            "queued_fork", clone_count, min_clone_count, flags, queue_timeout_ms, duration_ms,
            host=host,
        )
        (self.fork_id,) = wait_until(lambda: set(list_forks(pool, state)) - known_ids)

    def inspect_fork(self):
        return self.pool.read_json("inspect", self.fork_id)

    def wait_for_state(self, state):
        wait_until(lambda: self.inspect_fork()["state"] == state)

    def kill_fork(self):
        self.pool.run_command("kill", self.fork_id)

    def read_last_line(self):
        return self.parent.communicate(timeout=60)[0].splitlines()[-1]


def test_forks_start_in_order_and_a_killed_one_leaves_the_queue(pool):
    occupant = Job(pool, "running", 2)
    killed, first, second = (Job(pool, "queued", 2, host=f"host{index % 2}") for index in range(3))
    expected_reason = "waiting for room on 2 hosts of its clone hosts, with 2 other forks"
    wait_until(lambda: first.inspect_fork()["wait_reason"].startswith(expected_reason))
    killed.kill_fork()
    assert killed.read_last_line().startswith(f"{-errno.ECANCELED} ")
    occupant.kill_fork()
    first.wait_for_state("running")
    assert first.inspect_fork()["admitted_at"] >= second.inspect_fork()["created_at"]
    assert list_forks(pool, "queued") == [second.fork_id]
    first.kill_fork()
    second.wait_for_state("running")


def test_small_forks_bypass_a_wide_one_only_by_its_width(pool):
    # The exit of one clone frees its host while the fork continues.
    occupant = Job(pool, "running", 2, duration_ms=ONLY_FIRST_UNTIL_KILLED)
    wide = Job(pool, "queued", 2)
    for _ in range(2):
        Job(pool, "succeeded", 1, duration_ms=0)
    small = Job(pool, "queued", 1, duration_ms=0)
    occupant.kill_fork()
    wide.wait_for_state("running")
    assert list_forks(pool, "queued") == [small.fork_id]


def test_elastic_call_returns_while_queued_and_starts_on_the_free_hosts(pool):
    occupants = [Job(pool, "running", 1) for _ in range(2)]
    job = Job(pool, "queued", 2, min_clone_count=1, flags=ELASTIC, duration_ms=0)
    assert job.parent.stdout.readline().strip() == job.fork_id
    occupants[0].kill_fork()
    assert job.read_last_line() == "1 "


def test_elastic_fork_ends_with_its_timeout_or_its_parent(pool):
    Job(pool, "running", 2)
    result = pool.run_guest("queued_fork", 1, 1, ELASTIC, 300, 0, check=False)
    assert "the queue timeout of 0.3 s expired" in result.stdout
    result = pool.run_guest("queued_fork", 3, 3, ELASTIC, 0, 0, check=False)
    assert result.stdout.startswith(f"{-errno.EAGAIN} ")
    for flags in (0, ELASTIC):
        job = Job(pool, "queued", 1, flags=flags)
        job.parent.terminate()
        job.wait_for_state("failed")


def test_join_reports_the_abort_of_a_queued_fork_after_a_restart_of_the_daemon(pool):
    Job(pool, "running", 2)
    job = Job(pool, "queued", 1, flags=ELASTIC, host="host1")
    assert job.parent.stdout.readline().strip() == job.fork_id
    pool.inject_fault("host1", "kill-daemon")
    pool.inject_fault("host1", "restart")
    assert job.parent.stdout.readline().startswith(f"{-errno.ECANCELED} the fork was aborted")


@pytest.mark.parametrize("is_command_lost", [True, False])
def test_resident_parent_queues_several_jobs_and_drops_that_of_a_lost_host(
    pool, tmp_path, is_command_lost
):
    occupant = Job(pool, "running", 2)
    client = Client(pool, tmp_path)
    parent = client.start_ready_parent()
    jobs = [client.start_job("--host", "host1")]
    (lost_fork_id,) = wait_until(lambda: list_forks(pool, "queued"))
    jobs += [client.start_job("--host", "host0") for _ in range(2)]
    wait_until(lambda: len(list_forks(pool, "queued")) == 3)
    pool.inject_fault("host1", "kill")
    if is_command_lost:  # It runs outside the host's namespaces, and otherwise forks again.
        jobs.pop(0).kill()
    pool.inject_fault("host1", "restart")
    wait_until(lambda: lost_fork_id not in list_forks(pool, "queued"))
    wait_until(lambda: len(list_forks(pool, "queued")) == len(jobs))
    parent.terminate()
    occupant.kill_fork()
    with ThreadPoolExecutor() as executor:
        for output, errors in executor.map(lambda job: job.communicate(timeout=60), jobs):
            assert output == EXPECTED_OUTPUT, errors


def test_queued_job_forks_again_after_a_restart_of_its_parents_daemon(pool, tmp_path):
    occupant = Job(pool, "running", 2, host="host1")
    client = Client(pool, tmp_path)
    parent = client.start_ready_parent()
    job = client.start_job("--host", "host1")
    wait_until(lambda: "queued, waiting for room" in job.stderr.readline())
    pool.inject_fault("host0", "kill-daemon")
    pool.inject_fault("host0", "restart")
    occupant.kill_fork()
    output, errors = job.communicate(timeout=90)
    parent.terminate()
    assert output == EXPECTED_OUTPUT, errors


def test_placement_stops_counting_a_clone_that_has_exited(pool):
    job = Job(pool, "running", 2, duration_ms=ONLY_FIRST_UNTIL_KILLED)
    running_host, freed_host = (member["host"] for member in job.inspect_fork()["members"])
    arguments = ("get", f"/flockfork/active-forks/{job.fork_id}", "--write-out=fields")
    wait_until(lambda: freed_host not in pool.run_etcdctl("store0", *arguments))
    assert running_host in pool.run_etcdctl("store0", *arguments)


def test_queued_fork_survives_the_expiry_of_all_leases(pool):
    occupant = Job(pool, "running", 2)
    job = Job(pool, "queued", 1, flags=ELASTIC, duration_ms=0)
    wait_until(lambda: read_queue_keys(pool, "evaluator"))
    lease_ids = pool.run_etcdctl("store0", "lease", "list").splitlines()[1:]
    for lease_id in lease_ids:
        pool.run_etcdctl("store0", "lease", "revoke", lease_id, check=False)
    occupant.kill_fork()
    assert job.read_last_line() == "1 "
    wait_until(lambda: all(host["state"] == "ready" for host in pool.read_json("hosts")))


def test_restart_precedes_a_queued_fork(pool):
    failing_job, occupant = (Job(pool, "running", 1) for _ in range(2))
    waiting = Job(pool, "queued", 1)
    lost_host = failing_job.inspect_fork()["members"][0]["host"]
    pool.inject_fault(lost_host, "kill")
    try:
        wait_until(lambda: failing_job.inspect_fork()["members"][0]["earlier_attempts"])
        occupant.kill_fork()
        wait_until(lambda: failing_job.inspect_fork()["members"][0]["host"])
        assert list_forks(pool, "queued") == [waiting.fork_id]
    finally:
        pool.inject_fault(lost_host, "restart")
    waiting.wait_for_state("running")


@pytest.mark.parametrize(("fault", "repair"), [("pause", "resume"), ("kill", "restart")])
def test_loss_of_the_evaluating_submitter_blocks_no_other_fork(pool, fault, repair):
    wait_until(lambda: not read_queue_keys(pool, ""))
    occupant = Job(pool, "running", 2)
    first = Job(pool, "queued", 2, host="host1")
    wait_until(lambda: read_queue_keys(pool, "evaluator"))
    second = Job(pool, "queued", 2, host="host0")
    pool.inject_fault("host1", fault)
    try:
        occupant.kill_fork()
        second.wait_for_state("running")
        assert list_forks(pool, "queued") == []
    finally:
        pool.inject_fault("host1", repair)
    second.kill_fork()
    first.wait_for_state("running" if fault == "pause" else "failed")


def test_new_fork_does_not_take_the_host_that_a_restart_waits_for(pool):
    failing_job = Job(pool, "running", 1, host="host1")
    occupant = Job(pool, "running", 1)
    lost_host = failing_job.inspect_fork()["members"][0]["host"]
    pool.inject_fault(lost_host, "kill")
    try:
        # Without an entry, a new fork asks the hosts directly.
        wait_until(lambda: read_queue_keys(pool, "entries/"))
        occupant.kill_fork()
        waiting = Job(pool, "queued", 1)
        wait_until(lambda: failing_job.inspect_fork()["members"][0]["host"])
    finally:
        pool.inject_fault(lost_host, "restart")
    waiting.wait_for_state("running")


def test_unread_image_fails_only_if_it_also_exceeds_the_hosts_that_are_down(create_pool, tmp_path):
    pool = create_pool(3, settings={"memory_limit_mib": 2000})
    config_path = pool.directory / "host1/flockforkd.toml"
    config_path.write_text(config_path.read_text().replace("mib = 2000", "mib = 160"))
    pool.inject_fault("host1", "restart")
    pool.inject_fault("host2", "kill")
    wait_until(lambda: pool.read_json("hosts")[2]["state"] == "down")
    (tmp_path / "index").write_bytes(b"x" * (200 << 20))
    program = (
        "import flockfork, mmap, sys\n"
        "with open('index') as file:\n"
        "    index = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)\n"
        "flockfork.map(abs, [1], clone_count=1, queue_timeout=int(sys.argv[1]))\n"
    )
    command = ("run", "--", sys.executable, "-c", program)
    assert "timeout of 1 s" in pool.run_command(*command, 1, cwd=tmp_path, check=False).stderr
    pool.run_command("forget", "host2")
    result = pool.run_command(*command, 60, cwd=tmp_path, check=False)
    assert "hosts can hold the image" in result.stderr


def test_long_host_list_takes_little_space_in_etcd(pool, monkeypatch):
    occupant = Job(pool, "running", 2)
    clone_hosts = "host2,compute[00001-16000].cluster.example.org"
    monkeypatch.setitem(pool.environment, "FLOCKFORK_CLONE_HOSTS", "")
    monkeypatch.setitem(pool.environment, "SLURM_JOB_NODELIST", clone_hosts)
    job = Job(pool, "queued", 1)
    wait_until(lambda: read_queue_keys(pool, "entries/"))
    for prefix in (f"/flockfork/forks/{job.fork_id}", "/flockfork/fork-queue/"):
        assert len(pool.run_etcdctl("store0", "get", "--prefix", prefix, "-w", "json")) < 20_000
    occupant.kill_fork()
    job.wait_for_state("running")
    assert job.inspect_fork()["members"][0]["host"] == "host2"


def test_queue_timeout_ends_the_wait_for_a_host_that_does_not_answer(create_pool):
    pool = create_pool(2)
    pool.add_input_rules("host1", "tcp dport 7420 drop")
    parent = pool.start_guest("queued_fork", 1, 1, ELASTIC, 500, 0)
    fork_id = parent.stdout.readline().strip()
    # After the queue timeout, and before that of the connection attempt.
    time.sleep(2.5)
    pool.delete_input_rules("host1")
    parent.wait(timeout=60)
    wait_until(lambda: pool.read_json("inspect", fork_id)["phase"] == "aborted")
    assert "the queue timeout of 0.5 s expired" in pool.read_daemon_log("host0")


def test_exited_clones_leave_their_hosts_to_their_nested_forks(pool):
    pool.run_guest("standalone_queue", "nested")


def test_started_fork_reports_no_queue_timeout_without_etcd(create_pool):
    pool = create_pool(2, settings={"max_clone_count": 1})
    guest = pool.start_guest("standalone_queue", "started")
    assert guest.stdout.readline() == "started\n"
    pool.inject_fault("store0,store1", "kill")
    error_text = guest.communicate("\n", timeout=120)[1]
    assert guest.returncode == 0, error_text


def test_failed_fork_keeps_no_long_host_list_in_etcd(pool):
    script = "import flockfork; flockfork.fork(1, timeout=60, clone_hosts='n' + '[a,b,c,d]' * 6)"
    result = pool.run_command("run", "--", sys.executable, "-c", script, check=False)
    assert "usable hosts" in result.stderr
    records = pool.run_etcdctl("store0", "get", "--prefix", "/flockfork/forks/", errors="replace")
    assert "usable hosts" in records and "nabcdab" not in records


def test_second_fork_of_a_task_queue_gives_up_an_idle_clone(pool):
    pool.run_guest("standalone_queue", "dismissal")
