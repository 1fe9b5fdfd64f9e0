"""URLs that name no input."""

import pytest
from storage.fault_proxy import Response, run_fault_proxy
from storage.storage_network import StorageNetwork


def run_failing_job(pool, directory, input_value):
    arguments = ("map", "--clones=1", f"--input={input_value}", "--output=out", "--", "cat", "{}")
    environment = pool.environment | {"no_proxy": "*"}
    process = pool.start_command(*arguments, cwd=directory, env=environment)
    error = process.communicate(timeout=300)[1]
    assert process.returncode == 1 and not list(directory.iterdir()), error
    return error


@pytest.mark.parametrize("status", [202, 204])
def test_reply_without_content_is_no_empty_input(shared_pool, tmp_path, status):
    with run_fault_proxy(StorageNetwork(shared_pool)) as proxy:
        proxy.handle_request = lambda _: Response(status, headers={"content-length": "0"})
        error = run_failing_job(shared_pool, tmp_path, f"{proxy.endpoint_url}/reads.fq")
    assert f"reads.fq: status {status}" in error


@pytest.mark.parametrize("scheme", ["ftp", " http"])
def test_unknown_scheme_reveals_no_secret(shared_pool, tmp_path, scheme):
    error = run_failing_job(shared_pool, tmp_path, f"{scheme}://user:Hidden1@127.0.0.1/a?Hidden1")
    assert f"not '{scheme}://'" in error
    assert "Hidden1" not in error + shared_pool.run_command("jobs", "--json").stdout


def test_map_runs_no_exit_handler_of_a_library(shared_pool, tmp_path):
    """Threads that read a URL can outlive the job, and crash after OpenSSL's cleanup."""
    environment = shared_pool.environment | {"LD_DEBUG": "files", "no_proxy": "*"}
    arguments = ("map", "--clones=1", "--input=absent", "--output=out", "--", "cat", "{}")
    error = shared_pool.run_command(*arguments, cwd=tmp_path, env=environment, check=False).stderr
    assert "cannot open input" in error and "calling init" in error and "calling fini" not in error
