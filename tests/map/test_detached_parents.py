"""`flockfork serve --detach`, `--replace` and `remove-parent`, and the replicas of an image."""

import re
import subprocess
import sys
from pathlib import Path

import pytest
from local_pool import FLOCKFORK_PATH, wait_until
from parent_client import EXPECTED_OUTPUT, PROGRAM, SCRIPT, Client, read_error, read_output

STORES = "store0,store1,store2"


class DetachedClient(Client):
    def detach_parent(self, *options, host="host0", command=PROGRAM):
        """Returns the ID of the image."""
        process = self.start_parent(host, command, ("--detach", *options))
        assert read_output(process) == "ready\n"
        return re.findall(r"image_id=(\w+) .* stored on", self.pool.read_daemon_log(host))[-1]

    def remove_parent(self, **options):
        return self.pool.run_command("remove-parent", self.name, **options)

    def list_copies(self, image_id):
        return sorted(self.pool.directory.glob(f"host*/data/**/*{image_id}*"))

    def list_replicas(self, image_id):
        """Maps host names to the paths of their replicas."""
        paths = self.pool.directory.glob(f"host*/data/images/{image_id}/result-0-*")
        return {path.parents[3].name: path for path in sorted(paths)}

    def wait_for_replicas(self, replica_count):
        wait_until(lambda: self.list_parents()[0]["replica_count"] == replica_count)

    def check_job(self, *options):
        assert read_output(self.start_job(*options)) == EXPECTED_OUTPUT


@pytest.fixture
def client(shared_pool, tmp_path):
    return DetachedClient(shared_pool, tmp_path)


def test_detached_parent_has_no_process_and_ignores_changes_of_its_files(client):
    image_id = client.detach_parent(command=[*PROGRAM, client.directory])
    wait_until(lambda: subprocess.call(["pgrep", "--full", f" {client.directory}$"]) == 1)
    (row,) = client.list_parents()
    assert (row["is_detached"], row["replica_count"]) == (True, 2)
    assert row["image_bytes"] > 8 << 20
    for path in client.list_replicas(image_id).values():
        assert (path.stat().st_uid, path.stat().st_mode & 0o077) == (0, 0)
    (client.directory / "index").write_text("two")
    jobs = [client.start_job(f"--host=host{index}") for index in range(3)]
    assert list(map(read_output, jobs)) == [EXPECTED_OUTPUT] * 3

    client.remove_parent()
    assert client.list_parents() == []
    assert "has no resident parent" in read_error(client.start_job())
    assert "has no resident parent" in client.remove_parent(check=False).stderr
    wait_until(lambda: not client.list_copies(image_id))


def test_name_belongs_to_one_parent(client):
    attached = client.start_ready_parent()
    assert not client.list_parents()[0]["is_detached"]
    assert "is not detached" in client.remove_parent(check=False).stderr
    assert "already in use" in read_error(client.start_parent(options=["--detach", "--replace"]))
    attached.terminate()
    assert attached.wait(timeout=60) == 0
    client.detach_parent("--replace")
    for options in ([], ["--detach"]):
        assert "use --detach --replace" in read_error(client.start_parent(options=options))
    failed = client.start_parent(command=["false", "{}"], options=["--detach", "--replace"])
    assert "before it reached" in read_error(failed)
    client.check_job()
    client.remove_parent()


def test_other_user_and_container_cannot_remove_a_parent(client):
    client.detach_parent()
    command = ["remove-parent", client.name, "--uid=0"]
    with FLOCKFORK_PATH.open("rb") as program:  # Its path can be private to root.
        options = {"executable": f"/proc/self/fd/{program.fileno()}", "user": 1000}
        process = client.pool.start_command(*command, pass_fds=[program.fileno()], **options)
    assert "only root can remove" in read_error(process)
    container = ["bwrap", "--dev-bind", "/", "/", "--unshare-pid", "--", FLOCKFORK_PATH]
    process = client.pool.start_command("local", "exec", "host0", "--", *container, *command)
    assert "a container cannot remove" in read_error(process)
    client.remove_parent()


