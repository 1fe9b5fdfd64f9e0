"""`certificates` and `doctor`, on files made for the purpose."""

import shutil
import stat
import subprocess

import pytest
from local_pool import FLOCKFORK_PATH, LocalPool


@pytest.fixture
def cli(tmp_path):
    return LocalPool(tmp_path / "no-pool")


def issue_files(cli, directory, *hosts, **options):
    arguments = ["--output-directory", directory, "--store", "127.0.0.1", *hosts]
    return cli.run_command("certificates", *arguments, **options)


def run_doctor(pool, host):
    """Checks the files of `host` from inside its namespace, where only the pool is reachable."""
    command = [FLOCKFORK_PATH, "doctor", "--config", pool.directory / host / "flockforkd.toml"]
    return pool.run_command("local", "exec", host, "--", *command, check=False)


def test_second_run_adds_a_host_to_the_same_authority(cli, tmp_path):
    issue_files(cli, tmp_path, "first=192.0.2.1")
    issue_files(cli, tmp_path, "second=192.0.2.2")

    assert (tmp_path / "first/ca.crt").read_text() == (tmp_path / "second/ca.crt").read_text()
    assert (tmp_path / "first/host.key").read_text() != (tmp_path / "second/host.key").read_text()
    file_names = sorted(path.name for path in (tmp_path / "second").iterdir())
    assert file_names == ["ca.crt", "flockforkd.toml", "host.crt", "host.key"]
    for key_path in (tmp_path / "ca.key", tmp_path / "second/host.key"):
        assert stat.S_IMODE(key_path.stat().st_mode) == 0o600


@pytest.mark.parametrize("host", ["a", "a=b", "../a=192.0.2.1", "a,DNS:b=192.0.2.1", "=192.0.2.1"])
def test_invalid_host_gets_no_certificate(cli, tmp_path, host):
    result = issue_files(cli, tmp_path / "files", host, check=False)
    assert result.returncode == 1 and "invalid host" in result.stderr
    assert list(tmp_path.rglob("host.*")) == []


def test_duplicate_host_or_member_is_refused(cli, tmp_path):
    result = issue_files(cli, tmp_path, "a=192.0.2.1", "a=192.0.2.2", check=False)
    assert result.returncode == 1 and "has two addresses" in result.stderr
    result = issue_files(cli, tmp_path, "--store=127.0.0.1", "a=192.0.2.1", check=False)
    assert result.returncode == 1 and "without duplicates" in result.stderr


def test_daemon_deletes_no_file_of_an_existing_directory(create_pool):
    pool = create_pool(1, network_only=True)
    path = pool.get_data_directory("host0") / "temporary/notes"
    path.parent.mkdir()
    path.touch()
    result = pool.run_command("local", "fault", "host0", "restart", check=False)
    assert path.exists() and "did not create and would delete" in result.stderr


def test_authority_without_its_key_is_not_replaced(cli, tmp_path):
    issue_files(cli, tmp_path)
    certificate = (tmp_path / "ca.crt").read_text()
    (tmp_path / "ca.key").unlink()

    assert "ca.key" in issue_files(cli, tmp_path, "a=192.0.2.1", check=False).stderr
    assert (tmp_path / "ca.crt").read_text() == certificate


def test_doctor_rejects_a_members_certificate_for_another_address(create_pool):
    pool = create_pool("010", network_only=True)
    assert (pool.directory / "host9").exists()  # The number is not octal.
    assert "IP address mismatch" not in run_doctor(pool, "store0").stdout
    for name in ("host.crt", "host.key"):
        shutil.copy(pool.directory / "store1" / name, pool.directory / "store0")
    assert "IP address mismatch" in run_doctor(pool, "store0").stdout


def test_doctor_names_each_failure_and_its_remedy(create_pool, tmp_path):
    pool = create_pool(1)
    healthy = run_doctor(pool, "host0")
    assert healthy.returncode == 0, healthy.stdout

    issue_files(pool, tmp_path)
    shutil.copy(tmp_path / "ca.crt", pool.directory / "host0")
    pool.inject_fault("store1", "kill")
    broken = run_doctor(pool, "host0")
    assert broken.stderr == "flockfork: failed checks: 2\n"
    assert "host.crt does not verify against" in broken.stdout
    assert "cannot connect: Connection refused\n         Start flockfork-store" in broken.stdout

    issue_files(pool, tmp_path, "foreign=192.0.2.1")
    for name in ("host.crt", "host.key"):
        shutil.copy(tmp_path / "foreign" / name, pool.directory / "host0")
    assert "TLS handshake with" in run_doctor(pool, "host0").stdout


@pytest.mark.parametrize("version", ["3.4.22", "3.5.23"])
def test_member_refuses_another_version_of_etcd(shared_pool, tmp_path, version):
    (tmp_path / "etcd").write_text(f"#!/bin/sh\necho etcd Version: {version}\n")
    (tmp_path / "etcd").chmod(0o755)
    environment = shared_pool.environment | {"PATH": f"{tmp_path}:/usr/bin"}
    command = ("store", "run", "--config", shared_pool.directory / "store0/flockforkd.toml")
    result = shared_pool.run_command(*command, env=environment, check=False)
    assert result.returncode == 1 and f'has version "{version}"' in result.stderr


def test_report_port_requires_a_certificate_of_the_pool(shared_pool):
    address = {row["host"]: row["address"] for row in shared_pool.read_json("local", "status")}
    script = f"""if True:
        import http.client, ssl, sys
        context = ssl.create_default_context(cafile="ca.crt")
        if sys.argv[1:]:
            context.load_cert_chain(*sys.argv[1:])
        connection = http.client.HTTPSConnection("{address['store0']}", 2381, context=context)
        connection.request("GET", "/v1/report")
        print(connection.getresponse().read())
    """
    command = ("local", "exec", "store1", "--", "/usr/bin/python3", "-c", script)
    options = {"cwd": shared_pool.directory / "store1", "check": False}
    result = shared_pool.run_command(*command, "host.crt", "host.key", **options)
    assert "is_current" in result.stdout, result.stderr
    assert shared_pool.run_command(*command, **options).stdout == ""


def test_doctor_reports_missing_privileges(cli):
    command = ["setpriv", "--bounding-set=-sys_ptrace", FLOCKFORK_PATH, "doctor"]
    result = subprocess.run(command, env=cli.environment, capture_output=True, text=True)
    assert result.returncode == 1
    assert "FAILED   privileges: this process lacks CAP_SYS_PTRACE" in result.stdout
