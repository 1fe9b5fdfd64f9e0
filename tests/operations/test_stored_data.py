"""Applies each procedure of an operator, and each fault of a disk, to each kind of stored file."""

import base64
import contextlib
import re
import shutil
import subprocess
import sys

import pytest
from local_pool import wait_until
from stored_data import (
    FILE_PATTERNS,
    HOLDERS,
    QUEUE_HOST,
    SCRIPT,
    SPARES,
    STORES,
    back_up_etcd,
    backdate_replicas,
    create_stored_data,
    fill_history_segment,
    list_keys,
    put_values,
    read_entries,
    restore_etcd,
)

HOSTS = HOLDERS + SPARES


@pytest.fixture
def data(run_pool):
    with create_stored_data(run_pool) as stored_data:
        yield stored_data


def drain_holders(pool):
    for drain in [pool.start_command("drain", host) for host in HOLDERS]:
        assert drain.wait(timeout=120) == 0, drain.stderr.read()


def forget_host(pool, host):
    wait_until(lambda: pool.run_command("forget", host, check=False).returncode == 0)


def test_drain_and_new_disks(data):
    drain_holders(data.pool)
    data.pool.inject_fault(",".join(HOLDERS), "kill")
    assert data.has_intact_copies(SPARES)
    data.pool.inject_fault(",".join(HOLDERS), "wipe")
    data.assert_data_is_whole()


def test_drain_waits_for_a_detached_job_whose_files_only_that_host_has(data):
    pool, directory = data.pool, data.directory
    (directory / "task.fa").write_text(">second/file\nA\n")
    job_id = data.view.run_flockfork(
        "map", "--detach", "--clones=1", "--allow-split-dependence", f"--clone-hosts={QUEUE_HOST}",
        f"--input={directory}/task.fa", f"--output={directory}/task.txt",
        "--", sys.executable, "-c", SCRIPT, "{}",
    ).stdout.strip()
    drain = pool.start_command("drain", "host0")
    assert 'detached parent "files"' in drain.stderr.readline()
    assert "waiting for 0 clones, 1 served forks and 0 replicas\n" in drain.stderr
    pool.run_command("drain", QUEUE_HOST, "--cancel")
    assert drain.wait(timeout=120) == 0
    pool.inject_fault("host0", "kill")
    pool.run_command("wait", job_id)
    assert (directory / "task.txt").read_text() == "second\n"


def test_drain_waits_for_a_queued_job_of_a_removed_parent(data):
    data.pool.run_command("remove-parent", "files")
    drain = data.pool.start_command("drain", "host0")
    assert "waiting for 0 clones, 1 served forks and 0 replicas\n" in drain.stderr
    data.pool.run_command("drain", QUEUE_HOST, "--cancel")
    assert drain.wait(timeout=120) == 0
    data.pool.inject_fault("host0", "kill")
    data.pool.run_command("wait", data.queued_job_id)


def test_forget_of_lost_hosts_whose_names_are_reused(data):
    for host in HOLDERS:
        data.pool.inject_fault(host, "kill")
        forget_host(data.pool, host)
    assert data.has_intact_copies(SPARES)
    data.pool.inject_fault(",".join(HOLDERS), "wipe")
    data.assert_data_is_whole()


@pytest.mark.parametrize("new_names", ["a b c d", "host2 host3 host0 host1"])
def test_renamed_hosts(data, new_names):
    pool = data.pool
    pool.inject_fault(",".join(HOSTS), "kill")
    backdate_replicas(pool)
    wait_until(lambda: [row["state"] for row in pool.read_json("hosts")].count("down") == 4)
    for host, new_name in zip(HOSTS, new_names.split()):
        path = pool.directory / host / "flockforkd.toml"
        line = f"host_name = '{new_name}'"
        path.write_text(re.sub("(?m)^host_name = .*", line, path.read_text()))
    pool.inject_fault(",".join(HOSTS), "restart")
    data.assert_data_is_whole()


@pytest.mark.parametrize("restarts_daemon", [False, True])
@pytest.mark.parametrize("disk", ["empty", "old", "corrupt"])
def test_damaged_disk_and_then_loss_of_the_other_one(data, disk, restarts_daemon):
    pool = data.pool
    directory = pool.get_data_directory("host0")
    if restarts_daemon:
        pool.inject_fault("host0", "kill")
    if disk == "corrupt":
        for name, content in data.contents.items():
            (directory / name).write_bytes(bytes([content[0] ^ 1]) + content[1:])
    else:
        directory.rename(pool.directory / "replaced-disk")
        shutil.copytree(data.old_disk, directory) if disk == "old" else directory.mkdir()
    if restarts_daemon:
        pool.inject_fault("host0", "restart")
    # Only a read finds a corrupt result within a day.
    wait_until(lambda: data.read_result() and data.has_intact_copies(HOSTS))
    pool.inject_fault("host1", "wipe")
    data.assert_data_is_whole()