def test_job_waits_for_a_parent_that_is_being_detached(client):
    script = f"import os; open('started', 'w').close(); open('fifo').read()\n{SCRIPT}"
    subprocess.run(["mkfifo", client.directory / "fifo"], check=True)
    parent = client.start_parent(command=[sys.executable, "-c", script, "{}"], options=["--detach"])
    wait_until((client.directory / "started").exists)
    job = client.start_job()
    (client.directory / "fifo").write_text("")
    assert read_output(parent) == "ready\n"
    assert read_output(job) == EXPECTED_OUTPUT
    client.remove_parent()


def test_clones_can_run_on_both_replica_hosts(client):
    host_names = list(client.list_replicas(client.detach_parent()))
    submitter = next(name for name in ("host1", "host2") if name not in host_names)
    client.check_job("--host", submitter, "--clone-hosts", ",".join(host_names))
    assert client.pool.read_json("forks")[-1]["parent_host"] == submitter
    client.remove_parent()


def test_accepted_job_keeps_a_replaced_image_across_a_restart(create_pool, tmp_path):
    client = DetachedClient(create_pool(4), tmp_path)
    old_image_id = client.detach_parent()
    job, _ = client.start_gated_job("--host=host1")
    (tmp_path / "index").write_text("two")
    client.detach_parent("--replace")
    client.pool.inject_fault("host1", "restart")
    client.open_gate()
    assert read_output(job) == EXPECTED_OUTPUT
    assert read_output(client.start_job()) == EXPECTED_OUTPUT.replace("one", "two")
    wait_until(lambda: not client.list_copies(old_image_id))


def test_parent_survives_lost_and_wiped_hosts_and_a_power_cut(create_pool, tmp_path):
    client = DetachedClient(create_pool(4), tmp_path)
    image_id = client.detach_parent()
    client.pool.inject_fault("host0", "kill")
    client.check_job("--host=host1")
    client.wait_for_replicas(2)
    for host_name in set(client.list_replicas(image_id)) - {"host0"}:
        client.pool.inject_fault(host_name, "wipe")
        client.wait_for_replicas(2)
    for action in ("kill", "reboot"):
        for host_names in (STORES, "all"):
            client.pool.inject_fault(host_names, action)
    client.check_job()


def test_running_job_uses_the_other_replica_after_the_loss_of_its_server(create_pool, tmp_path):
    client = DetachedClient(create_pool(5, settings={"standby": False}), tmp_path)
    host_names = {f"host{index}" for index in range(5)}
    submitter, *clone_hosts = sorted(host_names - set(client.list_replicas(client.detach_parent())))
    options = ["--host", submitter, "--clone-hosts", ",".join(clone_hosts)]
    job, _ = client.start_gated_job(*options)
    client.pool.inject_fault("host0", "kill")
    client.pool.inject_fault(",".join(clone_hosts), "wipe")
    client.open_gate()
    assert read_output(job) == EXPECTED_OUTPUT


