"""`kill` and `remove` of attached jobs whose `map` does not answer."""

import json
import signal
import subprocess
from pathlib import Path

import pytest
from file_views import run_view_pool
from jobs.job_samples import Sample
from jobs.job_samples import POSITIONS_OPTION
from jobs.job_site import HOST_SETTINGS, list_temporary_files, open_job_site
from local_pool import get_guest_path, wait_until
from storage.s3_server import format_s3_variables, run_s3_server
from storage.storage_network import StorageNetwork

HOST = "host3"


@pytest.fixture(scope="module")
def view(run_pool):
    with run_view_pool(run_pool, 4, settings=HOST_SETTINGS) as view_pool:
        yield view_pool


@pytest.fixture(scope="module")
def site(view):
    with open_job_site(view.pool) as job_site:
        yield job_site


@pytest.fixture(scope="module")
def server(site):
    with run_s3_server(StorageNetwork(site.pool)) as s3_server:
        yield s3_server


def start_isolated_map(site, sample, *command, variables=None):
    """As on a separate machine, the process reaches only the daemon of HOST."""
    arguments = site.format_map_arguments(sample, "--clone-hosts=host2", *command)
    socket_variable = f"FLOCKFORK_SOCKET={site.pool.directory}/{HOST}/guest.sock"
    prefix = ["local", "exec", HOST, "--", "env", "--unset=FLOCKFORK_POOL", socket_variable]
    environment = site.pool.environment | (variables or {})
    return site.pool.start_command(*prefix, site.flockfork_path, *arguments, env=environment)


def start_map_with_waiting_wrapper(site, sample, program=None):
    """Returns once the tasks have finished. The wrapper continues when the returned path exists."""
    marker_path = sample.input_path.with_name("aligned")
    script = '"$@"; touch $0; while [ ! -e $0.continue ]; do sleep 0.05; done'
    command = ("--", "sh", "-c", script, marker_path, *(program or (site.aligner_path, "{}")))
    process = start_isolated_map(site, sample, *command)
    wait_until(marker_path.exists, 120)
    return process, marker_path.with_suffix(".continue")


def test_kill_fails_if_only_the_lost_host_has_the_output(view, site):
    sample = site.create_sample()
    sample.output_path = view.directory / "local.sam"
    process, continue_path = start_map_with_waiting_wrapper(site, sample)
    job_id = site.wait_until_running(sample)["job_id"]
    site.pool.inject_fault(HOST, "kill-daemon")
    result = site.run_command("kill", job_id, check=False)
    states = [row["state"] for row in site.list_jobs(sample)]
    site.pool.inject_fault(HOST, "restart")
    assert result.returncode == 1 and "cannot keep it from being published" in result.stderr
    assert states == ["unknown"]
    assert process.wait(120) == 1 and not continue_path.exists()
    wait_until(lambda: site.list_jobs(sample)[0]["state"] == "killed")
    assert view.run_script("ls -A", HOST) == ""


def test_kill_succeeds_after_an_unreported_end(site):
    sample, _ = site.create_gated_sample()
    process = start_isolated_map(site, sample)
    job_id = site.wait_until_running(sample)["job_id"]
    site.pool.inject_fault(HOST, "kill-daemon")
    process.terminate()
    process.wait(120)
    result = site.run_command("kill", job_id, check=False)
    site.pool.inject_fault(HOST, "restart")
    assert result.returncode == 0 and site.list_jobs(sample)[0]["state"] in ("killed", "failed")


def test_recovered_job_has_its_read_count_or_none(site):
    sample = site.create_sample()
    process, continue_path = start_map_with_waiting_wrapper(site, sample)
    job_id = site.wait_until_running(sample)["job_id"]
    site.pool.inject_fault(HOST, "kill-daemon")
    continue_path.touch()
    exit_status = process.wait(120)
    site.pool.inject_fault(HOST, "restart")
    assert exit_status == 0
    site.assert_job_succeeds(job_id, sample)
    assert site.list_jobs(sample)[0]["read_count"] in (100, None)


