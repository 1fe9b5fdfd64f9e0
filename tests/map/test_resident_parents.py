"""`flockfork serve`, `parents` and `map --parent`, and a job in `top` and `report`."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from local_pool import BUILD_DIRECTORY, FLOCKFORK_PATH, get_guest_path, wait_until
from map_jobs import ALIGNERS, READ_COUNT, MapJob, get_aligner_command
from parent_client import CLONE_COUNT, EXPECTED_OUTPUT, MATES, PROGRAM, SCRIPT, Client
from parent_client import read_error, read_output


@pytest.fixture
def client(shared_pool, tmp_path):
    return Client(shared_pool, tmp_path)


@pytest.mark.parametrize("name", ALIGNERS)
def test_concurrent_jobs_from_any_host_equal_jobs_with_their_own_parent(
    client, index_directory, name
):
    def remove_command_lines(lines):
        return [line for line in lines if not line.startswith(("@PG", "@CO"))]

    command = get_aligner_command(name, index_directory, is_paired=True)
    parent = client.start_ready_parent(command=command)
    samples = [
        MapJob(client.directory / f"sample{index}", command, tuple(m[index::3] for m in MATES))
        for index in range(3)
    ]
    jobs = [
        client.start_job(
            f"--host=host{index}",
            f"--file-prefix=sample{index}.",
            inputs=[f"sample{index}/reads{n}" for n in "12"],
        )
        for index in range(3)
    ]
    for job, sample in zip(jobs, samples):
        lines = read_output(job).splitlines()
        sample.run_map(client.pool)
        assert remove_command_lines(lines) == remove_command_lines(sample.read_output_lines())
    parent.terminate()


def test_hosts_are_warm_for_a_copy_of_an_index_but_not_for_one_of_similar_size(
    shared_pool, tmp_path_factory
):
    script = "import sys; index = open('index', 'rb').read(); print(end=open(sys.argv[1]).read())"
    index = os.urandom(16 << 20)
    clients = []
    for contents in (index, index, os.urandom(len(index) + 1)):
        clients.append(Client(shared_pool, tmp_path_factory.mktemp("warmth")))
        (clients[-1].directory / "index").write_bytes(contents)
        clients[-1].start_ready_parent(command=[sys.executable, "-c", script, "{}"])
    original, copy, other = clients
    assert read_output(original.start_job()) == "".join(MATES[0])
    wait_until(lambda: copy.list_parents()[0]["warm_host_count"] > 0)
    assert other.list_parents()[0]["warm_host_count"] == 0


def test_listing_describes_the_parent(client):
    client.start_ready_parent(host="host1")
    assert read_output(client.start_job()) == EXPECTED_OUTPUT
    wait_until(lambda: client.list_parents()[0]["warm_host_count"] >= CLONE_COUNT)
    (row,) = client.list_parents()
    assert (row["host"], row["command"]) == ("host1", " ".join(PROGRAM))
    assert row["image_bytes"] > 8 << 20


def test_unusable_commands_are_refused(client):
    assert f'no resident parent "{client.name}"' in read_error(client.start_job())
    assert "write {} where" in read_error(client.start_parent(command=["cat"]))
    assert "before it reached" in read_error(client.start_parent(command=["true", "{}"]))
    client.start_ready_parent()
    (client.directory / "mates.fq").write_text("".join(MATES[1]))
    assert "has one input" in read_error(client.start_job("--input=mates.fq"))
    for options in (["--", "cat", "{}"], ["--fork-at=read"]):
        assert "excludes" in client.start_job(*options).communicate()[1]


def test_split_dependent_parent_is_refused(client):
    client.start_ready_parent(command=["sed", "-n", "$=", "{}"])
    assert "depends on where the input is cut" in read_error(client.start_job())


@pytest.mark.parametrize("victim", ["command", "program"])
def test_name_is_in_use_until_its_parent_dies(client, victim):
    parent = client.start_ready_parent()
    assert "already in use" in read_error(client.start_parent(host="host1"))
    program_pid = int(Path(f"/proc/{parent.pid}/task/{parent.pid}/children").read_text())
    os.kill(parent.pid if victim == "command" else program_pid, signal.SIGKILL)
    parent.communicate(timeout=60)  # The program has the same standard error.
    assert parent.returncode != 0 and not client.list_parents()
    client.start_ready_parent(host="host1")
    assert read_output(client.start_job()) == EXPECTED_OUTPUT


@pytest.mark.parametrize(
    "change",
    [
        "touch -r index times; printf two 1<>index; touch -r times index",
        "printf two >new; touch -r index new; mv new version1",
        "printf two >version2; ln -sf version2 index",
        "rm version1",
        "ln version1 link; touch -r index times; printf two 1<>link; touch -r times link",
    ],
)
def test_job_is_refused_after_the_index_has_changed(client, change):
    (client.directory / "index").rename(client.directory / "version1")
    (client.directory / "index").symlink_to("version1")
    client.start_ready_parent()
    assert read_output(client.start_job()) == EXPECTED_OUTPUT
    subprocess.run(change, shell=True, cwd=client.directory, check=True)
    assert f"{client.directory}/index has changed" in read_error(client.start_job())


def test_large_index_can_be_linked_once_the_parent_is_ready(client):
    script = "import sys; index = open('index', 'rb').read(); print(end=open(sys.argv[1]).read())"
    (client.directory / "index").write_bytes(b"a" * (128 << 20))
    client.start_ready_parent(command=[sys.executable, "-c", script, "{}"])
    os.link(client.directory / "index", client.directory / "link")
    assert read_output(client.start_job()) == "".join(MATES[0])


def test_change_of_only_the_change_time_refuses_no_job(client):
    def change_index(script):
        subprocess.run(script, shell=True, cwd=client.directory, check=True)

    client.start_ready_parent()
    for script in ("ln index link", "rm link; chmod 600 index"):
        change_index(script)
        assert read_output(client.start_job()) == EXPECTED_OUTPUT
    change_index("touch -r index times; printf two 1<>index; touch -r times index")
    assert f"{client.directory}/index has changed" in read_error(client.start_job())


def test_only_files_that_the_command_has_loaded_count(client):
    script = """set -e; cat source >index; echo 1 >scratch; cat scratch >>log; rm scratch
        echo 1 >count; read count <count; echo 2 >count; exec "$@" """
    (client.directory / "source").write_text("one")
    (client.directory / "log").touch()
    client.start_ready_parent(command=["sh", "-c", script, "sh", *PROGRAM])
    (client.directory / "log").write_text("rotated")
    assert read_output(client.start_job()) == EXPECTED_OUTPUT
    (client.directory / "source").write_text("two")
    assert "/source has changed" in read_error(client.start_job())


@pytest.mark.parametrize(
    "script",
    [
        "cat LINK/index >/dev/null",
        "(cd LINK && cat index >/dev/null)",
        "cat $(realpath LINK/index) >/dev/null",
    ],
)
def test_job_is_refused_after_a_link_to_a_directory_has_changed(client, script):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        link = Path(directory, "current")
        link.symlink_to(client.directory)
        script = script.replace("LINK", str(link)) + '; exec "$@"'
        client.start_ready_parent(command=["sh", "-c", script, "sh", *PROGRAM])
        assert read_output(client.start_job()) == EXPECTED_OUTPUT
        link.unlink()
        link.symlink_to(directory)
        assert re.search(f"{link}(/index)? has changed", read_error(client.start_job()))


@pytest.mark.parametrize(
    "script",
    [
        'env -i cat model >/dev/null; exec "$@"',
        'LD_PRELOAD=$LD_PRELOAD:./model exec "$@"',
        'busybox cat model >/dev/null; exec "$@"',
        'echo model | busybox xargs cat >/dev/null; exec "$@"',
        """busybox sh -c 'cat mod?l >/dev/null; "$@"; true' sh "$@" """,
        """busybox sh -c 'cat model >/dev/null; "$@"; true' sh "$@" """,
    ],
)
def test_file_that_is_read_without_the_shim_counts(client, script):
    shutil.copy("/usr/lib/x86_64-linux-gnu/libresolv.so.2", client.directory / "model")
    client.start_ready_parent(command=["bash", "-c", script, "bash", *PROGRAM])
    assert read_output(client.start_job()) == EXPECTED_OUTPUT
    subprocess.run("cp model new; mv new model", shell=True, cwd=client.directory, check=True)
    assert "/model has changed" in read_error(client.start_job())


@pytest.mark.parametrize("name", ["python", "library"])
def test_job_is_refused_after_a_link_to_its_release_has_changed(client, name):
    library_path = "/usr/lib/x86_64-linux-gnu/libresolv.so.2"
    for release in ("first", "second"):
        (client.directory / release).mkdir()
        shutil.copy(sys.executable, client.directory / release / "python")
        shutil.copy(library_path, client.directory / release / "library")
    (client.directory / "current").symlink_to("first")
    load_statement = f"import ctypes; ctypes.CDLL('{client.directory}/current/library')"
    library_user = [sys.executable, "-c", load_statement + SCRIPT, "{}"]
    command = ["current/python", *PROGRAM[1:]] if name == "python" else library_user
    client.start_ready_parent(command=command)
    assert read_output(client.start_job()) == EXPECTED_OUTPUT
    subprocess.run(["ln", "-sfn", "second", client.directory / "current"], check=True)
    assert f"current/{name} has changed" in read_error(client.start_job())


def test_job_is_refused_after_its_program_was_replaced_during_the_load(client):
    shutil.copy(sys.executable, client.directory / "python")
    setup = "import os, time; os.mkdir('loading')\nwhile os.path.isdir('loading'): time.sleep(0.1)"
    client.start_parent(command=["./python", "-c", setup + SCRIPT, "{}"])
    wait_until((client.directory / "loading").exists)
    script = "cp python next; mv next python; rmdir loading"
    subprocess.run(script, shell=True, cwd=client.directory, check=True)
    assert "python has changed" in read_error(client.start_job())


def test_file_that_is_opened_for_reading_and_appending_counts(client):
    script = SCRIPT.replace('"index") as file:', '"index", "a+") as file:\n    file.seek(0)')
    client.start_ready_parent(command=[sys.executable, "-c", script, "{}"])
    assert read_output(client.start_job()) == EXPECTED_OUTPUT
    (client.directory / "index").write_text("two")
    assert "/index has changed" in read_error(client.start_job())


def test_job_is_refused_after_the_source_of_a_bind_mount_is_replaced(client):
    script = "mkdir source data; cp index source"
    subprocess.run(script, shell=True, cwd=client.directory, check=True)
    sandbox = f"bwrap --dev-bind / / --ro-bind source {client.directory}/data env --chdir data"
    client.start_ready_parent(command=[*sandbox.split(), *PROGRAM])
    assert read_output(client.start_job()) == EXPECTED_OUTPUT
    subprocess.run("mv source old; cp -r old source", shell=True, cwd=client.directory, check=True)
    assert "/source has changed" in read_error(client.start_job())


def test_deletion_by_another_process_during_the_load_counts(client):
    script = 'cat source >loading; while [ -e source ]; do sleep 0.02; done; exec "$@"'
    (client.directory / "source").write_text("one")
    (client.directory / "loading").touch()
    client.start_parent(command=["sh", "-c", script, "sh", *PROGRAM])
    wait_until((client.directory / "loading").read_text)
    (client.directory / "source").unlink()
    assert "/source has changed (it is missing)" in read_error(client.start_job())


def test_arguments_of_a_launcher_without_the_shim_do_not_count(client):
    (client.directory / "summary").write_text("earlier")
    script = 'exec env -u LD_PRELOAD env LD_PRELOAD="$LD_PRELOAD" "$@" summary'
    client.start_ready_parent(command=["sh", "-c", script, "sh", *PROGRAM])
    (client.directory / "summary").unlink()
    assert read_output(client.start_job()) == EXPECTED_OUTPUT


def test_open_output_that_the_program_has_created_is_ignored(client):
    script = "open('part', 'w').close(); part = open('part', 'r+')" + SCRIPT
    client.start_ready_parent(command=[sys.executable, "-c", script, "{}"])
    (client.directory / "part").unlink()
    assert read_output(client.start_job("--collect-directory=parts")) == EXPECTED_OUTPUT


def test_replacement_by_the_program_itself_is_ignored(client):
    script = 'cat index >next; mv next index; exec "$@"'
    client.start_ready_parent(command=["sh", "-c", script, "sh", *PROGRAM])
    assert read_output(client.start_job()) == EXPECTED_OUTPUT


@pytest.mark.parametrize(
    "launcher, signal_number",
    [("", signal.SIGKILL), ("timeout 600", signal.SIGKILL), ("timeout 600", signal.SIGTERM)],
)
def test_wrapper_does_not_continue_after_serve_is_killed(client, launcher, signal_number):
    script = launcher + " sh -c 'cat {}; touch continued'; true"
    parent = client.start_ready_parent(command=["sh", "-c", script])
    parent.send_signal(signal_number)
    parent.communicate(timeout=60)  # The wrapper has the same standard error.
    assert not (client.directory / "continued").exists()


def test_job_waits_for_a_parent_that_is_loading(client):
    script = 'touch loading; while [ -e loading ]; do sleep 0.02; done; exec "$@"'
    client.start_parent(command=["sh", "-c", script, "sh", *PROGRAM])
    wait_until((client.directory / "loading").exists)
    job = client.start_job()
    assert "already in use" in read_error(client.start_parent())
    assert not client.list_parents()
    (client.directory / "loading").unlink()
    assert read_output(job) == EXPECTED_OUTPUT


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_running_job_finishes_after_its_parent_is_stopped(create_pool, tmp_path, signal_number):
    client = Client(create_pool(CLONE_COUNT + 1), tmp_path)
    parent = client.start_ready_parent()
    job, _ = client.start_gated_job()
    parent.send_signal(signal_number)
    assert parent.wait(timeout=60) == 0
    assert "no resident parent" in read_error(client.start_job())
    client.open_gate()
    assert read_output(job) == EXPECTED_OUTPUT


def test_job_does_not_fork_a_later_parent_of_the_same_name(create_pool, tmp_path):
    client = Client(create_pool(CLONE_COUNT + 2), tmp_path)
    parent = client.start_ready_parent()
    job, _ = client.start_gated_job("--host=host1")
    parent.terminate()
    assert parent.wait(timeout=60) == 0
    (tmp_path / "index").write_text("two")
    client.start_ready_parent()
    client.pool.inject_fault("host1", "restart")
    client.open_gate()
    stdout, stderr = job.communicate(timeout=120)
    assert job.returncode == 1 and "another `flockfork serve` has its name" in stderr
    assert "two" not in stdout


@pytest.mark.parametrize("is_equal", [True, False])
def test_queued_job_forks_an_equal_parent_after_the_loss_of_its_own(
    create_pool, tmp_path, is_equal
):
    client = Client(create_pool(4), tmp_path)
    client.start_ready_parent()
    for host_name in ("host2", "host3"):
        client.pool.run_command("drain", host_name)
    job = client.start_job("--host=host1", "--clone-hosts=host2,host3")
    wait_until(lambda: client.pool.read_json("forks"))
    client.pool.inject_fault("host0", "kill")
    if not is_equal:
        (tmp_path / "index").write_text("two")  # It keeps its size.
    client.start_ready_parent(host="host1")
    client.pool.run_command("drain", "host2", "--cancel")
    if is_equal:
        assert read_output(job) == EXPECTED_OUTPUT
    else:
        assert "resident parent" in read_error(job)


def test_jobs_do_not_pause_the_parent(client):
    client.start_ready_parent()
    for _ in range(2):
        assert read_output(client.start_job()) == EXPECTED_OUTPUT
        fork_id = client.pool.read_json("forks")[-1]["fork_id"]
        pattern = f"{fork_id} committed .* pause_us=([0-9]+)"
        match = wait_until(lambda: re.search(pattern, client.pool.read_daemon_log("host0")))
        assert match[1] == "0"


def test_small_job_starts_few_clones(client):
    client.start_ready_parent(command=["cat", "{}"])
    (client.directory / "small.fq").write_text(MATES[0][0])
    assert read_output(client.start_job(inputs=["small.fq"], clone_count=4)) == MATES[0][0]
    fork_id = client.pool.read_json("forks")[-1]["fork_id"]
    wait_until(lambda: f"{fork_id} committed" in client.pool.read_daemon_log("host0"))
    assert f"{fork_id} committed clone_count=2 " in client.pool.read_daemon_log("host0")


def test_job_with_log_file_finishes_while_the_next_parent_loads(create_pool, tmp_path):
    client = Client(create_pool(CLONE_COUNT + 1), tmp_path)
    command = [sys.executable, "-c", SCRIPT + "open('run.log', 'w')", "{}"]
    parent = client.start_ready_parent(command=command, options=["--log-file=run.log"])
    job, _ = client.start_gated_job()
    parent.terminate()
    assert parent.wait(timeout=60) == 0
    client.start_parent(command=["sh", "-c", "touch loading; sleep 3600; cat {}"])
    wait_until((tmp_path / "loading").exists)
    client.open_gate()
    assert read_output(job) == EXPECTED_OUTPUT


def test_running_job_survives_the_loss_of_the_parents_host(create_pool, tmp_path):
    client = Client(create_pool(CLONE_COUNT + 2), tmp_path)
    parent = client.start_ready_parent()
    job, row = client.start_gated_job("--host=host1")
    wait_until(lambda: len(client.pool.read_json("inspect", row["FORK_ID"])["memory_servers"]) == 2)
    client.pool.inject_fault("host0", "kill")
    assert "the parent process was lost" in read_error(parent)
    client.open_gate()
    client.start_ready_parent(host="host2")
    assert read_output(job) == EXPECTED_OUTPUT


def test_parent_survives_restarts_of_its_daemon_and_an_expired_lease(create_pool, tmp_path):
    client = Client(create_pool(CLONE_COUNT + 1), tmp_path)
    client.start_ready_parent()
    for fault, repair in [(None, "restart"), ("kill-daemon", "restart"), ("isolate", "heal")]:
        if fault:
            client.pool.inject_fault("host0", fault)
            wait_until(lambda: client.pool.read_json("hosts")[0]["state"] == "down")
        client.pool.inject_fault("host0", repair)
        assert "already in use" in read_error(client.start_parent(host="host1"))
        assert read_output(client.start_job("--host=host1")) == EXPECTED_OUTPUT


def test_names_belong_to_a_user(create_pool):
    pool = create_pool(CLONE_COUNT + 1)
    # The build and pytest's directories may be private to root.
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        directory.chmod(0o755)
        (directory / "bin").mkdir()
        shutil.copytree(BUILD_DIRECTORY / "lib", directory / "lib")
        executable = shutil.copy(FLOCKFORK_PATH, directory / "bin")
        root, owner, other = (
            Client(pool, directory, executable=executable, user=uid, group=uid, extra_groups=[])
            for uid in (0, 61001, 61002)
        )
        owner.start_ready_parent()
        assert [row["uid"] for row in root.list_parents()] == [61001]
        assert not other.list_parents()
        for client in (root, other):
            assert "no resident parent" in read_error(client.start_job())
        other.start_ready_parent(command=["cat", "{}"])
        assert read_output(other.start_job()) == "".join(MATES[0])
        assert read_output(owner.start_job()) == EXPECTED_OUTPUT


def test_top_shows_progress_and_report_shows_lost_and_repeated_tasks(create_pool, tmp_path):
    client = Client(create_pool(CLONE_COUNT + 1), tmp_path)
    client.start_ready_parent()
    job, row = client.start_gated_job("--report=report.json")
    assert int(row["READS"]) < READ_COUNT and int(row["READS_PER_S"]) > 0
    assert re.fullmatch(r"[0-9ms]+", row["TIME_LEFT"])

    def read_page():
        return client.pool.run_command("report", row["FORK_ID"]).stdout

    wait_until(lambda: "class='task counted'" in read_page())
    for host in ("host1", "host2"):  # One of them runs the last task.
        client.pool.inject_fault(host, "restart")
    client.open_gate()
    stdout, stderr = job.communicate(timeout=120)
    assert stdout == EXPECTED_OUTPUT, stderr
    assert stderr.splitlines()[-1].startswith("flockfork: 1,200 reads in ")
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["repeated_task_count"] > 0
    wait_until(lambda: f"Completed tasks: {report['task_count']}." in read_page())
    assert "class='task lost'" in read_page() and "class='task repeated'" in read_page()


def test_heap_layout_depends_on_neither_input_path_nor_residence(client):
    """Hosts reuse an earlier parent's pages only if the index has the same offset in them."""
    command = [get_guest_path("heap_offset"), "{}"]
    parent = client.start_ready_parent(command=command)
    outputs = [client.start_job("--allow-split-dependence").communicate()[0]]
    parent.terminate()
    for name in ("a", "a" * 40, "a" * 200):
        shutil.copy(client.directory / "reads.fq.gz", client.directory / name)
        arguments = ("--clones=1", f"--input={name}", "--output=-", "--allow-split-dependence")
        job = client.pool.start_command("map", *arguments, "--", *command, **client.options)
        outputs.append(job.communicate()[0])
    assert all(outputs)
    assert len({offset for output in outputs for offset in output.split()}) == 1
