"""The tasks of a job read one version of each file, on hosts that share no root directory."""

import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest
from file_views import AS_USER, MIRROR, assign_boot_ids, run_view_pool
from local_pool import wait_until

# Prints each read's name with the label that its task finds at the path in its second argument.
SCRIPT = """import sys
names = open(sys.argv[1]).read().split()[::2]
label = open(sys.argv[2]).read().split()[0]
for name in names:
    print(name, label)"""
# Prints SAM records with the label. The last task reads no label, and waits for the file `release`.
SORT_SCRIPT = """import contextlib, os, sys, time
names = [name[1:] for name in open(sys.argv[1]).read().split()[::2]]
is_last = sys.argv[2] in names
label = "old" if is_last else open("label").read()
print("@SQ\\tSN:c\\tLN:100000")
for name in names:
    print(name, 0, "c", 1, 60, "1M", "*", 0, 0, "A", "I", f"XV:Z:{label}", sep="\\t")
with contextlib.suppress(FileExistsError):  # A task cannot create a regular file here.
    os.mkfifo(f"progress/{names[0]}.{len(names)}")
time.sleep(0.2)
while is_last and not os.path.exists("release"):
    time.sleep(0.05)"""
MAP = ["map", "--allow-split-dependence", "--fork-timeout-ms=60000", "--output=-"]
READ_COUNT = 3000
READ_TEXT = "".join(f">read{index}\n{'ACGT' * 250}\n" for index in range(READ_COUNT))


@pytest.fixture
def export_directory(tmp_path):
    """Each host of separate_view mounts it at ../mount."""
    for name in ("export", "mount"):
        (tmp_path / name).mkdir()
    return tmp_path / "export"


@pytest.fixture
def separate_view(run_pool, export_directory):
    mount_point = export_directory.with_name("mount")
    with run_view_pool(run_pool, 4, settings={"files.host_paths": [str(mount_point)]}) as view:
        assign_boot_ids(view.pool, 4, f"{MIRROR} {export_directory} {mount_point}")
        yield view


def format_program(label_path):
    return [sys.executable, "-c", SCRIPT, "{}", label_path]


def replace_label(path, text):
    path.with_suffix(".next").write_text(text)
    path.with_suffix(".next").rename(path)


def run_job_with_interruption(view, program, interrupt_job, *options):
    """Calls `interrupt_job` once the job has output, and gives it further input afterwards."""
    output_path = view.shared_directory / "labels"
    command = [*MAP, "--input=-", *options, "--", *program]
    with open(output_path, "w") as output:
        job = view.pool.start_command(
            *view.format_prefix(), view.pool.flockfork_path, *command, stdout=output
        )
    job.stdin.write(READ_TEXT)
    job.stdin.flush()
    wait_until(lambda: output_path.stat().st_size > 0)
    interrupt_job()
    errors = job.communicate(READ_TEXT, timeout=120)[1]
    return job.returncode, errors, set(output_path.read_text().split()[1::2])


@pytest.mark.parametrize("is_replaced", [True, False])
def test_shared_file_is_compared_across_hosts(separate_view, export_directory, is_replaced):
    pool, label_path = separate_view.pool, export_directory.with_name("mount") / "label"
    replace_label(export_directory / "label", "old")

    def replace_host_and_label():
        fork = pool.read_json("inspect", pool.read_json("forks")[-1]["fork_id"])
        pool.inject_fault(fork["members"][-1]["host"], "kill")
        replace_label(export_directory / ("label" if is_replaced else "log"), "new")

    exit_status, errors, labels = run_job_with_interruption(
        separate_view, format_program(label_path), replace_host_and_label, "--clones=1"
    )
    assert (exit_status, labels) == (int(is_replaced), {"old"}), errors
    assert is_replaced == ("label after the fork point, and that file has changed" in errors)


@pytest.mark.parametrize("is_replaced", [True, False])
def test_served_file_is_compared_across_forks(run_pool, is_replaced):
    with run_view_pool(run_pool, 3) as view:
        view.run_script("mkdir ref next; echo old >ref/label; echo new >next/label")
        view.run_script("touch -r ref/label next/label")

        def restart_daemon():
            view.run_script(f"{'mv ref old; mv next ref;' * is_replaced} touch ref/log log")
            # Otherwise the daemon would notice the swap before the job does.
            shutil.rmtree(view.pool.directory / "host0/data/served-names")
            view.pool.inject_fault("host0", "restart")

        exit_status, errors, labels = run_job_with_interruption(
            view, format_program("ref/label"), restart_daemon, "--clones=2"
        )
    assert (exit_status, labels) == (int(is_replaced), {"old"}), errors
    assert is_replaced == ("ref/label" in errors and "has changed" in errors)