def test_moved_output_is_not_taken_for_a_discarded_one(site):
    sample = site.create_sample()
    merged_path = sample.input_path.with_name("positions")
    program = site.format_classifier_command(merged_path)
    process, continue_path = start_map_with_waiting_wrapper(site, sample, program)
    job_id = site.wait_until_running(sample)["job_id"]
    site.pool.inject_fault(HOST, "kill-daemon")
    try:
        continue_path.touch()
        assert process.wait(120) == 0
        sample.output_path.rename(sample.output_path.with_name("moved.sam"))
        assert site.run_command("wait", job_id, check=False).returncode == 3
    finally:
        site.pool.inject_fault(HOST, "restart")
    assert merged_path.exists()


@pytest.mark.parametrize("command", ["kill", "remove"])
def test_unknown_job_ends_when_its_map_returns(site, server, command):
    sample, _ = site.create_gated_sample()
    sample.output_path = f"{server.create_bucket()}/output.sam"
    server.write_object(sample.output_path, b"earlier")
    process = start_isolated_map(site, sample, variables=format_s3_variables(server.endpoint_url))
    job_id = site.wait_until_running(sample)["job_id"]
    site.pool.inject_fault(HOST, "pause")
    wait_status = site.run_command("wait", job_id, check=False).returncode
    result = site.run_command(command, job_id, check=False)
    site.pool.inject_fault(HOST, "resume")
    assert wait_status == 3 and result.returncode == 1
    assert process.wait(120) == 1 and server.read_object(sample.output_path) == b"earlier"
    expected_states = ["killed"] * (command == "kill")
    wait_until(lambda: [row["state"] for row in site.list_jobs(sample)] == expected_states)


@pytest.mark.parametrize("command", ["kill", "remove"])
def test_end_of_a_fork_ends_the_job_of_a_paused_controller(site, command):
    sample, gate_path = site.create_gated_sample()
    job_id = site.submit_job(sample, "--clone-hosts=host[1-3]")
    job = site.wait_until_running(sample)
    site.pool.inject_fault(job["controller_host"], "pause")
    try:
        site.run_command(command, job["fork_id"])
        assert site.list_jobs(sample)[0]["state"] == "killed"
    finally:
        site.pool.inject_fault(job["controller_host"], "resume")
    gate_path.unlink()
    assert site.run_command("wait", job_id, check=False).returncode == 1
    assert json.loads(sample.report_path.read_text())["fork_id"] == job["fork_id"]
    assert not sample.output_path.exists() and not list_temporary_files(sample)


def test_report_of_a_killed_job_has_its_reads(site):
    sample, gate_path = site.create_gated_sample()
    sample = Sample(sample.output_path, 200_000, {199_999: f"wait {gate_path}"})
    job_id = site.submit_job(sample)
    wait_until(lambda: site.pool.read_json("inspect", job_id)["read_count"], 120)
    site.run_command("kill", job_id)
    for fields in (json.loads(sample.report_path.read_text()), *site.list_jobs(sample)):
        assert fields["read_count"] > 0 and fields["cpu_seconds"] is None


def test_kill_of_a_fork_fences_a_map_without_its_daemon(site):
    sample = site.create_sample()
    process, continue_path = start_map_with_waiting_wrapper(site, sample)
    fork_id = site.wait_until_running(sample)["fork_id"]
    site.pool.inject_fault(HOST, "kill-daemon")
    try:
        site.run_command("kill", fork_id)
        continue_path.touch()
        assert process.wait(120) == 1 and not sample.output_path.exists()
    finally:
        site.pool.inject_fault(HOST, "restart")


def test_pool_cleans_up_after_a_map_that_dies_with_its_cleanup_process(site):
    sample = site.create_sample()
    merged_path = sample.input_path.with_name("positions")
    merged_path.write_text("earlier")
    program = site.format_classifier_command(merged_path)
    process, _ = start_map_with_waiting_wrapper(site, sample, program)
    job_id = site.wait_until_running(sample)["job_id"]
    assert merged_path.read_text() != "earlier"
    marker = str(sample.input_path)  # The cleanup process is a fork of `map`.
    command = ("pgrep", "--full", f"^{site.flockfork_path} map .*{marker}")
    pids = site.run_command("local", "exec", HOST, "--", *command).stdout.split()
    assert len(pids) == 2
    for name in ("-STOP", "-KILL"):
        site.run_command("local", "exec", HOST, "--", "kill", name, *reversed(pids))
    assert site.run_command("wait", job_id, check=False).returncode == 1
    assert merged_path.read_text() == "earlier" and not list_temporary_files(sample)
    assert process.wait(120) != 0