@pytest.mark.parametrize("retired_hosts", [[], ["host1"]], ids=["all_return", "one_is_retired"])
def test_restore_after_all_files_have_moved_and_changed(data, retired_hosts):
    pool = data.pool
    back_up_etcd(pool, data.directory / "backup.db")
    pool.run_command("remove", max(data.job_ids))
    data.store_file("second", "--clone-hosts=host3")
    drain_holders(pool)
    backdate_replicas(pool)
    pool.inject_fault(",".join(HOSTS), "restart")  # Each daemon audits its disk at its start.

    def are_old_copies_deleted():
        backdate_replicas(pool)  # A host that starts late can cause a further copy.
        return not any(data.list_copies(name, HOLDERS) for name in FILE_PATTERNS.values())

    wait_until(are_old_copies_deleted)
    for host in retired_hosts:
        pool.inject_fault(host, "kill")
        forget_host(pool, host)
    hosts = [host for host in (*HOSTS, QUEUE_HOST) if host not in retired_hosts]
    restore_etcd(pool, data.directory / "backup.db", ",".join(hosts))
    for host in retired_hosts:  # This is refused while a record lists a replica on that host.
        forget_host(pool, host)
    data.assert_data_is_whole(is_restored=True)


def test_restore_keeps_a_file_that_was_stored_just_before_it(data):
    pool = data.pool
    back_up_etcd(pool, data.directory / "backup.db")
    data.store_file("second")
    data.view.run_script("rm second/file")
    restore_etcd(pool, data.directory / "backup.db")
    wait_until(lambda: any("has the files of" in pool.read_daemon_log(host) for host in HOSTS))
    assert data.read_in_task("second") == "second\n"


def test_restore_from_a_newer_backup_returns_quarantined_files(create_pool, tmp_path):
    pool = create_pool(3)
    back_up_etcd(pool, tmp_path / "old.db")
    fill_history_segment(pool)
    jobs = pool.read_json("jobs")
    back_up_etcd(pool, tmp_path / "new.db")
    backdate_replicas(pool)

    def list_quarantined_files():
        return list(pool.directory.glob("host*/data/quarantine/job-replicas/*"))

    restore_etcd(pool, tmp_path / "old.db")
    wait_until(lambda: len(list_quarantined_files()) == 4)
    host = list_quarantined_files()[0].parents[3].name
    drain = pool.run_command("drain", host, check=False)
    assert drain.returncode == 1 and "quarantine/job-replicas" in drain.stderr
    pool.inject_fault(host, "kill")
    wait_until(lambda: "down" in [row["state"] for row in pool.read_json("hosts")])
    assert "not checked for quarantined files" in pool.run_command("drain", host).stderr

    restore_etcd(pool, tmp_path / "new.db")
    wait_until(lambda: not list_quarantined_files())
    assert pool.read_json("jobs") == jobs


def test_restore_of_a_backup_from_during_the_store_quarantines_the_image(create_pool, tmp_path):
    pool = create_pool(3)
    prefix = "/flockfork/stored-images/"
    pool.set_link("host0", link_mbit=5)
    script = "import os, sys; ballast = os.urandom(24 << 20); open(sys.argv[1]).read()"
    serve = ["serve", "index", "--detach", "--", sys.executable, "-c", script, "{}"]
    parent = pool.start_command(*serve)
    wait_until(lambda: list_keys(pool, prefix + "records/"))
    back_up_etcd(pool, tmp_path / "old.db")
    pool.set_link("host0", link_mbit=0)
    assert parent.communicate(timeout=120)[0] == "ready\n"
    back_up_etcd(pool, tmp_path / "new.db")

    def count_replicas(directory):
        return len(list(pool.directory.glob(f"host*/data/{directory}/*/result-0-*")))

    restore_etcd(pool, tmp_path / "old.db")
    assert pool.read_json("parents") == []
    pool.run_etcdctl("store0", "del", "--prefix", prefix + "pins/")  # Its lease has 3 minutes.
    wait_until(lambda: count_replicas("images") == 0)
    assert count_replicas("quarantine") == 2
    restore_etcd(pool, tmp_path / "new.db")
    wait_until(lambda: count_replicas("images") == 2)


