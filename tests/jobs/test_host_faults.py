"""Detached jobs on GlusterFS, with a fault of one host or an outage of the whole pool."""

import signal
import subprocess
from collections.abc import Callable

import pytest
from file_views import run_view_pool
from jobs.job_samples import Sample
from jobs.job_site import JobSite, open_job_site
from local_pool import wait_until
from storage.gluster_volume import GlusterVolume, run_gluster_volume
from storage.storage_network import StorageNetwork

HOSTS = ("host0", "host1", "host2", "host3")


class VolumeSite:
    def __init__(self, site: JobSite, volume: GlusterVolume) -> None:
        self.site = site
        self.pool = site.pool
        self.volume = volume
        self.samples: dict[str, Sample] = {}  # By job ID.

    def submit_job(
        self, host: str, sample: Sample, *options: str, is_compressed: bool = False
    ) -> str:
        """Moves the files of `sample` to the volume."""
        content = sample.input_path.read_bytes()
        if is_compressed:  # The controller decodes it to its own disk.
            content = subprocess.check_output(["zstd"], input=content)
        for name in ("input_path", "output_path", "report_path"):
            setattr(sample, name, self.volume.mount_point / getattr(sample, name).name)
        self.volume.get_host_path(sample.input_path, host).write_bytes(content)
        arguments = self.site.format_map_arguments(sample, "--detach", *options, clone_count=2)
        arguments.remove("--fork-timeout-ms=60000")  # A fork that times out is repeated.
        socket_variable = f"FLOCKFORK_SOCKET={self.pool.directory}/{host}/guest.sock"
        prefix = [*self.volume.format_prefix(host), "env", "-uFLOCKFORK_POOL", socket_variable]
        command = ("local", "exec", host, "--", *prefix, self.site.flockfork_path, *arguments)
        job_id = str(self.pool.run_command(*command).stdout.strip())
        self.samples[job_id] = sample
        return job_id

    def start_gated_jobs(self, host: str, count: int) -> Callable[[], None]:
        """Returns once all run, with a function that lets them finish."""
        samples, gate_paths = zip(*(self.site.create_gated_sample(".bam") for _ in range(count)))
        for sample in samples:
            self.submit_job(host, sample)
            self.site.wait_until_running(sample)

        def remove_gates() -> None:
            for path in gate_paths:
                path.unlink()

        return remove_gates

    def inspect_jobs(self, field: str) -> list[str]:
        return [self.pool.read_json("inspect", job_id)[field] for job_id in self.samples]

    def assert_jobs_succeed(self) -> None:
        for job_id, sample in self.samples.items():
            sample.output_path = self.volume.brick_directory / sample.output_path.name
            self.site.assert_job_succeeds(job_id, sample)

    def cut_links(self, host: str, *nodes: str) -> None:
        for address, node in self.volume.network.hosts_by_address.items():
            if node in nodes and node != host:
                command = ("ip", "route", "add", "blackhole", address)
                self.pool.run_command("local", "exec", host, "--", *command)

    def boot_hosts(self, *hosts: str) -> None:
        self.pool.inject_fault(",".join(hosts), "reboot")
        for host in hosts:
            self.volume.mount_volume(host)

    def cut_power(self) -> None:
        self.pool.inject_fault("all", "kill")
        for host in HOSTS:
            self.volume.processes[host].kill()
            self.volume.processes[host].wait()

    def inject_fault(self, host: str, fault: str) -> None:
        if fault == "full_disk":
            self.pool.inject_fault(host, "fill-disk")
        elif fault == "missing_mount":
            command = ["umount", "--lazy", str(self.volume.mount_point)]
            subprocess.run([*self.volume.format_prefix(host), *command], check=True)
        elif fault == "broken_mount":
            self.volume.processes[host].kill()
        elif fault == "hung_mount":
            self.volume.processes[host].send_signal(signal.SIGSTOP)
        elif fault == "no_peers":
            self.cut_links(host, *HOSTS)
        elif fault == "no_etcd":
            self.pool.add_input_rules(host, "tcp sport 2379 drop")
        elif fault == "no_storage":
            self.pool.add_input_rules(host, "tcp sport 24010 drop")
        else:
            assert fault == "late_boot"
            self.cut_power()
            self.boot_hosts(*(other for other in HOSTS if other != host))


@pytest.fixture
def site(run_pool):
    settings = {"max_clone_count": 16, "min_free_disk_mib": 16}
    with (
        run_view_pool(run_pool, len(HOSTS), settings=settings, disk_mib=128) as view,
        run_gluster_volume(StorageNetwork(view.pool), HOSTS) as volume,
        open_job_site(view.pool) as job_site,
    ):
        yield VolumeSite(job_site, volume)