@pytest.mark.parametrize("script", ["mv ref old; mv next ref", "rm ref/label", "rm ref/old.log"])
def test_python_map_reads_one_version_across_forks(run_pool, script):
    program = """import flockfork, os, sys, time
def read_label(_):
    label = open("ref/label").read().strip() if os.path.exists("ref/label") else "absent"
    open(sys.argv[1], "w").close()
    while not os.path.exists("changed"):  # Only the second fork lists it.
        time.sleep(0.05)
    os.path.isdir("ref/output")
    return label
try:
    print(*flockfork.map(read_label, [0], clone_count=1, timeout=60))
except flockfork.FlockforkError as error:
    print(error)"""
    with run_view_pool(run_pool, 3) as view:
        view.run_script("mkdir ref next; echo old | tee ref/old.log >ref/label")
        view.run_script("echo new >next/label")
        started_path = view.shared_directory / "started"
        parent = view.start_flockfork("run", "--", sys.executable, "-c", program, started_path)
        wait_until(started_path.exists)
        view.run_script("mkdir ref/output")
        with view.start_fork() as other_fork:  # For which that directory is old.
            assert other_fork.evaluate("os.listdir('ref/output')") == []
        view.run_script(f"{script}; touch ref/log changed")
        view.pool.inject_fault("host0", "restart")
        output = parent.communicate(timeout=120)[0]
    assert output == "old\n" or ("old.log" not in script and "has changed" in output)


def test_written_fifo_and_unreadable_log_fail_no_second_fork(run_pool):
    program = """import flockfork, os, sys, time
def find_files(_):
    exists = [os.path.exists(f"ref/{name}") for name in ("private.log", "fifo")]
    open(sys.argv[1], "w").close()
    while not os.path.exists("changed"):  # Only the second fork lists it.
        time.sleep(0.05)
    return exists
print(*flockfork.map(find_files, [0], clone_count=1, timeout=60))"""
    with run_view_pool(run_pool, 3) as view:
        view.run_script("mkdir ref; cd ref; echo a >private.log; chmod 600 *.log; mkfifo fifo")
        started_path = view.shared_directory / "started"
        command = [*AS_USER, sys.executable, "-c", program, started_path]
        parent = view.start_flockfork("run", "--", *command)
        wait_until(started_path.exists)
        view.run_script("echo b >>ref/private.log; echo b 1<>ref/fifo; touch ref/new changed")
        view.pool.inject_fault("host0", "restart")
        output, errors = parent.communicate(timeout=120)
    assert output == "[True, True]\n", errors


@pytest.mark.parametrize("is_replaced", [True, False])
def test_task_that_is_computed_again_is_compared(create_pool, tmp_path, is_replaced):
    pool, progress_path = create_pool(4), tmp_path / "progress"
    (tmp_path / "reads.fa").write_text(READ_TEXT)
    replace_label(tmp_path / "label", "old")
    progress_path.mkdir()
    job = pool.start_command(
        *MAP[:-1], "--clones=3", "--input=reads.fa", "--sort", "--output=out.bam", "--",
        sys.executable, "-c", SORT_SCRIPT, "{}", f"read{READ_COUNT - 1}", cwd=tmp_path,
    )
    wait_until(lambda: sum(int(path.suffix[1:]) for path in progress_path.iterdir()) == READ_COUNT)
    time.sleep(1)  # The old outputs should be consumed by now, which no interface shows.
    replace_label(tmp_path / ("label" if is_replaced else "log"), "new")
    pool.inject_fault("host1,host2", "kill")
    (tmp_path / "release").touch()
    errors = job.communicate(timeout=120)[1]
    assert job.returncode == int(is_replaced), errors
    assert (tmp_path / "out.bam").exists() != is_replaced
    assert is_replaced == ("label after the fork point, and that file has changed" in errors)


def test_detached_parent_gets_no_later_shared_file(separate_view, export_directory):
    view, label_path = separate_view, export_directory.with_name("mount") / "label"
    replace_label(export_directory / "label", "old")
    view.run_script("printf '>read\\nACGT\\n' >reads.fa")
    view.run_flockfork("serve", "labels", "--detach", "--", *format_program(label_path))
    command = [*MAP, "--parent=labels", "--clones=1", "--input=reads.fa"]
    assert view.run_flockfork(*command).stdout == ">read old\n"
    (export_directory.parent / "staged").hardlink_to(export_directory / "label")
    replace_label(export_directory / "log", "new")
    assert view.run_flockfork(*command).stdout == ">read old\n"
    replace_label(export_directory / "label", "new")
    result = view.run_flockfork(*command, check=False)
    assert (result.returncode, result.stdout) == (1, "")
    assert f"{label_path} after the fork point, and that file has changed since" in result.stderr


def test_detached_parent_reads_a_recent_file_of_a_server_whose_clock_is_ahead(
    run_pool, export_directory
):
    mount_point = export_directory.with_name("mount")
    with run_view_pool(run_pool, 3, settings={"files.host_paths": [str(mount_point)]}) as view:
        mount_script = f'{MIRROR} {export_directory} {mount_point} -5; echo $$ >"$0/pid"'
        assign_boot_ids(view.pool, 3, mount_script)
        view.run_script("printf '>read\\nACGT\\n' >reads.fa")
        pid = (view.pool.directory / "host0/pid").read_text().strip()
        replace_label(export_directory / "label", "old")
        serve = ["serve", "labels", "--detach", "--", *format_program(mount_point / "label")]
        view.run_program("nsenter", "-t", pid, "-m", view.pool.flockfork_path, *serve)
        # A file whose time is later than its task's start is exempt from the comparison.
        wait_until(lambda: time.time() > (export_directory / "label").stat().st_ctime + 5)
        command = [*MAP, "--parent=labels", "--clones=1", "--input=reads.fa"]
        assert view.run_flockfork(*command).stdout == ">read old\n"
        replace_label(export_directory / "label", "new")
        assert "since the program was detached" in view.run_flockfork(*command, check=False).stderr


