"""The tasks of `flockfork map` use files that only the parent's host has."""

import sys

import pytest
from file_views import assign_boot_ids, run_view_pool
from local_pool import wait_until

MAP = ["map", "--clones=2", "--fork-timeout-ms=60000", "--input=reads.fa", "--output=-"]
OPTIONS = ["--allow-split-dependence"]
SETUP = """printf '>read\\nACGT\\n' >reads.fa; mkdir -p job index/decoys
echo ACGT >index/decoys/shard; cp /bin/cat index/helper; echo old >job/earlier"""


def format_program(statement):
    """The program works in the directory job, and runs `statement` in its task."""
    script = f"import os, sys, time; open(sys.argv[1]).read(); os.chdir('job')\n{statement}"
    return [sys.executable, "-c", script]


@pytest.mark.parametrize("is_resident", [False, True])
def test_task_gives_the_output_of_a_plain_run(view, is_resident):
    view.run_script(SETUP)
    program = format_program(
        "print(os.path.isdir('../index/decoys'), os.path.isdir('nonexistent/..'), os.getcwd())\n"
        "script = '../index/helper ../index/d*/*; busybox find ../index | sort; grep -r A ../i*'\n"
        "print(os.popen(script).read())"
    )
    expected_output = view.run_program(*program, "reads.fa").stdout
    assert expected_output.startswith(f"True False {view.directory}/job\nACGT\n")
    if not is_resident:
        assert view.run_flockfork(*MAP, *OPTIONS, "--", *program, "{}").stdout == expected_output
        return
    with view.start_flockfork("serve", "reader", "--", *program, "{}") as parent:
        try:
            assert parent.stdout.readline() == "ready\n"
            assert view.run_flockfork(*MAP, *OPTIONS, "--parent=reader").stdout == expected_output
        finally:
            parent.terminate()


def test_job_of_an_ended_parent_gets_no_file_of_its_own_host(view):
    view.run_script(SETUP)
    for host in ("host1", "host2", "host3"):
        script = f"mkdir -p {view.directory}/job; echo outdated >{view.directory}/job/earlier"
        view.pool.run_command("local", "exec", host, "--", "sh", "-ec", script)
    gate_path = view.shared_directory / "ended-parent-gate"
    gate_path.mkdir()
    program = format_program(
        f"os.system('mkdir {gate_path}/waiting')\n"
        f"while os.path.exists('{gate_path}'): time.sleep(0.02)\n"
        "print(open('earlier').read(), end='')"
    )
    with view.start_flockfork("serve", "ended", "--", *program, "{}") as parent:
        try:
            assert parent.stdout.readline() == "ready\n"
            job = view.start_flockfork(*MAP, *OPTIONS, "--parent=ended")
            wait_until((gate_path / "waiting").exists)
        finally:
            parent.terminate()
    gate_path.rename(f"{gate_path}-open")
    stdout, stderr = job.communicate(timeout=120)
    assert (job.returncode, stdout) == (0, "old\n"), stderr


def test_stray_write_to_a_served_path_fails_the_job(view):
    view.run_script(SETUP)
    program = format_program("open('stray', 'w')")
    result = view.run_flockfork(*MAP, *OPTIONS, "--", *program, "{}", check=False)
    assert result.returncode == 1 and "job/stray, where the clones' output" in result.stderr


def test_write_to_a_path_of_the_host_is_not_collected(view):
    view.run_script(SETUP)
    program = format_program("open('/run/flockfork-stray', 'w')")
    options = [*OPTIONS, "--collect-directory=parts"]
    result = view.run_flockfork(*MAP, *options, "--", *program, "{}", check=False)
    assert result.returncode == 1 and "belongs to the clone's host" in result.stderr


def test_static_helper_uses_and_deletes_collected_files(view):
    view.run_script(SETUP)
    script = "cp /bin/cat copy; busybox rm earlier; >listing; busybox ls | ./copy >listing; rm copy"
    program = format_program(f"assert os.system('{script}') == 0")
    view.run_flockfork(*MAP, *OPTIONS, "--collect-directory=parts", "--", *program, "{}")
    assert view.run_script("ls job; ls parts/*; cat parts/*/*") == "listing\ncopy\nlisting\n"


