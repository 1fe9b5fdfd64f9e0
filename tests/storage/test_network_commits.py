"""Commits and fences on GlusterFS, whose clients have caches and locks of their own."""

import os
import signal

import pytest
from file_views import run_view_pool
from jobs.job_samples import Sample
from jobs.job_site import open_job_site
from local_pool import wait_until
from storage.gluster_volume import GlusterVolume, run_gluster_volume
from storage.storage_network import StorageNetwork

HOSTS = ("host0", "host1", "host2")


@pytest.fixture
def site(run_pool):
    with run_view_pool(run_pool, len(HOSTS)) as view, open_job_site(view.pool) as job_site:
        yield job_site


@pytest.fixture
def volume(site, monkeypatch):
    format_options = GlusterVolume._format_options

    def add_cache_options(self, volume_name, log_name):
        options = [f"--{kind}-timeout=600" for kind in ("entry", "attribute", "negative")]
        return format_options(self, volume_name, log_name) + options * (volume_name == "client")

    monkeypatch.setattr(GlusterVolume, "_format_options", add_cache_options)
    with run_gluster_volume(StorageNetwork(site.pool), HOSTS) as gluster_volume:
        yield gluster_volume


def start_map(site, volume, host: str, sample: Sample, *options):
    sample.output_path = volume.mount_point / sample.output_path.name
    arguments = site.format_map_arguments(sample, *options)
    arguments.remove(f"--report={sample.report_path}")
    socket_variable = f"FLOCKFORK_SOCKET={site.pool.directory}/{host}/guest.sock"
    prefix = ["local", "exec", host, "--", *volume.format_prefix(host), "env", "-uFLOCKFORK_POOL"]
    prefix += [f"--chdir={volume.mount_point}", socket_variable]
    return site.pool.start_command(*prefix, site.flockfork_path, *arguments)


def test_jobs_of_two_hosts_keep_each_others_merged_file(site, volume):
    command = site.format_classifier_command("positions")
    site.run_command("serve", "classifier", "--detach", "--", *command)
    first_sample, gate_path = site.create_gated_sample()
    first_process = start_map(site, volume, "host1", first_sample, "--parent=classifier")
    site.wait_until_running(first_sample)
    assert site.stop_at_call(first_process.pid, gate_path, pattern="rename.* .*/positions$")[1]
    second_sample = site.create_sample()
    second_process = start_map(site, volume, "host2", second_sample, "--parent=classifier")
    assert second_process.wait(120) == 0, second_process.stderr.read()
    first_process.send_signal(signal.SIGCONT)
    assert first_process.wait(120) == 0, first_process.stderr.read()
    for name, sample in (("positions", first_sample), ("positions.stale", second_sample)):
        words = (volume.brick_directory / name).read_text().split()
        assert list(map(int, words)) == sample.positions


@pytest.mark.parametrize("has_earlier_output", [True, False])
def test_cached_name_does_not_hide_the_commit(site, volume, has_earlier_output):
    sample, gate_path = site.create_gated_sample()
    output_path = volume.mount_point / sample.output_path.name
    if has_earlier_output:
        volume.get_host_path(output_path).write_text("earlier")
    for host in HOSTS:
        assert volume.get_host_path(output_path, host).exists() == has_earlier_output
    process = start_map(site, volume, "host2", sample)
    job_id = site.wait_until_running(sample)["job_id"]
    assert site.stop_at_call(process.pid, gate_path, pattern="unlink.* .*submitter$")[1]
    assert (volume.brick_directory / output_path.name).read_text().startswith("@SQ")
    site.pool.inject_fault("host2", "pause")  # The cleanup process must not see the end of `map`.
    site.pool.inject_fault("host2", "kill")
    site.run_command("kill", job_id)
    assert [row["state"] for row in site.list_jobs(sample)] == ["succeeded"]


def test_kill_fails_if_no_mount_works(site, volume):
    sample, _ = site.create_gated_sample()
    start_map(site, volume, "host2", sample)
    job_id = site.wait_until_running(sample)["job_id"]
    for host in ("host0", "host1"):
        volume.processes[host].kill()
        volume.processes[host].wait()
    site.pool.inject_fault("host2", "pause")
    result = site.run_command("kill", job_id, check=False)
    assert result.returncode == 1 and "Transport endpoint is not connected" in result.stderr
    assert [row["state"] for row in site.list_jobs(sample)] == ["unknown"]
    site.pool.inject_fault("host2", "resume")
    wait_until(lambda: site.list_jobs(sample)[0]["state"] == "killed", 120)
    assert not any(name.startswith(".flockfork") for name in os.listdir(volume.brick_directory))


def test_inode_alone_does_not_prove_the_commit(site, volume):
    sample, _ = site.create_gated_sample()
    process = start_map(site, volume, "host2", sample)
    job_id = site.wait_until_running(sample)["job_id"]
    directory = volume.get_host_path(volume.mount_point)
    (data_path,) = directory.glob(".flockfork-*/data.*")
    (directory / "other").hardlink_to(data_path)  # As if another job's file had got the inode.
    site.pool.inject_fault("host2", "kill-daemon")
    process.terminate()
    process.wait(120)
    (directory / "other").write_text("another job's output")
    (directory / "other").rename(directory / sample.output_path.name)
    assert site.run_command("wait", job_id, check=False).returncode == 3