def test_kill_deletes_the_collected_files_of_a_paused_map(site):
    sample, gate_path = site.create_gated_sample()
    option = f"--collect-directory={sample.input_path.with_name('files')}"
    process = start_isolated_map(site, sample, option)
    job_id = site.wait_until_running(sample)["job_id"]
    site.pool.inject_fault(HOST, "pause")
    try:
        site.run_command("kill", job_id)
        gate_path.unlink()
        site.run_map(sample, option)
    finally:
        site.pool.inject_fault(HOST, "resume")
    assert process.wait(120) == 1 and sample.has_correct_output()


def test_kill_of_an_abandoned_fork_ends_its_job(site):
    sample, gate_path = site.create_gated_sample()
    process = start_isolated_map(site, sample)
    fork_id = site.wait_until_running(sample)["fork_id"]
    site.pool.inject_fault(HOST, "kill-daemon")
    site.run_command("wait", fork_id, check=False)
    result = site.run_command("kill", fork_id, check=False)
    gate_path.unlink()
    site.pool.inject_fault(HOST, "restart")
    assert (result.returncode, process.wait(120)) == (0, 1) and not sample.output_path.exists()


def test_removed_job_that_was_loading_stays_removed(site, server):
    sample = site.create_sample()
    bucket_url = server.create_bucket()
    sample.output_path = f"{bucket_url}/output.sam"
    index_path = sample.input_path.with_name("index")
    script = 'while [ ! -e $0 ]; do sleep 0.05; done; exec "$@"'
    command = ("--", "sh", "-c", script, index_path, site.aligner_path, "{}")
    variables = format_s3_variables(server.endpoint_url)
    process = start_isolated_map(site, sample, *command, variables=variables)
    (row,) = wait_until(lambda: site.list_jobs(sample))
    site.pool.inject_fault(HOST, "pause")
    result = site.run_command("remove", row["job_id"], check=False)
    index_path.touch()
    site.pool.inject_fault(HOST, "resume")
    assert result.returncode == 0, result.stderr
    assert process.wait(120) == 1
    assert not server.list_keys(bucket_url) and not site.list_jobs(sample)


@pytest.mark.parametrize("has_daemon", [True, False])
def test_killed_map_keeps_the_report_of_a_later_job(site, has_daemon):
    sample, gate_path = site.create_gated_sample()
    process = start_isolated_map(site, sample)
    job_id = site.wait_until_running(sample)["job_id"]
    process.send_signal(signal.SIGSTOP)
    site.run_command("kill", job_id)
    assert json.loads(sample.report_path.read_text())["state"] == "killed"
    assert not list_temporary_files(sample)
    gate_path.unlink()
    site.run_map(sample)
    report = sample.report_path.read_text()
    if not has_daemon:
        site.pool.inject_fault(HOST, "kill-daemon")
        process.terminate()
    process.send_signal(signal.SIGCONT)
    try:
        assert process.wait(120) != 0
    finally:
        site.pool.inject_fault(HOST, "restart")
    assert sample.report_path.read_text() == report and sample.has_correct_output()


def test_failed_wrapper_restores_the_earlier_merged_files(site):
    sample = site.create_sample()
    for name, earlier_content in (("replaced", "earlier"), ("new", None)):
        path = sample.input_path.with_name(name)
        if earlier_content is not None:
            path.write_text(earlier_content)
        script = f'"$@" && test "$(wc -l <{path})" = 100 && touch {path}.bai && exit 7'
        command = ["--", "sh", "-c", script, "sh", *site.format_classifier_command(path)]
        assert "status 7" in site.run_map(sample, *command, check=False).stderr
        assert (path.read_text() if path.exists() else None) == earlier_content
        assert not path.with_suffix(".bai").exists()
    assert not list_temporary_files(sample)