@pytest.mark.parametrize(
    "fault",
    "full_disk missing_mount broken_mount hung_mount no_peers no_etcd no_storage late_boot".split(),
)
@pytest.mark.parametrize("role", ["launcher", "scheduler"])
def test_fault_of_one_host_only_delays_jobs(site, role, fault):
    """The faulty host has a controller and a replica of the image in both roles. The launcher
    launches each job's fork, and the scheduler runs clones."""
    launcher, scheduler = site.site.list_image_hosts()
    remove_gates = site.start_gated_jobs(scheduler, len(HOSTS))
    assert sorted(site.inspect_jobs("controller_host")) == list(HOSTS)
    forks = [site.pool.read_json("inspect", fork_id) for fork_id in site.inspect_jobs("fork_id")]
    assert {fork["parent_host"] for fork in forks} == {launcher}
    key = ("--print-value-only", "/flockfork/job-service/scheduler")
    faulty_host = launcher if role == "launcher" else site.pool.run_etcdctl("store0", "get", *key)
    faulty_host = faulty_host.strip()

    site.inject_fault(faulty_host, fault)
    healthy_host = next(host for host in HOSTS if host != faulty_host)
    for _ in HOSTS:  # The scheduler spreads their controllers over the hosts.
        sample = site.site.create_sample()
        site.submit_job(healthy_host, sample, is_compressed=fault == "full_disk")
    remove_gates()
    site.assert_jobs_succeed()


def test_controller_leaves_a_mount_that_hangs_only_in_writes(site):
    site.inject_fault("host3", "missing_mount")
    site.volume.processes["host3"].kill()
    site.volume.processes["host3"].wait()
    site.volume.mount_volume("host3", has_hung_writes=True)
    site.pool.run_command("drain", "host2", "--no-wait")
    job_id = site.submit_job("host0", site.site.create_sample(), "--clone-hosts=host2,host3")
    wait_until(lambda: site.inspect_jobs("controller_host") == ["host3"])
    site.pool.run_command("drain", "host2", "--cancel")
    site.assert_jobs_succeed()
    assert "but answers on" in site.site.run_command("logs", job_id).stdout


def test_jobs_wait_for_late_image_hosts_and_mounts_after_a_power_cut(site):
    image_hosts = site.site.list_image_hosts()
    remove_gates = site.start_gated_jobs("host0", 1)
    (job_id,) = site.samples
    site.cut_power()
    remove_gates()
    site.pool.inject_fault(",".join(set(HOSTS) - set(image_hosts)), "reboot")
    wait_until(lambda: "image are down" in site.inspect_jobs("wait_reason")[0])
    site.pool.inject_fault(",".join(image_hosts), "reboot")
    wait_until(lambda: site.site.run_command("logs", job_id).stdout.count("flockfork: ") > 4)
    assert str(site.volume.mount_point) in site.inspect_jobs("wait_reason")[0]
    for host in HOSTS:
        site.volume.mount_volume(host)
    site.assert_jobs_succeed()


def test_controller_stays_through_a_short_stall_of_its_mount(site):
    """A slow `fsync` of the job itself looks the same."""
    remove_gates = site.start_gated_jobs("host0", 1)
    (job_id,) = site.samples
    client = site.volume.processes[site.inspect_jobs("controller_host")[0]]
    client.send_signal(signal.SIGSTOP)
    wait_until(lambda: "has not answered" in site.inspect_jobs("wait_reason")[0])
    assert site.site.run_command("wait", job_id, "--timeout=7", check=False).returncode == 124
    client.send_signal(signal.SIGCONT)
    remove_gates()
    site.assert_jobs_succeed()
    assert site.site.run_command("logs", job_id).stdout.count("controller of epoch") == 1


def test_controller_stays_while_the_file_server_hangs(site):
    remove_gates = site.start_gated_jobs("host0", 1)
    (job_id,) = site.samples
    site.volume.processes["brick"].send_signal(signal.SIGSTOP)
    wait_until(lambda: "has not answered" in site.inspect_jobs("wait_reason")[0])
    (controller_host,) = site.inspect_jobs("controller_host")

    def has_probe(host: str) -> bool:
        command = ("pgrep", f"--parent={site.pool.get_daemon_pid(host)}", "--full", "run-job")
        result = site.pool.run_command("local", "exec", host, "--", *command, check=False)
        return bool(result.stdout)

    wait_until(lambda: sum(map(has_probe, set(HOSTS) - {controller_host})) > 1)
    site.volume.processes["brick"].send_signal(signal.SIGCONT)
    remove_gates()
    site.assert_jobs_succeed()
    assert site.site.run_command("logs", job_id).stdout.count("controller of epoch") == 1
