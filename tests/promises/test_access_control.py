"""Only a fork's owner and root can read, message or end it."""

import errno
import json
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

import pytest
from local_pool import LocalPool, wait_until

from promises.client import compute_digest, format_user_switch
from promises.history import History, read_events

OWNER_UID = 61001
OTHER_UID = 61002
# Clone 1 commits a result, and clone 2 keeps the fork running.
PLAN = {
    "clone_count": 2,
    "timeout_ms": 60_000,
    "parent_ending": "close",
    "attempts": [[{}], [{"sleep_ms": 600_000}]],
}


def find_event(client, kind, **fields):
    return History(read_events(client.history_directory)).find_event(kind, **fields)


@dataclass
class OwnedFork:
    pool: LocalPool
    directory: Path
    fork_id: str
    result_digest: str

    def run_program(self, uid, *arguments):
        command = [*format_user_switch(uid), *map(str, arguments)]
        options = {"cwd": self.directory / "history", "env": self.pool.environment, "timeout": 60}
        return subprocess.run(command, capture_output=True, text=True, **options)

    def run_command(self, uid, *arguments):
        return self.run_program(uid, self.directory / "flockfork", *arguments)

    def list_fork_ids(self, uid):
        listing = self.run_command(uid, "forks", "--json").stdout
        return [row["fork_id"] for row in json.loads(listing)]

    def get_clone_states(self):
        members = self.pool.read_json("inspect", self.fork_id)["members"]
        return [member["state"] for member in members]


@pytest.fixture
def fork(shared_pool, create_client):
    client = create_client(shared_pool)
    client.run_job("job", {"forks": [PLAN]}, uid=OWNER_UID)
    digest = wait_until(lambda: find_event(client, "commit", result=0))["digest"]
    fork_id = find_event(client, "member_start")["fork_id"]
    shutil.copy(client.flockfork, client.workload.parent)  # The build may be private to root.
    yield OwnedFork(shared_pool, client.workload.parent, fork_id, digest)
    shared_pool.run_command("remove", fork_id, check=False)


def test_other_user_can_neither_see_nor_change_the_fork(fork):
    assert fork.fork_id not in fork.list_fork_ids(OTHER_UID)
    for command in ("inspect", "wait", "logs", "kill", "remove", "results"):
        options = ["--output-directory", "stolen"] if command == "results" else []
        result = fork.run_command(OTHER_UID, command, fork.fork_id, *options)
        assert result.returncode != 0 and result.stdout == "", command
        assert fork.fork_id in result.stderr, command
    assert not list(fork.directory.glob("history/stolen/*"))
    assert fork.get_clone_states() == ["succeeded", "running"]


@pytest.mark.parametrize("uid", [OWNER_UID, 0])
def test_owner_and_root_can_read_kill_and_remove(fork, uid):
    assert fork.fork_id in fork.list_fork_ids(uid)
    for arguments in (["inspect"], ["logs"], ["kill"], ["results", "--output-directory", "out"]):
        result = fork.run_command(uid, arguments[0], fork.fork_id, *arguments[1:])
        assert result.returncode == 0, result.stderr
    result_path = fork.directory / "history/out/1"
    assert compute_digest(result_path.read_bytes()) == fork.result_digest
    assert result_path.stat().st_uid == uid
    assert fork.get_clone_states() == ["succeeded", "failed"]
    assert fork.run_command(uid, "remove", fork.fork_id).returncode == 0
    assert fork.fork_id not in fork.list_fork_ids(0)


def test_other_user_can_read_no_result_log_key_or_store_file(fork):
    private_files = ["(", "-path", "*/data/*", "-o", "-name", "*.key", ")", "-type", "f"]
    assert fork.fork_id in fork.run_program(0, "find", fork.pool.directory, *private_files).stdout
    search = fork.run_program(OTHER_UID, "find", fork.pool.directory, *private_files, "-readable")
    assert search.stdout == ""


@pytest.mark.parametrize("command", ["drain", "forget"])
def test_only_root_can_change_a_host(fork, command):
    result = fork.run_command(OWNER_UID, command, "host4")
    assert result.returncode != 0 and "root" in result.stderr
    assert {row["state"] for row in fork.pool.read_json("hosts")} == {"ready"}


def test_cached_pages_are_reused_only_for_their_owner(create_pool, create_client):
    pool = create_pool(2)
    client = create_client(pool)
    scan = {"read_count": 2048}
    plan = {"timeout_ms": 60_000, "attempts": [[{"second_scan": scan}]]}

    def measure_reused_bytes(job, uid):
        client.run_job(job, {"image": {"page_count": 2048}, "forks": [plan]}, uid=uid)
        fork_id = pool.read_json("forks")[-1]["fork_id"]
        wait_until(lambda: pool.read_json("inspect", fork_id)["phase"] == "finished")
        return pool.read_json("inspect", fork_id)["members"][0]["paging"]["reused_bytes"]

    assert measure_reused_bytes("cold", OWNER_UID) == 0
    assert measure_reused_bytes("warm", OWNER_UID) > 0
    assert measure_reused_bytes("other", OTHER_UID) == 0


def test_host_with_foreign_certificate_cannot_join(create_pool, create_client, tmp_path):
    pool = create_pool(2)
    address = next(row["address"] for row in pool.read_json("hosts") if row["host"] == "host1")
    pool.inject_fault("host1", "kill")
    wait_until(lambda: pool.read_json("hosts")[1]["state"] == "down")
    pool.run_command("certificates", "--output-directory", tmp_path, f"host1={address}")
    for name in ("ca.crt", "host.crt", "host.key"):
        shutil.copy(tmp_path / "host1" / name, pool.directory / "host1")
    log_size = len(pool.read_daemon_log("host1"))
    pool.start_command("local", "fault", "host1", "restart")
    wait_until(lambda: "etcd" in pool.read_daemon_log("host1")[log_size:])

    client = create_client(pool)
    client.run_job("job", {"forks": [{"timeout_ms": 2000}]})
    assert find_event(client, "fork")["result"] == -errno.EAGAIN
    assert pool.read_json("hosts")[1]["state"] == "down"