def test_replicas_with_different_damage_are_combined(client):
    paths = client.list_replicas(client.detach_parent()).values()
    (contents,) = set(map(Path.read_bytes, paths))
    for path, offset in zip(paths, (len(contents) // 3, 2 * len(contents) // 3)):
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(bytes([contents[offset] ^ 1]))
    client.check_job()
    wait_until(lambda: contents in map(Path.read_bytes, paths))
    client.remove_parent()


def test_drain_moves_replicas_and_names_attached_parents(create_pool, tmp_path_factory):
    pool = create_pool(3)
    client, other = (DetachedClient(pool, tmp_path_factory.mktemp("drain")) for _ in range(2))
    image_id = client.detach_parent()
    other.start_ready_parent()
    stderr = pool.run_command("drain", "host0").stderr
    assert f'"{other.name}" of uid 0 will end with host0' in stderr
    assert f'"{client.name}" of uid 0 will end' not in stderr
    assert {"host1", "host2"} <= set(client.list_replicas(image_id))
    wait_until(lambda: "host0" not in client.list_replicas(image_id))


def test_drained_host_stores_no_replacement_of_a_parent(create_pool, tmp_path):
    client = DetachedClient(create_pool(3), tmp_path)
    client.detach_parent(host="host1")
    client.pool.run_command("drain", "host0")
    assert "host0 is draining" in read_error(client.start_parent(options=["--detach", "--replace"]))
    client.check_job("--host=host1")


def test_image_leaves_the_hosts_that_were_drained_during_its_upload(create_pool, tmp_path):
    pool = create_pool(4)
    client = DetachedClient(pool, tmp_path)
    for host_name in ("host2", "host3"):
        pool.run_command("drain", host_name, "--no-wait")
    pool.set_link("host1", link_mbit=20)
    script = f"import os; index = os.urandom(48 << 20)\n{SCRIPT}"
    parent = client.start_parent(command=[sys.executable, "-c", script, "{}"], options=["--detach"])
    wait_until(lambda: pool.get_traffic()["host1"]["received_bytes"] > 1 << 20)
    for host_name in ("host2", "host3"):
        pool.run_command("drain", host_name, "--cancel")
    for host_name in ("host0", "host1"):
        pool.run_command("drain", host_name)
    pool.set_link("host1", link_mbit=1000)
    assert read_output(parent) == "ready\n"
    pool.inject_fault("host0,host1", "kill")
    assert client.list_parents()[0]["replica_count"] == 2


def test_drain_waits_for_a_submission_that_stores_its_image(create_pool, tmp_path):
    pool = create_pool(4)
    for host_name in ("host2", "host3"):
        pool.run_command("drain", host_name)
    pool.set_link("host1", link_mbit=20)
    (tmp_path / "reads.fa").write_text(">read\nA\n")
    script = "import os, sys; index = os.urandom(32 << 20); print(open(sys.argv[1]).read(), end='')"
    submitter = pool.start_command(
        "map", "--host=host0", "--detach", "--clones=1", "--clone-hosts=host3", "--input=reads.fa",
        "--output=out.fa", "--", sys.executable, "-c", script, "{}", cwd=tmp_path,
    )
    wait_until(lambda: pool.get_traffic()["host1"]["received_bytes"] > 1 << 20)
    pool.run_command("drain", "host2", "--cancel")
    drain = pool.start_command("drain", "host0")
    assert "waiting for 0 clones, 1 served forks and 0 replicas\n" in drain.stderr
    pool.set_link("host1", link_mbit=1000)
    job_id = read_output(submitter).strip()
    pool.run_command("drain", "host3", "--cancel")
    assert drain.wait(timeout=120) == 0
    assert pool.read_json("inspect", job_id)["state"] == "succeeded"


def test_lost_image_fails_its_jobs_and_blocks_no_drain(create_pool, tmp_path):
    client = DetachedClient(create_pool(3), tmp_path)
    host_names = list(client.list_replicas(client.detach_parent()))
    for action in ("kill", "wipe"):
        client.pool.inject_fault(",".join(host_names), action)
    client.wait_for_replicas(0)
    wait_until(lambda: "serve --detach --replace" in read_error(client.start_job()))
    client.pool.run_command("drain", host_names[0])
    client.detach_parent("--replace", host=host_names[1])
    client.wait_for_replicas(2)


def test_full_disks_refuse_the_parent_and_keep_nothing(create_pool, tmp_path):
    pool = create_pool(2, disk_mib=512)
    client = DetachedClient(pool, tmp_path)
    data_directory = Path(f"/proc/{pool.get_daemon_pid('host0')}/root{pool.directory}/host0/data")
    for host_name in ("host1", "host0"):
        pool.inject_fault(host_name, "fill-disk")
        assert "No space left" in read_error(client.start_parent(options=["--detach"]))
        assert client.list_parents() == []
        assert not pool.run_etcdctl("store0", "get", "--prefix", "/flockfork/stored-images/")
        wait_until(lambda: not list(data_directory.glob("images/*")))
    pool.inject_fault("all", "free-disk")
    client.detach_parent()
    assert list(data_directory.glob("images/*"))


def test_image_that_no_host_can_run_is_refused(create_pool, tmp_path):
    client = DetachedClient(create_pool(2, settings={"memory_limit_mib": 128}), tmp_path)
    command = [sys.executable, "-c", f"large_table = b'x' * (160 << 20)\n{SCRIPT}", "{}"]
    for options in ([], ["--detach"]):
        error = read_error(client.start_parent(command=command, options=options))
        assert "no other host of the pool can run the image; host1" in error
