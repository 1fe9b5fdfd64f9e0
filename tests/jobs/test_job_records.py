"""Records of attached and detached jobs, on a pool without faults."""

import json
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from jobs.job_samples import Sample
from jobs.job_site import HOST_SETTINGS, list_temporary_files, open_job_site
from local_pool import wait_until
from map_jobs import MapJob, generate_reads, get_aligner_command
from storage.s3_server import SECRET_ACCESS_KEY, format_s3_variables, run_s3_server
from storage.storage_network import StorageNetwork
from test_containers import LANDLOCK_SCRIPT

OWNER_UID = 61001
OTHER_UID = 61011


@pytest.fixture(scope="module")
def site(create_module_pool):
    pool = create_module_pool(4, settings=HOST_SETTINGS)
    with open_job_site(pool) as job_site:
        yield job_site


@pytest.mark.parametrize("options", [[], ["--detach"]])
def test_every_command_takes_the_id_of_a_job(site, options):
    sample = site.create_sample(".bam")
    site.run_map(sample, "--priority=high", *options)
    job_id = wait_until(lambda: site.list_jobs(sample))[0]["job_id"]
    site.assert_job_succeeds(job_id, sample)
    (row,) = site.list_jobs(sample)
    assert (row["state"], row["priority"], row["uid"]) == ("succeeded", "high", 0)
    assert (row["inputs"], row["read_count"]) == ([str(sample.input_path)], 100)
    assert row["submitted_at"] <= row["started_at"] <= row["finished_at"]
    assert row in site.pool.read_json("jobs", "--state=succeeded")
    assert row not in site.pool.read_json("jobs", "--state=failed")
    assert json.loads(sample.report_path.read_text())["fork_id"] == row["fork_id"]
    assert site.pool.read_json("inspect", job_id[:-3])["job_id"] == job_id
    assert "100 reads" in site.run_command("logs", job_id).stdout
    assert row["fork_id"] in site.run_command("report", job_id).stdout
    site.run_command("remove", job_id)
    assert not site.list_jobs(sample) and sample.output_path.exists()
    assert "there is no job" in site.run_command("inspect", job_id, check=False).stderr


def test_prefix_of_a_jobs_id_can_end_within_its_user_id(site):
    sample = site.create_sample()
    site.run_map(sample, "--", site.aligner_path, "{}", uid=61234)
    job_id = wait_until(lambda: site.list_jobs(sample))[0]["job_id"]
    assert job_id.endswith("-61234")
    for uid in (0, 61234):
        site.run_command("wait", job_id[:-2], uid=uid)
    result = site.run_command("inspect", job_id[:-2], uid=61235, check=False)
    assert "permission denied" in result.stderr


@pytest.mark.parametrize("options", [[], ["--detach"]])
@pytest.mark.parametrize("cause", ["cannot open input", "exited with status 1"])
def test_failed_job_has_a_record_and_a_report(site, options, cause):
    sample = site.create_sample(command="fail")
    if cause == "cannot open input":
        sample.input_path.unlink()
    site.run_map(sample, *options, check=False)
    job_id = wait_until(lambda: site.list_jobs(sample))[0]["job_id"]
    result = site.run_command("wait", job_id, check=False)
    assert result.returncode == 1 and cause in result.stderr
    report = json.loads(sample.report_path.read_text())
    for row in (*site.list_jobs(sample), report):
        assert (row["job_id"], row["state"]) == (job_id, "failed")
        assert cause in row["failure_reason"]
    assert cause in site.run_command("logs", job_id).stdout
    assert "<html" in site.run_command("report", job_id).stdout
    assert not sample.output_path.exists() and not list_temporary_files(sample)


def test_report_of_a_failed_job_overwrites_no_input(site):
    sample = site.create_sample()
    sample.report_path = sample.input_path
    assert "would overwrite" in site.run_map(sample, check=False).stderr
    assert sample.input_path.read_text().startswith("@")


@pytest.mark.parametrize("state", ["killed", "failed"])
def test_attached_job_ends_by_a_kill_or_with_its_process(site, state):
    sample, _ = site.create_gated_sample()
    process = site.start_map("host1", sample)
    job_id = site.wait_until_running(sample)["job_id"]
    if state == "killed":
        site.run_command("kill", job_id)
        assert "was killed" in process.communicate(timeout=60)[1]
    process.kill()
    assert site.run_command("wait", job_id, check=False).returncode == 1
    assert [row["state"] for row in site.list_jobs(sample)] == [state]


