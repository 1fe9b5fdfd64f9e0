"""The commands that list, follow and end forks, and those that operate hosts."""

import errno
import os
import re
import sys

from local_pool import wait_until
from scripted_fork import ScriptedFork

SCRAPE_SCRIPT = """
from http.client import HTTPConnection
connection = HTTPConnection("127.0.0.1", 9420)
connection.request("GET", "/metrics")
print(connection.getresponse().read().decode())
"""


def get_host(pool, name):
    return next(host for host in pool.read_json("hosts") if host["host"] == name)


def test_commands_follow_a_fork_from_start_to_removal(create_pool, tmp_path):
    pool = create_pool(3)
    fork = ScriptedFork(pool, 2)
    assert [host["clone_count"] for host in pool.read_json("hosts")] == [0, 1, 1]
    assert re.search(rf"{fork.fork_id} +host0 +running", pool.run_command("forks").stdout)
    assert re.search(rf"{fork.fork_id} .* 2 +0 +0 ", pool.run_command("top").stdout)
    assert pool.run_command("wait", fork.fork_id, "--timeout", 0.1, check=False).returncode == 124

    assert fork.call_clone(1, "commit 0 answer") == (0, "")
    pool.run_command("kill", fork.fork_id)
    waited = pool.run_command("wait", fork.fork_id, check=False)
    assert (waited.returncode, waited.stderr) == (1, "flockfork: clone 2 failed: killed\n")
    assert re.search(r"\n2 +1 +host\d +failed +[\d.]+ +\d+ +- +killed\n",
                     pool.run_command("inspect", fork.fork_id).stdout)
    wait_until(lambda: not any(host["clone_count"] for host in pool.read_json("hosts")))
    pool.run_command("results", fork.fork_id, "--output-directory", tmp_path)
    assert {path.name: path.read_text() for path in tmp_path.iterdir()} == {"1": "answer"}

    pool.run_command("remove", fork.fork_id)
    assert pool.read_json("forks") == []
    wait_until(lambda: not list(pool.directory.glob("host*/data/forks/*")))
    waited = pool.run_command("wait", fork.fork_id, check=False)
    assert waited.returncode == 2
    assert waited.stderr == f'flockfork: fork "{fork.fork_id}" does not exist or has been removed\n'


def test_logs_hold_both_streams_of_each_clone(shared_pool):
    fork_id = shared_pool.run_guest("stream_result", 2, 0).stdout.strip()
    shared_pool.run_command("wait", fork_id)
    logs = {number: f"output of clone {number}\nerror of clone {number}\n" for number in (1, 2)}
    assert shared_pool.run_command("logs", fork_id, 2).stdout == logs[2]
    assert shared_pool.run_command("logs", fork_id).stdout == "".join(
        f"==> clone {number}, attempt 1 <==\n{log}" for number, log in logs.items()
    )
    assert "clone 10" in shared_pool.run_command("logs", fork_id, "010", check=False).stderr
    refused = shared_pool.run_command("logs", fork_id, 3, check=False)
    assert refused.stderr == f"flockfork: fork {fork_id} has clones 1 to 2 and no clone 3\n"


def test_report_shows_each_attempt_and_refers_to_nothing_outside(shared_pool):
    fork = ScriptedFork(shared_pool, 1)
    fork.post_command(1, "exit 3")
    fork.wait_for_attempt(1, 2)
    assert fork.call_clone(1, "attempt") == (2, "")
    html = shared_pool.run_command("report", fork.fork_id).stdout
    assert re.search(r"clone 1, attempt 1 on host\d: failed .*status 3", html)
    assert re.search(r"class='delivery'.*clone 1, attempt 2", html)
    shared_pool.run_command("kill", fork.fork_id)
    assert "class='delivery'" in shared_pool.run_command("report", fork.fork_id).stdout
    assert not re.search(r"src=|href=|url\(|<script", html)


def test_metrics_count_forks_and_faults(create_pool):
    pool = create_pool(2, settings={"metrics_port": 9420})
    pool.run_command("wait", pool.run_guest("stream_result", 1, 1).stdout.strip())
    assert "\nflockfork_forks_committed_total 1\n" in pool.run_command("metrics").stdout
    clone_metrics = pool.run_command(
        "local", "exec", "host1", "--", sys.executable, "-c", SCRAPE_SCRIPT
    ).stdout
    assert "\nflockfork_stored_result_bytes_total 1048576\n" in clone_metrics
    assert re.search(r"fault_latency_seconds_count [1-9]", clone_metrics)