def test_history_keeps_its_hosts_until_root_gives_it_up(create_pool):
    pool = create_pool(3)
    pool.run_command("drain", "host2")
    fill_history_segment(pool)
    (key,) = list_keys(pool, "/flockfork/job-service/history/segments/")
    segment = key.rpartition("/")[2]
    # No other host can take the replicas.
    drain = pool.start_command("drain", "host0")
    assert "2 replicas" in drain.stderr.readline()
    assert "two hosts that are up and not draining" in drain.stderr.readline()
    assert "is readable" in pool.run_command("remove", segment, check=False).stderr

    pool.inject_fault(",".join(HOLDERS), "kill")
    wait_until(lambda: [row["state"] for row in pool.read_json("hosts")].count("down") == 2)
    for command in (["forget", "host0"], ["jobs"]):
        result = pool.run_command(*command, check=False)
        assert result.returncode == 1 and f"`flockfork remove {segment}`" in result.stderr
    pool.run_command("remove", segment)
    for host in HOLDERS:
        pool.run_command("forget", host)
    assert pool.read_json("jobs") == []


def test_history_waits_for_hosts_that_register_again(create_pool):
    pool = create_pool(3)
    pool.run_command("drain", "host0")
    fill_history_segment(pool)
    pool.inject_fault("host0,host1,host2", "pause")
    wait_until(lambda: not list_keys(pool, "/flockfork/directory/hosts/"))
    pool.inject_fault("host0", "resume")
    wait_until(lambda: list_keys(pool, "/flockfork/directory/hosts/"))
    command = ("env", "-u", "FLOCKFORK_POOL", pool.flockfork_path, "jobs")  # It asks only host0.
    process = pool.start_command("local", "exec", "host0", "--", *command)
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(timeout=2)
    pool.inject_fault("host1,host2", "resume")
    output, error = process.communicate(timeout=120)
    assert process.returncode == 0 and len(output.splitlines()) > 256, error


@pytest.mark.parametrize("end", ["kill", "wait"])
def test_restore_runs_no_job_again(data, end):
    pool = data.pool
    report_path = data.directory / "report.json"
    job_id = data.submit_job("sample", f"--clone-hosts={QUEUE_HOST}", f"--report={report_path}")
    back_up_etcd(pool, data.directory / "backup.db")
    if end == "wait":
        pool.run_command("drain", QUEUE_HOST, "--cancel")
    pool.run_command(end, job_id)
    paths = [report_path, data.directory / "sample.txt"]
    for path in paths:
        path.write_text("of a later job")

    restore_etcd(pool, data.directory / "backup.db")
    pool.run_command("drain", QUEUE_HOST, "--cancel")
    assert pool.run_command("wait", job_id, check=False).returncode == 3
    assert "etcd was restored" in pool.read_json("inspect", job_id)["failure_reason"]
    assert [path.read_text() for path in paths] == ["of a later job"] * 2
    new_job_id = data.submit_job("sample")
    assert new_job_id != job_id
    pool.inject_fault("all", "restart")  # It must not count as a further restore.
    pool.run_command("wait", new_job_id)


def test_restore_of_a_backup_without_a_cluster_id_runs_no_killed_job(data):
    """As when a backup of an earlier release is restored during the upgrade."""
    pool = data.pool
    pool.run_etcdctl("store0", "del", "/flockfork/job-service/cluster-id")
    back_up_etcd(pool, data.directory / "backup.db")
    pool.run_command("kill", data.queued_job_id)
    pool.inject_fault("all", "kill-daemon")
    for host in (*HOSTS, QUEUE_HOST):
        (pool.get_data_directory(host) / "etcd-cluster-id").unlink()
    restore_etcd(pool, data.directory / "backup.db")
    pool.run_command("drain", QUEUE_HOST, "--cancel")
    assert pool.run_command("wait", data.queued_job_id, check=False).returncode == 3
    assert not (data.directory / "queued.txt").exists()


def test_either_host_of_an_image_has_its_added_files(data):
    pool = data.pool
    pool.run_command("drain", "host0")
    (image_path,) = data.list_copies(FILE_PATTERNS["image"], SPARES)
    image_hosts = ["host1", image_path.parents[3].name]
    (submitter,) = set(SPARES) - set(image_hosts)
    # The submitting host launches the image, because the clone hosts have its replicas.
    data.store_file("second", f"--host={submitter}", f"--clone-hosts={','.join(image_hosts)}")
    versions = data.list_copies(FILE_PATTERNS["added files"], HOSTS)
    newest_name = max(versions, key=lambda path: path.stat().st_size).name
    assert len(data.list_copies(f"images/*/{newest_name}", image_hosts)) == 2
    pool.inject_fault(f"host0,host1,{submitter}", "kill")
    pool.inject_fault(image_hosts[1], "reboot")
    pool.run_command("drain", QUEUE_HOST, "--cancel")
    options = [f"--host={image_hosts[1]}", f"--clone-hosts={QUEUE_HOST}"]
    assert data.read_in_task("second", *options) == "second\n"