@pytest.mark.parametrize(
    "step, kept_name", [("sed -i p work/list", "list.stale"), ("mv work moved", "list")]
)
def test_failed_wrapper_that_has_moved_a_merged_file_loses_no_earlier_one(site, step, kept_name):
    sample = site.create_sample()
    (path := sample.input_path.with_name("work") / "list").parent.mkdir()
    path.write_text("earlier")
    script = f'"$@" && cd {path.parent.parent} && {step} && exit 7'
    command = ["--", "sh", "-c", script, "sh", *site.format_classifier_command(path)]
    assert "status 7" in site.run_map(sample, *command, check=False).stderr
    assert path.with_name(kept_name).read_text() == "earlier" and not list_temporary_files(sample)


@pytest.mark.parametrize("output", ["/dev/null", "/dev/shm/{name}"])
def test_failed_wrapper_restores_a_merged_file_far_from_the_output(site, tmp_path, output):
    sample = site.create_sample()
    (path := tmp_path / "positions").write_text("earlier")
    path.chmod(0o640)
    earlier_status = path.stat()
    script = f'"$@" && test "$(wc -l <{path})" = 100 && test "$(ls -A {tmp_path})" = positions'
    output_path = Path(output.format(name=sample.output_path.name))
    result = site.run_command(
        *("map", "--clones=1", f"--input={sample.input_path}", f"--output={output_path}", "--"),
        *("sh", "-c", f"{script} && exit 7", "sh", *site.format_classifier_command(path)),
        check=False,
    )
    assert "status 7" in result.stderr and path.read_text() == "earlier"
    assert path.stat().st_mode == earlier_status.st_mode
    assert path.stat().st_mtime_ns == earlier_status.st_mtime_ns
    assert list(tmp_path.iterdir()) == [path]


@pytest.mark.parametrize("has_earlier_file", [False, True])
def test_wrapper_finds_only_the_merged_file(site, has_earlier_file):
    sample = site.create_sample()
    path = sample.input_path.with_name("work") / "positions"
    path.parent.mkdir()
    if has_earlier_file:
        path.write_text("earlier")
    script = f'"$@"; rm {path}; rmdir {path.parent}'
    site.run_map(sample, "--", "sh", "-ec", script, "sh", *site.format_classifier_command(path))
    assert sample.has_correct_output() and not list_temporary_files(sample)


@pytest.mark.parametrize(
    "is_collected, suffix", [(False, ".bam"), (True, ".bam"), (False, ".cram")]
)
def test_sorted_job_takes_its_files_from_the_repeated_runs(site, is_collected, suffix):
    sample, gate_path = site.create_gated_sample(suffix)
    records = ["@0\nACGT\n+\nIIII\n"] * 20_000 + [f"@1 wait {gate_path}\nACGT\n+\nIIII\n"]
    sample.input_path.write_text("".join(records))
    directory = sample.input_path.parent
    command = site.format_classifier_command(directory / "positions")
    options = ["--host=host0", "--clone-hosts=host1,host2"]
    if is_collected:
        command[0] = get_guest_path("mock_classifier")
        options += [f"--collect-directory={directory}/parts"]
    arguments = site.format_map_arguments(sample, *options, "--", *command, clone_count=2)
    process = site.pool.start_command(*arguments)
    site.wait_until_running(sample)  # The job deletes its probe files before that.
    pattern = "parts/.flockfork-*/*/positions" if is_collected else ".flockfork-*"
    wait_until(lambda: any(p.is_file() and p.stat().st_size for p in directory.glob(pattern)), 120)
    for host in ("host1", "host2"):
        site.pool.inject_fault(host, "wipe")
    gate_path.unlink()
    assert process.wait(120) == 0, process.stderr.read()
    assert json.loads(sample.report_path.read_text())["sort"]["recomputed_task_count"] > 0
    text = subprocess.check_output(["samtools", "view", POSITIONS_OPTION, sample.output_path])
    lines = text.decode().splitlines()
    words = [word for path in directory.rglob("positions") for word in path.read_text().split()]
    is_equal = sorted(words) == sorted(line.split("\t")[3] for line in lines)
    assert is_equal and len(lines) == len(records) and sample.has_correct_statistics()
