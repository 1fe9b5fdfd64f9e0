"""Jobs whose input and output are in S3 or behind HTTP."""

import contextlib
import json
import random
import signal
import ssl
import subprocess
import threading
from dataclasses import replace
from pathlib import Path

import pytest
from containers import create_image_directory
from local_pool import wait_until
from storage import storage_faults
from storage.fault_proxy import Response, create_s3_error
from storage.s3_server import ACCESS_KEY_ID, SECRET_ACCESS_KEY, run_s3_server
from storage.storage_jobs import SECRETS, create_copy_scenario, create_storage_job
from storage.storage_network import StorageNetwork

from promises.client import PREVIOUS_MAP_OUTPUT
from promises.map_scenarios import draw_sort_scenario

MULTIPART_RECORD_COUNT = 24_000
NO_KEYS = {"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": ""}


@pytest.fixture(scope="module")
def server(shared_pool):
    with run_s3_server(StorageNetwork(shared_pool)) as s3_server:
        yield s3_server


@pytest.fixture
def create_job(server, tmp_path):
    with contextlib.ExitStack() as stack:
        yield lambda *storages, scenario=create_copy_scenario(), **options: stack.enter_context(
            create_storage_job(server, tmp_path, scenario, *storages, **options)
        )


@contextlib.contextmanager
def block_phase(job, phase):
    is_released = threading.Event()

    def hold_request(request):
        is_released.wait()
        return job.proxy.forward_request(request)

    try:
        yield storage_faults.intercept_requests(job, phase, float("inf"), hold_request)
    finally:
        is_released.set()


@pytest.mark.parametrize("data_path", ["auto", "direct", "submitter"])
def test_data_path_selects_the_hosts_that_use_s3(create_job, data_path):
    job = create_job(scenario=create_copy_scenario(MULTIPART_RECORD_COUNT))
    job.assert_success(job.start_map(f"--data-path={data_path}"))
    assert any("partNumber=2&" in request.path for request in job.proxy.requests)
    for phase in ("read", "write"):
        assert (job.proxy.list_hosts(phase) == {"host0"}) == (data_path == "submitter")


def test_sorted_bam_gets_its_index_and_report_in_s3(create_job, tmp_path):
    job = create_job(scenario=draw_sort_scenario(random.Random(1), 3))
    job.write_content(f"{job.output_name}.csi", b"outdated")
    job.assert_success(job.start_map(f"--report={job.bucket_url}/report.json"))
    key = f"{tmp_path.name}.bam"
    keys = {name for name in job.server.list_keys(job.bucket_url) if not name.endswith(".fa")}
    assert keys == {key, f"{key}.bai", "report.json"}
    assert json.loads(job.read_content(f"{job.bucket_url}/report.json"))["fork_id"]
    (tmp_path / key).write_bytes(job.read_content(job.output_name))
    index = subprocess.check_output(["samtools", "index", "-o-", tmp_path / key])
    assert job.read_content(f"{job.output_name}.bai") == index


def test_empty_output_replaces_the_object(create_job):
    scenario = replace(create_copy_scenario(), command=["sed", "d", "{}"], expected_output=b"")
    job = create_job(scenario=scenario)
    job.assert_success(job.start_map())


def test_secrets_appear_nowhere(create_job, tmp_path):
    job = create_job("http")
    with block_phase(job, "write") as is_blocked:
        process = job.start_map("--data-path=direct", f"--report={tmp_path}/report.json")
        assert is_blocked.wait(120)
        texts = [Path(f"/proc/{process.pid}/cmdline").read_text()]
    texts += process.communicate(timeout=120)
    job.assert_success(process)
    texts.append((tmp_path / "report.json").read_text())
    fork_id = json.loads(texts[-1])["fork_id"]
    for command in ("jobs --json", "forks --json", f"inspect {fork_id} --json", f"logs {fork_id}"):
        texts.append(job.pool.run_command(*command.split()).stdout)
    texts.append(job.pool.run_etcdctl("store0", "get", "", "--prefix", errors="replace"))
    texts += [job.pool.read_daemon_log(f"host{index}") for index in range(5)]
    assert [text for text in texts if any(secret in text for secret in SECRETS)] == []


def test_https_input_needs_a_trusted_certificate(create_job, server, tmp_path):
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test"
    command += f" -keyout key -out certificate -addext subjectAltName=IP:{server.network.address}"
    subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "certificate", tmp_path / "key")
    job = create_job("http", "file", tls_context=context)
    job.assert_failure(job.start_map(), "certificate")
    job.variables["AWS_CA_BUNDLE"] = str(tmp_path / "certificate")
    job.assert_success(job.start_map("--data-path=direct"))


