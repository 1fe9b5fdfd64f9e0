"""The filters of `flockfork map` see the submitter's files, wherever the parent is."""

import sys
import tempfile
from pathlib import Path

import pytest
from file_views import AS_USER, GROUP_ID, USER_ID, run_view_pool
from local_pool import wait_until
from test_containers import LANDLOCK_SCRIPT

READS = "".join(f">read{index}\n{'ACGT' * 25}\n" for index in range(1000))
EXPECTED_OUTPUT = READS.replace("read", "own")


def write_script(view, host, replacement):
    script = f"#!/bin/sh\nsed s/read/{replacement}/"
    view.run_script(f"echo '{script}' > rename; chmod 755 rename", host=host)


def format_job(view, *options, suffix=".out"):
    """Returns the arguments of a job whose input and output all hosts share."""
    input_path = view.shared_directory / f"{view.directory.name}.fa"
    if not input_path.exists():
        input_path.write_text(READS)
    output_path = input_path.with_suffix(suffix)
    paths = [f"--input={input_path}", f"--output={output_path}"]
    return ["map", "--clones=2", "--assume-independent", *paths, *options], output_path


def create_remote_directory(view, host):
    command = ["local", "exec", host, "--", "install", "-d", "-m", "1777", view.directory]
    view.pool.run_command(*command)


def start_parent(view, *options):
    """Starts it on host1, where the filter's path leads to another script."""
    create_remote_directory(view, "host1")
    write_script(view, "host1", "foreign")
    name = view.directory.name
    arguments = ["serve", name, "--host=host1", *options, "--", "cat", "{}"]
    parent = view.start_flockfork(*arguments, host="host1")
    assert parent.stdout.readline() == "ready\n", parent.communicate()
    return parent, f"--parent={name}"


@pytest.mark.parametrize("parent_kind", ["own", "own-detached", "attached", "detached"])
def test_filter_sees_files_of_submitter(view, parent_kind):
    is_detached = parent_kind.endswith("detached")
    options = ["--", "cat", "{}"]
    parent = None
    if not parent_kind.startswith("own"):
        parent, parent_option = start_parent(view, *["--detach"] * is_detached)
        options = [parent_option]
    write_script(view, "host0", "own")
    filters = ["--input-filter=./rename", "--output-filter=sed s/^$BASE/N/"]
    arguments, output_path = format_job(view, *filters, *["--detach"] * is_detached, *options)
    result = view.run_program("env", "BASE=A", view.pool.flockfork_path, *arguments)
    if is_detached:
        view.pool.run_command("wait", result.stdout.strip())
    assert output_path.read_text() == EXPECTED_OUTPUT.replace("\nA", "\nN")
    if parent is not None:
        parent.terminate()


def test_filter_has_identity_of_submitter(view):
    flockfork_path = view.site.pool.flockfork_path
    prefix = [*AS_USER[:-1], "--clear-groups", flockfork_path]
    serve = ["serve", view.directory.name, "--detach", "--", "cat", "{}"]
    view.run_program(*prefix, *serve)
    view.run_script("install -m 600 /dev/null private")
    command = "cat > /dev/null; id -u; id -G; cat private 2>&1; echo ${AWS_SECRET_ACCESS_KEY-none}"
    options = [f"--output-filter={command}", "--allow-split-dependence"]
    arguments, output_path = format_job(view, *options, f"--parent={view.directory.name}")
    view.run_program("env", "AWS_SECRET_ACCESS_KEY=secret", *AS_USER, flockfork_path, *arguments)
    assert set(output_path.read_text().splitlines()) == {
        str(USER_ID),
        f"{GROUP_ID} {GROUP_ID + 1}",
        "cat: private: Permission denied",
        "none",
    }


def test_filter_keeps_sandbox_of_submitter(view):
    sandbox = ["bwrap", "--dev-bind", "/", "/", "--tmpfs", view.directory / "hidden"]
    view.run_script("mkdir hidden; touch hidden/file")
    options = ["--output-filter=cat; ls hidden", "--allow-split-dependence"]
    arguments, output_path = format_job(view, *options)
    view.run_program(*sandbox, view.pool.flockfork_path, *arguments, "--", "cat", "{}")
    assert output_path.read_text() == READS


@pytest.mark.parametrize(
    "sandbox",
    [["unshare", "--net"], [sys.executable, "-c", LANDLOCK_SCRIPT]],
    ids=["net", "landlock"],
)
def test_filter_cannot_leave_sandbox_through_parent(view, sandbox):
    _, parent_option = start_parent(view, "--detach")
    arguments, output_path = format_job(view, "--input-filter=cat", parent_option)
    result = view.run_program(*sandbox, view.pool.flockfork_path, *arguments, check=False)
    assert "runs in a sandbox, which a filter would lack" in result.stderr
    assert not output_path.exists()


def test_profile_vouches_for_filter_of_resident_parent(view):
    _, parent_option = start_parent(view, "--detach")
    view.run_script("""printf '[sed]\\nprocess = "sed"\\nvouched_filters = ["s/*"]' > sed.toml""")
    options = ["--input-filter=sed s/read/own/", "--profile=sed.toml", parent_option]
    arguments, output_path = format_job(view, *options)
    arguments.remove("--assume-independent")
    prefix = ["env", "-u", "FLOCKFORK_ASSUME_INDEPENDENT"]
    view.run_program(*prefix, view.pool.flockfork_path, *arguments)
    assert output_path.read_text() == EXPECTED_OUTPUT


def test_filter_runs_outside_container_of_program(view):
    sandbox = ["bwrap", "--dev-bind", "/", "/", "--tmpfs", view.directory / "hidden"]
    write_script(view, "host0", "own")
    view.run_script("mkdir hidden; mv rename hidden")
    arguments, output_path = format_job(view, "--input-filter=hidden/rename")
    view.run_flockfork(*arguments, "--", *sandbox, "cat", "{}")
    assert output_path.read_text() == EXPECTED_OUTPUT


def test_detached_job_waits_only_for_files_that_its_submitter_alone_has(run_pool):
    # Filters have their host's /run.
    with run_view_pool(run_pool, 5) as pool, tempfile.TemporaryDirectory(dir="/run") as directory:
        view = pool.create_subdirectory("work")
        _, parent_option = start_parent(view, "--detach")
        write_script(view, "host0", "own")
        gate_path = Path(directory, "gate")
        jobs = []
        for command in ["sed s/read/own/", "./rename"]:
            option = f"--input-filter=until [ -e {gate_path} ]; do sleep 0.05; done; {command}"
            options = ["--detach", "--allow-split-dependence", parent_option, option]
            arguments, output_path = format_job(view, *options, suffix=f".{len(jobs)}")
            jobs.append((view.run_flockfork(*arguments).stdout.strip(), output_path))
        view.pool.inject_fault("host0", "kill")
        gate_path.touch()
        view.pool.run_command("wait", jobs[0][0])
        reason = f"waiting for {view.directory}/rename, which only host0 has"
        wait_until(lambda: view.pool.read_json("inspect", jobs[1][0])["wait_reason"] == reason)
        view.pool.inject_fault("host0", "restart")
        view.pool.run_command("wait", jobs[1][0])
        assert [output_path.read_text() for _, output_path in jobs] == [EXPECTED_OUTPUT] * 2
