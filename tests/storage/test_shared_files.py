"""Jobs on files that all hosts, some hosts or only the submitting host have."""

import os
import resource
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from file_views import run_view_pool
from local_pool import wait_until
from storage import storage_faults
from storage.gluster_volume import run_gluster_volume
from storage.s3_server import run_s3_server
from storage.storage_jobs import create_copy_scenario, create_storage_job
from storage.storage_network import StorageNetwork

SCENARIO = create_copy_scenario(24_000)
TEXT = SCENARIO.expected_output
MOUNTED_HOSTS = ("host0", "host1", "host2")  # host3 lacks the volume.


@pytest.fixture(scope="module")
def own_view(run_pool):
    with run_view_pool(run_pool, 4) as view:
        yield view


@pytest.fixture
def volume(own_view):
    with run_gluster_volume(StorageNetwork(own_view.pool), MOUNTED_HOSTS) as gluster_volume:
        directory = gluster_volume.get_host_path(gluster_volume.mount_point)
        (directory / "input").write_bytes(TEXT)
        (directory / "output").write_bytes(b"previous")
        yield gluster_volume


def format_map_arguments(directory, *options):
    names = [f"--input={directory}/input", f"--output={directory}/output"]
    return ["map", "--fork-timeout-ms=60000", *names, *options, "--", *SCENARIO.command]


def run_on_volume(volume, *options):
    pool = volume.network.pool
    arguments = format_map_arguments(volume.mount_point, *options)
    command = [*volume.format_prefix("host0"), pool.flockfork_path, *arguments]
    streams = {"capture_output": True, "text": True}
    return subprocess.run(command, env=pool.environment, timeout=240, **streams)


def assert_volume_has_output(volume, result, expected_output=TEXT):
    assert (result.returncode == 0) == (expected_output is TEXT), result.stderr
    has_expected_output = (volume.brick_directory / "output").read_bytes() == expected_output
    assert has_expected_output and not list(volume.brick_directory.glob(".flockfork-map-*"))


def count_client_bytes(volume, host):
    """Returns what the file system's client on `host` has read from its kernel and its server."""
    return int(Path(f"/proc/{volume.processes[host].pid}/io").read_text().split()[1])


@pytest.mark.parametrize("data_path", ["auto", "direct", "submitter"])
def test_hosts_use_their_own_mounts(volume, data_path):
    options = ("--clones=2", "--clone-hosts=host1,host2", f"--data-path={data_path}")
    assert_volume_has_output(volume, run_on_volume(volume, *options))
    byte_count = count_client_bytes(volume, "host1") + count_client_bytes(volume, "host2")
    assert byte_count < len(TEXT) / 10 if data_path == "submitter" else byte_count > 1.5 * len(TEXT)


@pytest.mark.parametrize("data_path", ["auto", "direct"])
def test_hung_and_missing_mounts_cost_only_their_tasks(volume, data_path):
    volume.processes["host2"].send_signal(signal.SIGSTOP)
    result = run_on_volume(volume, "--clones=3", f"--data-path={data_path}")
    assert_volume_has_output(volume, result)


def test_only_clone_is_replaced_if_its_mount_hangs(volume):
    pool = volume.network.pool
    volume.processes["host2"].send_signal(signal.SIGSTOP)
    earlier_forks = pool.read_json("forks")
    pool.run_command("drain", "host1", "--no-wait")
    with ThreadPoolExecutor() as executor:
        try:
            options = ("--clones=1", "--clone-hosts=host1,host2")
            result = executor.submit(run_on_volume, volume, *options)
            wait_until(lambda: any(row["state"] == "running" for row in pool.read_json("jobs")))
        finally:
            pool.run_command("drain", "host1", "--cancel")
    assert_volume_has_output(volume, result.result())
    (fork,) = pool.read_json("forks")[len(earlier_forks) :]
    clones = pool.read_json("inspect", fork["fork_id"])["members"]
    assert [clone["host"] for clone in clones] == ["host2", "host1"]


def test_only_auto_runs_on_hosts_without_the_mount(volume):
    options = ("--clones=1", "--clone-hosts=host3")
    result = run_on_volume(volume, *options, "--data-path=direct")
    assert_volume_has_output(volume, result, b"previous")
    assert "does not share the fuse.glusterfs file system" in result.stderr
    assert_volume_has_output(volume, run_on_volume(volume, *options))


def test_host_never_uses_its_own_file_of_the_same_name(own_view):
    own_view.run_script("printf '>right\\nACGT\\n' >input")
    for host in ("host1", "host2", "host3"):
        own_view.run_script("printf '>wrong\\nACGT\\n' >input", host)
    arguments = format_map_arguments(own_view.directory, "--clones=3", "--data-path=direct")
    assert "only the submitting host has" in own_view.run_flockfork(*arguments, check=False).stderr
    own_view.run_flockfork(*format_map_arguments(own_view.directory, "--clones=3"))
    assert own_view.run_script("cat output; ls -A") == ">right\nACGT\ninput\noutput\n"


@pytest.mark.parametrize("input_name, output_name", [("-", "output"), ("input", "-")])
def test_direct_refuses_streams(own_view, tmp_path, input_name, output_name):
    (tmp_path / "input").write_text(">read\nACGT\n")
    options = ("--clones=1", "--data-path=direct", "--input", input_name, "--output", output_name)
    command = ("map", *options, "--", *SCENARIO.command)
    result = own_view.pool.run_command(*command, cwd=tmp_path, check=False)
    assert result.returncode == 1 and "is a stream" in result.stderr


def test_full_disk_keeps_the_earlier_output(volume):
    # The brick gets EFBIG, which a job treats like ENOSPC and EDQUOT.
    resource.prlimit(volume.processes["brick"].pid, resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
    result = run_on_volume(volume, "--clones=2", "--clone-hosts=host1,host2")
    assert_volume_has_output(volume, result, b"previous")
    assert "File too large" in result.stderr


def test_resumed_writer_does_not_change_the_output(create_pool, tmp_path):
    pool = create_pool(4)
    namespaces = {
        os.readlink(f"/proc/{row['pid']}/ns/net"): row["host"]
        for row in pool.read_json("local", "status")
    }
    with (
        run_s3_server(StorageNetwork(pool)) as server,
        create_storage_job(server, tmp_path, SCENARIO, "s3", "file") as job,
        storage_faults.pause_file_writer(job) as writer_pid,
    ):
        process = job.start_map("--data-path=direct")
        pid = writer_pid.result(timeout=120)
        process.send_signal(signal.SIGSTOP)  # The job's end would kill the writer.
        pool.inject_fault(namespaces[os.readlink(f"/proc/{pid}/ns/net")], "pause")
        process.send_signal(signal.SIGCONT)
        job.assert_success(process)
        (fd_path,) = (fd for fd in Path(f"/proc/{pid}/fd").iterdir() if "/data." in os.readlink(fd))
        with fd_path.open("rb") as staging_file:
            Path(job.output_name).write_bytes(b"edited by the user")
            modification_time = os.fstat(staging_file.fileno()).st_mtime_ns
            os.kill(pid, signal.SIGCONT)
            wait_until(lambda: os.fstat(staging_file.fileno()).st_mtime_ns != modification_time)
        assert Path(job.output_name).read_bytes() == b"edited by the user"