def test_clone_in_a_container_needs_no_library_but_a_network(create_job, site, tmp_path):
    programs = map(Path, ("/usr/bin/sed", "/usr/bin/perl"))  # The shim needs perl's libm.
    create_image_directory(tmp_path / "image", *programs)
    (tmp_path / "image/usr/lib64").symlink_to("lib")
    sandbox = site.format_bubblewrap(usr_directory=tmp_path / "image/usr")
    job = create_job(scenario=create_copy_scenario(MULTIPART_RECORD_COUNT))
    job.pool, program = site.pool, job.scenario.command
    job.scenario = replace(job.scenario, command=[*sandbox, *program])
    job.assert_failure(job.start_map("--max-attempts=1"), "use --data-path submitter")
    job.assert_success(job.start_map("--data-path=submitter"))
    job.scenario = replace(job.scenario, command=[*sandbox, "--share-net", *program])
    job.assert_success(job.start_map())
    assert job.proxy.list_hosts("write") != {"host0"}


def test_credential_process_renews_keys_that_expire(create_job, tmp_path):
    job = create_job()
    keys = [job.server.create_temporary_credentials() for _ in range(2)]
    (tmp_path / "keys").write_text(json.dumps(keys[0] | {"Expiration": "2000-01-01T00:00:00Z"}))
    (tmp_path / "new-keys").write_text(json.dumps(keys[1]))
    command = f"cd '{tmp_path}' && cat keys && cp new-keys keys"
    (tmp_path / "config").write_text(f"[default]\ncredential_process = {command}\n")
    job.variables |= NO_KEYS | {"AWS_CONFIG_FILE": f"{tmp_path}/config"}
    storage_faults.inject_stall(job, "read")  # Renewals are at least 1 s apart.
    job.assert_success(job.start_map())
    commit = next(request for request in job.proxy.requests if request.get_phase() == "commit")
    assert commit.headers["x-amz-security-token"] == keys[1]["SessionToken"]


def test_server_without_ranges_is_a_stream_that_survives_an_interruption(create_job):
    job = create_job("http", "file")
    text = job.scenario.expected_output
    job.proxy.handle_request = lambda _: Response(200, text)
    truncated = Response(200, text[:500_000], {"content-length": str(len(text))})
    is_injected = storage_faults.intercept_requests(job, "read", 2, lambda _: truncated)
    job.assert_failure(job.start_map("--data-path=direct"), "is a stream")
    job.assert_success(job.start_map())
    assert is_injected.is_set()


def test_profile_and_credential_process_give_the_keys(create_job, tmp_path):
    job = create_job()
    keys = job.server.create_temporary_credentials()
    (tmp_path / "keys.json").write_text(json.dumps({"Version": 1, **keys}))
    (tmp_path / "credentials").write_text(
        f"[static]\r\naws_access_key_id={ACCESS_KEY_ID}\r\n"
        f"aws_secret_access_key = {SECRET_ACCESS_KEY}"
    )
    (tmp_path / "config").write_text(
        f"[profile process]\ns3 =\n  region = ?\ncredential_process = cat '{tmp_path}/keys.json'\n"
        "[profile broken]\ncredential_process = false\n"
    )
    job.variables |= NO_KEYS | {"AWS_CONFIG_FILE": f"{tmp_path}/config"}
    job.variables |= {"AWS_SHARED_CREDENTIALS_FILE": f"{tmp_path}/credentials"}
    for profile, cause in (("absent", "AWS_PROFILE"), ("broken", "credential_process failed")):
        job.variables["AWS_PROFILE"] = profile
        job.assert_failure(job.start_map(), cause)
    for profile in ("static", "process"):
        job.variables["AWS_PROFILE"] = profile
        job.assert_success(job.start_map("--data-path=direct"))


@pytest.mark.parametrize(
    "variables, cause",
    [
        ({"AWS_SECRET_ACCESS_KEY": "wrong"}, "SignatureDoesNotMatch"),
        ({"AWS_ACCESS_KEY_ID": "wrong"}, "InvalidAccessKeyId"),
        ({"AWS_SESSION_TOKEN": "a\r\nb: c"}, "control character"),
        (NO_KEYS, "has no credentials"),
    ],
)
def test_wrong_credentials_name_the_cause(create_job, variables, cause):
    job = create_job()
    job.variables |= variables
    job.assert_failure(job.start_map(), cause)


@pytest.mark.parametrize("storage, cause", [("s3", "NoSuchKey"), ("http", "404")])
def test_missing_input_names_the_cause(create_job, storage, cause):
    job = create_job(storage)
    job.server.delete_object(job.input_names[0])
    job.assert_failure(job.start_map(), cause)


@pytest.mark.parametrize(
    "phase, status, code",
    [
        ("read", 400, "ExpiredToken"),
        ("write", 507, "XMinioStorageFull"),
        ("commit", 400, "XMinioAdminBucketQuotaExceeded"),
    ],
)
def test_permanent_error_keeps_the_earlier_output(create_job, phase, status, code):
    job = create_job()
    storage_faults.inject_error(job, phase, status, code)
    job.assert_failure(job.start_map(), code)