def test_kill_deletes_the_partial_output_without_the_input_directory(site):
    sample, _ = site.create_gated_sample()
    input_directory = sample.input_path.parent / "inputs"
    input_directory.mkdir()
    sample.input_path = sample.input_path.rename(input_directory / "reads.fq")
    job_id = site.submit_job(sample)
    site.wait_until_running(sample)
    wait_until(lambda: list_temporary_files(sample))
    shutil.rmtree(input_directory)
    site.run_command("kill", job_id)
    assert not list_temporary_files(sample)
    assert json.loads(sample.report_path.read_text())["job_id"] == job_id


def test_record_has_no_secret_of_a_url_in_the_command(site):
    sample = site.create_sample()
    sample.input_path = "ftp://user:SECRET@127.0.0.1/reads.fq?signature=SECRET"
    site.run_map(sample, "--", site.aligner_path, sample.input_path, check=False)
    (row,) = wait_until(lambda: site.list_jobs(sample))
    assert row["command"].endswith("ftp://127.0.0.1/reads.fq") and "SECRET" not in str(row)


def test_job_key_starts_one_job_until_that_is_killed(site):
    sample, gate_path = site.create_gated_sample()
    with ThreadPoolExecutor() as executor:
        (job_id,) = set(
            executor.map(
                lambda index: site.submit_job(sample, "--job-key=a/b", f"--host=host{index}"),
                range(4),
            )
        )
    conflict = site.run_map(site.create_sample(), "--detach", "--job-key=a/b", check=False)
    assert "other inputs or another output" in conflict.stderr
    site.wait_until_running(sample)
    site.run_command("kill", job_id)
    assert not list_temporary_files(sample)
    assert json.loads(sample.report_path.read_text())["state"] == "killed"

    gate_path.unlink()
    second_job_id = site.submit_job(sample, "--job-key=a/b")
    site.assert_job_succeeds(second_job_id, sample)
    assert site.submit_job(sample, "--job-key=a/b") == second_job_id
    assert [row["state"] for row in site.list_jobs(sample)] == ["killed", "succeeded"]


def test_only_the_first_queued_jobs_have_controllers_and_all_start_by_priority(site):
    options = ("--cores=1", "--clone-hosts=host2")
    blocking_sample, gate_path = site.create_gated_sample()
    site.submit_job(blocking_sample, "--priority=high", *options)
    assert site.wait_until_running(blocking_sample)["controller_host"] == "host2"

    def submit_job(priority):
        return site.submit_job(site.create_sample(), f"--priority={priority}", *options)

    def count_queued_forks():
        return [fork["state"] for fork in site.pool.read_json("forks")].count("queued")

    job_ids = []
    for priority in ("low", "normal", "high"):
        job_ids.append(submit_job(priority))
        wait_until(lambda: count_queued_forks() == len(job_ids), 120)
    job_ids.insert(0, submit_job("low"))
    expiring_job_id = site.submit_job(site.create_sample(), "--queue-timeout-seconds=0.2", *options)
    assert "queue timeout" in site.run_command("wait", expiring_job_id, check=False).stderr
    assert not site.pool.read_json("inspect", job_ids[0])["fork_id"]
    gate_path.unlink()
    for job_id in job_ids:
        site.run_command("wait", job_id)
    start_times = [site.pool.read_json("inspect", job_id)["started_at"] for job_id in job_ids]
    assert start_times == sorted(start_times, reverse=True)


def test_job_reads_an_input_of_a_group_that_its_parent_lacks(site):
    options = {"executable": site.flockfork_path, "cwd": site.directory, "extra_groups": []}
    command = ["serve", "early", "--detach", "--", site.aligner_path, "{}"]
    site.pool.run_command(*command, user=OWNER_UID, group=OWNER_UID, **options)
    sample = site.create_sample()
    shutil.chown(sample.input_path, group=OWNER_UID + 1)
    sample.input_path.chmod(0o640)
    arguments = ["map", "--detach", "--parent=early", "--clones=1", *sample.format_options()]
    site.assert_job_succeeds(site.run_command(*arguments, uid=OWNER_UID).stdout.strip(), sample)
    site.run_command("remove-parent", "early", uid=OWNER_UID)