def test_clones_get_the_parent_version_of_a_file_deep_in_usr(run_pool):
    path = "/usr/share/common-licenses/BSD"
    mount_script = """mkdir "$0/upper" "$0/work"; echo $$ >"$0/pid"
        mount -t overlay -o lowerdir=/usr,upperdir="$0/upper",workdir="$0/work" overlay /usr"""
    with run_view_pool(run_pool, 2) as view:
        assign_boot_ids(view.pool, 2, mount_script)

        def read_in_clone():
            is_served = "os.stat('/usr').st_dev == os.stat('/').st_dev"
            with view.start_fork() as fork:
                return fork.evaluate(f"Path({path!r}).read_text(), {is_served}")

        expected = Path(path).read_text()
        view.wait_for_own_usr(clone_count=1)
        assert read_in_clone() == [expected, False]
        pid = (view.pool.directory / "host1/pid").read_text().strip()
        view.run_program("nsenter", "-t", pid, "-m", "sed", "-i", "y/a/b/", path)
        assert read_in_clone() == [expected, True]


def test_hosts_that_wait_for_the_walk_of_usr_do_not_take_the_parent_host_for_lost(run_pool):
    path = "/usr/share/common-licenses/BSD"
    # The walk of host0 blocks at the open of this file, until the lease on it is released.
    mount_script = f"""case "$0" in */host0) mkdir -p "$0/edits{Path(path).parent}"
        echo edited >"$0/edits{path}"; echo $$ >"$0/pid"
        mount -t overlay -o ro,lowerdir="$0/edits/usr:/usr" overlay /usr; esac"""
    with run_view_pool(run_pool, 11) as view:
        assign_boot_ids(view.pool, 11, mount_script)
        directory = view.pool.directory / "host0"
        pid = (directory / "pid").read_text().strip()
        prefix = ["nsenter", "-t", pid, "-m", "env", f"--chdir={view.directory}"]
        script = f"""import fcntl, os, signal, time
signal.signal(signal.SIGIO, signal.SIG_IGN)
fcntl.fcntl(fd := os.open("{directory}/edits{path}", os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_WRLCK)
print(flush=True)
while fcntl.fcntl(fd, fcntl.F_GETLEASE) == fcntl.F_WRLCK:
    time.sleep(0.02)
time.sleep(8)  # Longer than a host waits for a silent source."""
        with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE) as holder:
            holder.stdout.readline()
            with view.start_fork(clone_count=10, prefix=prefix) as fork:
                expression = f"Path({path!r}).read_text()"
                texts = {fork.evaluate(expression, clone_id) for clone_id in range(1, 11)}
        assert texts == {"edited\n"}


def test_tasks_get_the_packages_of_the_parent_after_an_upgrade_of_their_host(run_pool):
    mount_script = 'cp /var/lib/dpkg/status "$0"; mount -B "$0/status" /var/lib/dpkg/status'
    label = "'served' if os.stat('/usr').st_dev == os.stat('/').st_dev else 'own'"
    script = "import os\n" + SCRIPT.replace("open(sys.argv[2]).read().split()[0]", label)
    with run_view_pool(run_pool, 2) as view:
        assign_boot_ids(view.pool, 2, mount_script)
        view.wait_for_own_usr(clone_count=1)

        def upgrade_package():
            with open(view.pool.directory / "host1/status", "a") as status:
                status.write("Package: upgraded\n")

        exit_status, errors, labels = run_job_with_interruption(
            view, [sys.executable, "-c", script, "{}"], upgrade_package, "--clones=1"
        )
    assert (exit_status, labels) == (0, {"own", "served"}), errors


def test_job_runs_from_a_virtual_environment_in_a_directory_with_new_outputs(separate_view):
    view = separate_view
    view.run_program(sys.executable, "-m", "venv", "--without-pip", "--copies", "env")
    view.run_script("echo 'LABEL = 7' >$(echo env/lib/*/site-packages)/labels.py; mkdir out")
    (view.shared_directory / "reads.fa").write_text(READ_TEXT)
    script = """import subprocess, sys
count = open(sys.argv[1]).read().count(">")
import decimal, labels
subprocess.run([sys.executable, "-c", "import labels"], check=True)
print(f"{labels.LABEL}\\n" * count, end="")"""
    for index in range(2):
        options = [f"--input={view.shared_directory}/reads.fa", f"--output=out/{index}"]
        options += ["--clones=3", "--allow-split-dependence", f"--report=report{index}"]
        view.run_flockfork("map", *options, "--", "env/bin/python", "-c", script, "{}")
        assert view.run_script(f"uniq -c out/{index}").split() == [str(READ_COUNT), "7"]