def test_draining_host_refuses_new_forks(create_pool):
    pool = create_pool(3)
    pool.run_command("drain", "host0")
    refused = ScriptedFork(pool, 1)
    assert refused.status == -errno.EAGAIN
    assert "host host0 is draining" in refused.text

    pool.run_command("drain", "host0", "--cancel")
    wait_until(lambda: get_host(pool, "host0")["state"] == "ready")
    assert ScriptedFork(pool, 1).status == 1


def test_drain_waits_for_clones_and_moves_results(create_pool, tmp_path):
    pool = create_pool(3)
    fork = ScriptedFork(pool, 1)
    host = fork.get_member(1)["host"]
    drain = pool.start_command("drain", host)
    assert drain.stderr.readline().startswith("waiting for 1 clones")
    assert get_host(pool, host)["state"] == "draining"
    assert ScriptedFork(pool, 2, timeout_ms=2000).status < 0

    fork.post_command(1, "verify 0 /")
    assert drain.communicate(timeout=60)[0] == f"{host} is drained\n"
    assert host not in fork.get_member(1)["result"]["replica_hosts"]
    pool.inject_fault(host, "kill")
    wait_until(lambda: get_host(pool, host)["state"] == "down")
    pool.run_command("results", fork.fork_id, "--output-directory", tmp_path)
    assert (tmp_path / "1").read_text() == "intact"
    pool.run_command("forget", host)
    assert len(pool.read_json("hosts")) == 2


def test_fork_fails_after_every_host_has_restarted(create_pool):
    pool = create_pool(3)
    fork = ScriptedFork(pool, 2)
    pool.inject_fault("host0,host1,host2", "kill")
    pool.inject_fault("host0,host1,host2", "restart")
    waited = pool.run_command("wait", fork.fork_id, check=False)
    assert waited.returncode == 1
    assert "every host of the fork was lost" in waited.stderr
    wait_until(lambda: fork.inspect_fork()["phase"] == "finished")


def test_commands_accept_a_unique_prefix_and_list_the_output_name(create_pool, tmp_path):
    pool = create_pool(3)
    (tmp_path / "reads.fa").write_text(">read\nACGT\n")
    for name in ("first.fa", "second.fa"):
        options = ["--clones=1", "--input=reads.fa", f"--output={tmp_path / name}"]
        pool.run_command("map", *options, "--", "cat", "{}", cwd=tmp_path)
    forks = pool.read_json("forks")
    assert [fork["label"] for fork in forks] == ["first.fa", "second.fa"]
    common_prefix = os.path.commonprefix([fork["fork_id"] for fork in forks])
    unique_prefix = forks[0]["fork_id"][: len(common_prefix) + 1]

    assert "2 forks start with" in pool.run_command("remove", common_prefix, check=False).stderr
    pool.run_command("wait", unique_prefix)
    assert "first.fa" in pool.run_command("inspect", unique_prefix).stdout
    pool.run_command("remove", unique_prefix)
    assert pool.run_command("remove", "", check=False).returncode == 1
    (remaining_fork,) = pool.read_json("forks")
    assert remaining_fork["label"] == "second.fa"


def test_idle_connections_do_not_block_metrics(create_pool):
    pool = create_pool(1, settings={"metrics_port": 9420})
    script = (
        "import socket\n"
        "idle = [socket.create_connection(('127.0.0.1', 9420)) for _ in range(20)]\n"
        "socket.setdefaulttimeout(60)\n"
    )
    command = ["local", "exec", "host0", "--", sys.executable, "-c", script + SCRAPE_SCRIPT]
    assert "flockfork_running_clones" in pool.run_command(*command).stdout


def test_listing_replaces_the_control_characters_of_a_label(shared_pool, tmp_path):
    (tmp_path / "reads.fq").write_text("@read\nACGT\n+\nIIII\n")
    options = ["--clones=1", "--input=reads.fq", "--output=\u00e4\nrow\x1b[1m\u009b.txt"]
    shared_pool.run_command("map", *options, "--", "cat", "{}", cwd=tmp_path)
    assert "\u00e4?row?[1m?.txt" in shared_pool.run_command("forks").stdout