def test_job_with_a_program_runs_as_its_submitter_and_is_private(site):
    sample, gate_path = site.create_gated_sample()
    shutil.chown(sample.input_path, group=OWNER_UID + 1)
    sample.input_path.chmod(0o640)
    job_id = site.submit_job(sample, "--", site.aligner_path, "{}", uid=OWNER_UID, umask=0o027)
    assert job_id in site.run_command("jobs", uid=OWNER_UID).stdout
    assert site.run_command("jobs", "--json", uid=OTHER_UID).stdout == "[]\n"
    for command in ("wait", "inspect", "logs", "report", "kill", "remove"):
        result = site.run_command(command, job_id, uid=OTHER_UID, check=False)
        assert "permission denied" in result.stderr
    gate_path.unlink()
    site.assert_job_succeeds(job_id, sample)
    status = sample.output_path.stat()
    assert (status.st_uid, status.st_gid, status.st_mode & 0o777) == (OWNER_UID, OWNER_UID, 0o640)
    keys = site.pool.run_etcdctl("store0", "get", "--prefix", "--keys-only", "/flockfork/").split()
    assert [key for key in keys if job_id in key] == [f"/flockfork/job-service/finished/{job_id}"]


def test_detach_is_refused_for_what_the_pool_cannot_do(site):
    def read_refusal(sample: Sample, *options: str, prefix: tuple[str, ...] = ()) -> str:
        arguments = site.format_map_arguments(sample, "--detach", *options)
        command = ("local", "exec", "host0", "--", *prefix, site.flockfork_path, *arguments)
        result = site.run_command(*command, check=False)
        assert result.returncode == 1 and not result.stdout
        return str(result.stderr)

    for name in ("input_path", "output_path", "report_path"):
        sample = site.create_sample()
        setattr(sample, name, "-")
        assert "is a stream" in read_refusal(sample)
    sample = site.create_sample()
    assert "wrapper" in read_refusal(sample, "--", "sh", "-c", f"{site.aligner_path} {{}}; true")
    script_path = sample.input_path.with_name("STAR_align.sh")
    script_path.write_text(f'#!/bin/sh\n{site.aligner_path} "$1"; true\n')
    script_path.chmod(0o755)
    assert "wrapper" in read_refusal(sample, "--", str(script_path), "{}")
    assert "network namespace" in read_refusal(sample, prefix=("unshare", "--net"))
    assert "container" in read_refusal(sample, prefix=("unshare", "--pid", "--fork"))
    assert "Landlock" in read_refusal(sample, prefix=(sys.executable, "-c", LANDLOCK_SCRIPT))


def test_detach_is_refused_for_files_of_the_submitting_host(view):
    view.run_script(f"touch reads {view.shared_directory}/reads")
    shared_paths = {name: view.shared_directory / name for name in ("reads", "output", "report")}
    for name in shared_paths:
        paths = shared_paths | {name: name}
        options = "--input={reads} --output={output} --report={report}".format(**paths).split()
        result = view.run_flockfork(
            "map", "--detach", "--clones=1", *options, "--", "cat", "{}", check=False
        )
        assert f"{name} is on a file system that only the submitting host has" in result.stderr


def test_detached_job_writes_merged_files(site, index_directory, tmp_path):
    command = [*get_aligner_command("kraken2", index_directory), "--report", "taxa.txt"]
    job = MapJob(tmp_path, command, generate_reads()[:1], clone_count=2)
    site.run_command("wait", job.run_map(site.pool, "--detach").stdout.strip())
    assert job.read_output_lines() == job.run_standalone()
    assert (tmp_path / "taxa.txt").read_text() == (tmp_path / "standalone/taxa.txt").read_text()


def test_credentials_are_in_two_files_of_root_until_the_job_ends(site):
    def list_secret_files() -> list[Path]:
        directories = map(site.pool.get_data_directory, ("host0", "host1", "host2", "host3"))
        return [path for directory in directories for path in directory.glob("job-replicas/*.spec")]

    sample, gate_path = site.create_gated_sample()
    output_path = sample.output_path
    with run_s3_server(StorageNetwork(site.pool)) as server:
        sample.output_path = f"{server.create_bucket()}/output.sam"
        environment = site.pool.environment | format_s3_variables(server.endpoint_url)
        job_id = site.submit_job(sample, env=environment)
        site.wait_until_running(sample)
        assert [path.stat().st_mode & 0o777 for path in list_secret_files()] == [0o600, 0o600]
        records = site.pool.run_etcdctl("store0", "get", "--prefix", "/", errors="replace")
        assert job_id in records and SECRET_ACCESS_KEY not in records
        site.run_command("kill", job_id)
        assert server.count_uploads(sample.output_path) == 0

        gate_path.unlink()
        site.run_command("wait", site.submit_job(sample, env=environment))
        output_path.write_bytes(server.read_object(sample.output_path))
    sample.output_path = output_path
    assert sample.has_correct_output()
    wait_until(lambda: not list_secret_files())