def test_file_that_is_created_only_for_reading_is_collected(view):
    view.run_script(SETUP)
    program = format_program("os.open('marker', os.O_RDONLY | os.O_CREAT)")
    view.run_flockfork(*MAP, *OPTIONS, "--collect-directory=parts", "--", *program, "{}")
    assert view.run_script("ls parts/*") == "marker\n"


def test_task_that_ignores_a_full_disk_fails(run_pool):
    with run_view_pool(run_pool, 3, disk_mib=300) as view:
        view.run_script(SETUP)
        program = format_program("os.system('f=$(mktemp); cat /dev/zero >$f; seq 9 >out; rm $f')")
        options = [*OPTIONS, "--collect-directory=parts", "--max-attempts=1"]
        result = view.run_flockfork(*MAP, *options, "--", *program, "{}", check=False)
        assert result.returncode == 1 and "data_directory has been full" in result.stderr


FULL_DISK_STATEMENTS = {
    # The read makes the daemon evict cached blocks.
    "eviction": "os.system('cat ../large >/dev/null; cat /dev/zero >out; cat earlier >&2')",
    # XFS refuses a write with this much free space.
    "remainder": "os.system('head -c 3M /dev/zero >spare; cat /dev/zero >out; : >spare')",
    "truncation": "os.system('cat /dev/zero >spare; seq 9999 >out; sleep 1; : >spare')",
}


@pytest.mark.parametrize("statement", FULL_DISK_STATEMENTS.values(), ids=FULL_DISK_STATEMENTS)
def test_task_fails_although_its_disk_has_room_again(run_pool, statement):
    with run_view_pool(run_pool, 3, disk_mib=100, settings={"min_free_disk_mib": 1}) as view:
        view.run_script(f"{SETUP}; head -c 16M /dev/urandom >large")
        options = [*OPTIONS, "--collect-directory=parts", "--max-attempts=1"]
        program = format_program(statement)
        result = view.run_flockfork(*MAP, *options, "--", *program, "{}", check=False)
        assert result.returncode == 1 and "data_directory has been full" in result.stderr


QUOTA_SCRIPT = """cd "$0"; truncate -s 1G disk; mkfs.btrfs -q disk; mkdir top
    mount -o loop disk top; btrfs quota enable top; btrfs subvolume create top/data
    btrfs qgroup limit 40M top/data; mount -B top/data data; echo $$ >pid"""


def test_task_fails_although_its_quota_has_room_again(run_pool):
    with run_view_pool(run_pool, 2, settings={"min_free_disk_mib": 1}) as view:
        assign_boot_ids(view.pool, 2, QUOTA_SCRIPT)
        view.run_script(SETUP)
        # The quota stays full for ten of the daemon's samples.
        script = "touch flag; head -c 60M /dev/zero >out; sleep 1; chmod 700 flag"
        script += "; until [ ! -s out ]; do sleep 0.02; done"
        options = [*OPTIONS, "--clones=1", "--max-attempts=1", "--collect-directory=parts"]
        program = format_program(f"os.system({script!r})")
        job = view.start_flockfork("map", *MAP[2:], *options, "--", *program, "{}")
        directory = view.pool.directory / "host1"
        prefix = ["nsenter", "-t", (directory / "pid").read_text().strip(), "-m"]
        find_flag = [*prefix, "find", directory / "data", "-name", "flag", "-perm", "700"]
        flag_path = wait_until(lambda: view.run_program(*find_flag, check=False).stdout.strip())
        view.run_program(*prefix, "btrfs", "qgroup", "limit", "none", directory / "data")
        view.run_program(*prefix, "truncate", "-s0", flag_path.removesuffix("flag") + "out")
        assert "data_directory has been full" in job.communicate(timeout=120)[1]
        assert job.returncode == 1


def test_task_that_ignores_the_quota_of_a_subvolume_fails(run_pool):
    with run_view_pool(run_pool, 2, settings={"min_free_disk_mib": 1}) as view:
        assign_boot_ids(view.pool, 2, QUOTA_SCRIPT)
        view.run_script(SETUP)
        options = [*OPTIONS, "--clones=1", "--max-attempts=1"]
        for size_mib, exit_status in [(1, 0), (60, 1)]:
            program = format_program(f"os.system('head -c {size_mib}M /dev/zero >out')")
            command = ["map", *MAP[2:], *options, f"--collect-directory={size_mib}", "--", *program]
            result = view.run_flockfork(*command, "{}", check=False)
            assert result.returncode == exit_status, result.stderr
        assert "data_directory has been full" in result.stderr