def test_image_moves_while_its_record_changes(data):
    pool = data.pool
    for host in SPARES:
        pool.set_link(host, link_mbit=4)
    drain = pool.start_command("drain", "host1")
    (key,) = list_keys(pool, "/flockfork/stored-images/records/")

    # As tasks do that read further files, but during each copy.
    def rewrite_record():
        (entry,) = read_entries(pool, key)
        condition = f'mod("{key}") = "{entry["mod_revision"]}"'
        put_values(pool, {key: base64.b64decode(entry["value"])}, condition)
        return drain.poll() is not None

    wait_until(rewrite_record, timeout_seconds=120)
    assert drain.returncode == 0


def test_audit_fences_a_delayed_listing_before_it_deletes_a_copy(data):
    pool = data.pool
    keys = [f"/flockfork/forks/{data.fork_id}/members/1"]
    keys += list_keys(pool, "/flockfork/stored-images/records/")
    keys += list_keys(pool, "/flockfork/job-service/files/")
    assert len(keys) == 5
    entries = {key: read_entries(pool, key)[0] for key in keys}

    # The state after the first step of a move of each file, whose write to etcd is still under way.
    pool.inject_fault("host2", "kill")
    paths = [pool.get_data_directory("host2") / name for name in data.contents]
    for path, content in zip(paths, data.contents.values()):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
    backdate_replicas(pool)
    pool.inject_fault("host2", "restart")
    wait_until(lambda: not any(path.exists() for path in paths))
    for key, entry in entries.items():
        assert read_entries(pool, key)[0]["mod_revision"] > entry["mod_revision"], key


@pytest.mark.parametrize("event", ["deletion", "drain"])
def test_move_of_an_image_checks_its_target_after_the_copy(create_pool, event):
    pool = create_pool(3)
    pool.run_command("drain", "host2")
    script = "import os, sys; ballast = os.urandom(4 << 20); open(sys.argv[1]).read()"
    pool.run_command("serve", "index", "--detach", "--", sys.executable, "-c", script, "{}")
    target_directory = pool.get_data_directory("host2")
    pool.set_link("host2", link_mbit=4)
    pool.run_command("drain", "host2", "--cancel")
    pool.run_command("drain", "host1", "--no-wait")
    wait_until(lambda: any(target_directory.glob("temporary/*")))

    if event == "drain":
        pool.run_command("drain", "host2", "--no-wait")
        pool.set_link("host2", link_mbit=0)
    else:
        pool.inject_fault(",".join(STORES), "pause")  # The move stalls after its copy.
        pool.set_link("host2", link_mbit=0)
        wait_until(lambda: list(target_directory.glob(FILE_PATTERNS["image"])))[0].unlink()
        pool.inject_fault(",".join(STORES), "resume")

    def find_outcome():
        logs = "".join(pool.read_daemon_log(host) for host in (*HOLDERS, "host2"))
        return re.search("replica moved from host1 to host2|host host2 is draining", logs)

    if event == "drain":
        assert wait_until(find_outcome)[0] == "host host2 is draining"
    else:
        wait_until(find_outcome)
        assert any(target_directory.glob(FILE_PATTERNS["image"]))


def test_drain_names_the_parent_and_waits_for_the_jobs_of_a_renamed_host(data):
    pool = data.pool
    pool.inject_fault("host0", "kill")
    wait_until(lambda: "down" in [row["state"] for row in pool.read_json("hosts")])
    path = pool.directory / "host0" / "flockforkd.toml"
    path.write_text(re.sub("(?m)^host_name = .*", "host_name = 'new'", path.read_text()))
    pool.inject_fault("host0", "restart")
    wait_until(lambda: "new" in [row["host"] for row in pool.read_json("hosts")])
    assert 'detached parent "files"' in pool.run_command("drain", "new", "--no-wait").stderr

    pool.run_command("remove-parent", "files")
    drain = pool.start_command("drain", "new")
    assert "waiting for 0 clones, 1 served forks and 0 replicas\n" in drain.stderr
    pool.run_command("kill", data.queued_job_id)
    assert drain.wait(timeout=120) == 0