def test_temporary_errors_in_every_phase_only_delay(create_job):
    job = create_job()
    phases = ("describe", "read", "write", "list", "commit")
    events = [storage_faults.inject_truncated_reply(job, phase) for phase in phases]
    events += [storage_faults.inject_overload(job, phase) for phase in (*phases, "begin", "head")]
    job.assert_success(job.start_map())
    assert all(event.is_set() for event in events)


def test_commit_waits_for_a_part_that_is_being_replaced(create_job):
    job = create_job()
    storage_faults.intercept_requests(job, "list", 1, lambda _: Response(200, b"<Result/>"))
    error = create_s3_error(400, "InvalidPart")
    storage_faults.intercept_requests(job, "commit", 1, lambda _: error)
    job.assert_success(job.start_map())


def test_stall_of_30_seconds_only_delays(create_job):
    job = create_job()
    is_injected = storage_faults.inject_stall(job, "write", seconds=30)
    job.assert_success(job.start_map())
    assert is_injected.is_set()


@pytest.mark.parametrize("storage", ["s3", "http"])
def test_replaced_object_fails_the_job(create_job, storage):
    job = create_job(storage, scenario=create_copy_scenario(MULTIPART_RECORD_COUNT))
    storage_faults.inject_replacement(job)
    job.assert_failure(job.start_map(), "replaced")


def test_late_part_does_not_change_the_object(create_job):
    job = create_job(scenario=create_copy_scenario(MULTIPART_RECORD_COUNT))
    with storage_faults.pause_writer(job, max_seconds=300) as is_paused:
        job.assert_success(process := job.start_map())
    assert is_paused.is_set()
    job.assert_success(process)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_signal_leaves_no_upload(create_job, signal_number):
    job = create_job()
    with block_phase(job, "write") as is_blocked:
        process = job.start_map()
        assert is_blocked.wait(120) and job.count_partial_outputs() == 1
        process.send_signal(signal_number)
        wait_until(lambda: job.count_partial_outputs() == 0)
    assert job.read_output() == PREVIOUS_MAP_OUTPUT


def test_job_forks_again_after_its_workers_have_given_up_its_host(create_pool, tmp_path):
    pool = create_pool(4)
    scenario = create_copy_scenario(MULTIPART_RECORD_COUNT)
    with (
        run_s3_server(StorageNetwork(pool)) as server,
        create_storage_job(server, tmp_path, scenario, "file", "s3") as job,
    ):
        with block_phase(job, "write") as is_blocked:
            command = ("local", "exec", "host0", "--", pool.flockfork_path, "map")
            arguments = job.format_arguments("--fork-timeout-ms=60000")
            process = pool.start_command(*command, *arguments, env=pool.environment | job.variables)
            assert is_blocked.wait(120)
            (fork,) = pool.read_json("forks")
            pool.inject_fault("host0", "pause")

            def are_clones_final():
                clones = pool.read_json("inspect", fork["fork_id"])["members"]
                return all(clone["state"] == "failed" for clone in clones)

            wait_until(are_clones_final, timeout_seconds=120)
        pool.inject_fault("host0", "resume")
        job.assert_success(process)


def test_worker_aborts_the_upload_of_a_lost_submitter(create_pool, tmp_path):
    pool = create_pool(4)
    scenario = create_copy_scenario(MULTIPART_RECORD_COUNT)
    with (
        run_s3_server(StorageNetwork(pool)) as server,
        create_storage_job(server, tmp_path, scenario, "file", "s3") as job,
        block_phase(job, "write") as is_blocked,
    ):
        command = ("local", "exec", "host0", "--", pool.flockfork_path, "map")
        arguments = job.format_arguments("--fork-timeout-ms=60000")
        pool.start_command(*command, *arguments, env=pool.environment | job.variables)
        assert is_blocked.wait(120)
        for action in ("pause", "kill"):  # The cleanup process must not see the command's end.
            pool.inject_fault("host0", action)
        wait_until(lambda: job.count_partial_outputs() == 0, timeout_seconds=120)
        assert "host0" not in job.proxy.list_hosts("abort")


def test_detached_job_survives_its_controller_and_kill_aborts_its_upload(create_pool, tmp_path):
    pool = create_pool(5)
    scenario = create_copy_scenario(MULTIPART_RECORD_COUNT, clone_count=2)
    with (
        run_s3_server(StorageNetwork(pool)) as server,
        create_storage_job(server, tmp_path, scenario, "http", "s3") as job,
    ):
        for is_killed in (True, False):
            with block_phase(job, "write") as is_blocked:
                output, error = job.start_map("--detach").communicate(timeout=120)
                assert (job_id := output.strip()) and is_blocked.wait(120), error
                records = pool.run_etcdctl("store0", "get", "", "--prefix", errors="replace")
                assert not any(secret in records for secret in SECRETS)
                if is_killed:
                    pool.run_command("kill", job_id)
                    assert job.count_partial_outputs() == 0
                    assert job.read_output() == PREVIOUS_MAP_OUTPUT
                else:
                    pool.inject_fault(pool.read_json("inspect", job_id)["controller_host"], "kill")
        job.assert_success(pool.start_command("wait", job_id))
