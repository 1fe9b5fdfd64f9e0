"""Clones, restarts and nested clones reach what their confined parent reaches, and no more."""

import socket
import subprocess
import sys

import pytest
from containers import GROUP_ID, USER_ID, parse_report

STATUS_KEYS = "Uid Gid Groups CapInh CapPrm CapEff CapBnd CapAmb NoNewPrivs".split()


@pytest.fixture(scope="module")
def endpoints(site):
    """Probes for a socket and a System V segment that every unconfined process can reach."""
    path = site.directory / "secret/socket"
    segment_id = subprocess.check_output(["ipcmk", "-M1", "-p0666"], text=True).split()[-1]
    with socket.create_server(str(path), family=socket.AF_UNIX):
        path.chmod(0o777)
        yield {"path": f"unix:{path}", "shm": f"shm:{segment_id}"}
    path.unlink()
    subprocess.run(["ipcrm", "-m", segment_id], check=True)


def assert_results(site, prefix, expected_results, is_root=False):
    probes = [*expected_results, *(f"status:{key}" for key in STATUS_KEYS)]
    result = site.run_command("run", "--", *prefix, site.probe_path, *probes, is_root=is_root)
    report = parse_report(result.stdout)
    assert {probe: report["parent"][probe] for probe in expected_results} == expected_results
    for role in ("clone", "restarted", "nested"):
        assert report[role] == report["parent"], role


def test_unconfined_clone_reaches_the_files_and_sockets(site, endpoints):
    expected_results = {endpoints["path"]: "OK", endpoints["shm"]: "OK", "uname:": "OK"}
    assert_results(site, [], expected_results | {"read:../secret/file": "secret OK"})


@pytest.mark.emulated
def test_bubblewrap(site, endpoints):
    expected_results = {
        f"read:{site.directory}/secret/file": "ENOENT",
        f"read:/../..{site.directory}/secret/file": "ENOENT",
        "read:../secret/file": "ENOENT",
        "read:/etc/passwd": "ENOENT",
        "stat:/sys": "ENOENT",
        "read:file": "work OK",
        "read:/data/file": "data OK",
        "read:/dev/null": "OK",
        "stat:/bin/sh": "OK",
        "stat:/dev/pts/ptmx": "OK",
        "write:/data": "EROFS",
        "write:.": "OK",
        "write:/tmp": "OK",
        "uname:": "EXDEV",
        endpoints["path"]: "ENOENT",
        endpoints["shm"]: "EINVAL",
        "status:Uid": "7 7 7 7 OK",
        "status:NoNewPrivs": "1 OK",
        "read:/proc/self/setgroups": "deny OK",
    }
    assert_results(site, site.format_bubblewrap("--uid", 7, "--gid", 8), expected_results)


@pytest.mark.emulated
def test_private_tmp(site, endpoints, tmp_path):
    expected_results = {
        f"read:{site.directory}/secret/file": "ENOENT",
        endpoints["path"]: "ENOENT",
        endpoints["shm"]: "OK",
        "read:/tmp/file": "private OK",
        "write:/tmp": "OK",
        "stat:/etc/passwd": "OK",
        "stat:/sys/kernel": "OK",
    }
    assert_results(site, site.format_private_tmp(tmp_path), expected_results, is_root=True)


@pytest.mark.parametrize(
    "script, expected_results",
    [
        ("mount -nt tmpfs tmpfs ../secret", {"read:../secret/file": "ENOENT"}),
        ("mount -nB /dev/null ../secret/file", {"read:../secret/file": "OK"}),
        ("mount -nBr ../data ../data", {"write:../data": "EROFS", "write:.": "OK"}),
        ("mount -no remount,bind,ro /dev/shm", {"write:/dev/shm": "EROFS"}),
        ("umount -nl /sys", {"stat:/sys/kernel": "ENOENT"}),
        pytest.param(
            "mount -nt proc -o subset=pid proc /proc",
            {"stat:/proc/meminfo": "ENOENT"},
            marks=pytest.mark.emulated,
        ),
        pytest.param(
            "mount -nt tmpfs tmpfs ../data; echo copy >../data/a; mount -nB ../data/a file",
            {"read:file": "copy OK", "read:../data/a": "copy OK"},
            marks=pytest.mark.emulated,
        ),
    ],
    ids="hidden_directory hidden_file read_only_bind remounted unmounted procfs tmpfs".split(),
)
def test_mount_namespace(site, script, expected_results):
    assert_results(site, site.format_mount_namespace(script), expected_results, is_root=True)


def test_mount_below_an_inaccessible_directory_of_the_container_stays_inaccessible(site):
    script = "mount -nt ramfs -o mode=700 ramfs ../data; mount -nB --mkdir ../secret ../data/a"
    probe = "read:../data/a/file"
    command = [*site.format_mount_namespace(script), site.probe_path, probe]
    report = parse_report(site.run_command("run", "--", *command, is_root=True).stdout)
    assert list(report.values()) == [{probe: "EACCES"}] * 4


def test_working_directory_below_a_private_one_stays_usable(site):
    directory = site.directory / "private-home/project"
    directory.mkdir(parents=True)
    directory.parent.chmod(0o700)
    for path in (directory / "file", directory.parent / "file"):
        path.write_text(path.parent.name)
    identity = [f"--reuid={USER_ID}", f"--regid={GROUP_ID}", "--clear-groups"]
    prefix = ["env", f"--chdir={directory}", "setpriv", *identity]
    expected_results = {"read:file": "project OK", "read:../file": "EACCES"}
    assert_results(site, prefix, expected_results, is_root=True)


@pytest.mark.parametrize(
    "script",
    [
        "cd ../data; mount -nB ../secret ../data",
        # No name of a new overlay is cached, which gives RESOLVE_CACHED the error of a race.
        "cd $(mktemp -dp .); chmod 755 .; mkdir -p outer/inner lower/inner empty; top=$PWD;"
        "echo -n secret >lower/inner/file; cd outer/inner;"
        "mount -nt overlay -o lowerdir=$top/lower:$top/empty cover $top/outer; unset PWD",
    ],
    ids=["cached", "uncached"],
)
def test_working_directory_is_not_the_mount_that_covers_it(site, script):
    probe = "read:file"
    command = [*site.format_mount_namespace(script), site.probe_path, probe]
    report = parse_report(site.run_command("run", "--", *command, is_root=True).stdout)
    assert report.pop("parent") != {probe: "secret OK"}
    assert list(report.values()) == [{probe: "ENOENT"}] * 3


def test_deleted_working_directory_does_not_lead_out(site):
    script = 'cd "$(mktemp -d)"; rmdir "$PWD"; exec "$@"'
    prefix = site.format_bubblewrap("sh", "-ec", script, "sh")
    assert_results(site, prefix, {"stat:../../etc/passwd": "ENOENT"})


@pytest.mark.emulated
def test_read_only_root_without_the_path_of_the_socket(site):
    root = site.directory / "read-only-root"
    for name in ("mnt", "opt", "proc", "usr"):
        (root / name).mkdir(parents=True)
    for name in ("lib", "lib64"):
        (root / name).symlink_to(f"usr/{name}")
    command = ["bwrap", "--ro-bind", root, "/", "--ro-bind", "/usr", "/usr", "--proc", "/proc"]
    command += ["--ro-bind", site.prefix, "/opt", "--ro-bind", site.socket_directory, "/mnt"]
    command += ["env", "FLOCKFORK_SOCKET=/mnt/guest.sock", "LD_LIBRARY_PATH=/opt/lib"]
    expected_results = {"write:/": "EROFS", "stat:/lib/os-release": "OK", "stat:/etc": "ENOENT"}
    result = site.run_command("run", "--", *command, "/opt/bin/access_probe", *expected_results)
    assert list(parse_report(result.stdout).values()) == [expected_results] * 4
    assert len(list(root.iterdir())) == 6


def test_ipc_namespace(site, endpoints):
    prefix = site.format_mount_namespace("true", "--ipc")
    assert_results(site, prefix, {endpoints["shm"]: "EINVAL"}, is_root=True)


LISTENER_SCRIPT = """
import socket, sys
servers = socket.create_server(("127.0.0.1", 7301)), socket.create_server("\\0probe", family=1)
print("ready", flush=True)
sys.stdin.read()
"""


def test_network_namespace(site, shared_pool):
    listeners = [
        shared_pool.start_command(
            "local", "exec", f"host{index}", "--", sys.executable, "-c", LISTENER_SCRIPT
        )
        for index in range(5)
    ]
    assert [listener.stdout.readline() for listener in listeners] == ["ready\n"] * 5
    as_user = site.format_mount_namespace("true")
    for prefix, tcp_result, unix_result in (
        (as_user, "OK", "OK"),
        (as_user + site.format_bubblewrap("--share-net"), "OK", "OK"),
        (as_user + site.format_bubblewrap(), "ECONNREFUSED", "ECONNREFUSED"),
        (site.format_mount_namespace("true", "--net"), "ENETUNREACH", "ECONNREFUSED"),
    ):
        expected_results = {"tcp:7301": tcp_result, "unix:@probe": unix_result}
        assert_results(site, prefix, expected_results, is_root=True)
    for listener in listeners:
        listener.communicate()


@pytest.mark.emulated
def test_root_of_a_user_namespace_gains_nothing_on_the_host(site):
    expected_results = {
        "read:/proc/self/uid_map": f"0 {USER_ID} 1 OK",
        "read:/proc/self/gid_map": f"0 {GROUP_ID} 1 OK",
        f"write:{site.directory}": "EACCES",
        "list:/proc/1/root": "EACCES",
        "read:/proc/1/mem": "EACCES",
    }
    assert_results(site, ["unshare", "--map-root-user"], expected_results)


@pytest.mark.parametrize(
    "prefix",
    [
        ["unshare", "--map-root-user", "--net"],
        ["unshare", "--net", "setpriv", "--bounding-set=-sys_admin"],
    ],
)
def test_confined_root_cannot_access_the_init_process(site, prefix):
    probe = "list:/proc/1/root"
    result = site.run_command("run", "--", *prefix, site.probe_path, probe, is_root=True)
    assert parse_report(result.stdout)["clone"] == {probe: "EACCES"}


CHROOT_SCRIPT = """
import os, flockfork
def list_outermost_directory(_):
    os.chdir("/")
    os.chroot("/data")
    return sorted(os.listdir("../../.."))
assert flockfork.map(list_outermost_directory, [0], 1, timeout=60) == [sorted(os.listdir("/"))]
"""


def test_chroot_does_not_lead_out(site):
    prefix = site.format_bubblewrap("--uid", 0, "--cap-add", "ALL")
    site.run_command("run", "--", *prefix, sys.executable, "-c", CHROOT_SCRIPT)


# The first attempt moves a directory and crashes. The second reports what it finds.
RENAMING_SCRIPT = """
import errno, os, sys, flockfork
cluster = flockfork.fork(1, max_attempts=2, timeout=60)
if cluster.member_id == 0:
    cluster.join_clones()
    print(cluster.read_result(1).decode())
elif cluster.attempt == 1:
    os.rename("old", "new")
    os.symlink(sys.argv[1], "old") if sys.argv[1] else os.makedirs("old/file")
    os.kill(os.getpid(), 9)
else:
    try:
        result = str(os.listdir("/mnt"))
    except OSError as error:
        result = errno.errorcode[error.errno]
    cluster.commit_result(f"{result} {os.path.exists('/mnt/file')}".encode())
"""


def create_user_directory(site, name):
    path = site.work_directory / name
    subprocess.run(["mkdir", "-p", path / "old/hidden"], check=True, **site.get_options())
    return path


@pytest.mark.parametrize("link_target", ["", "../../secret"])
def test_replaced_source_of_a_mount_is_not_followed(site, tmp_path, link_target):
    directory = create_user_directory(site, tmp_path.name)
    prefix = site.format_bubblewrap("--bind", directory / "old", "/mnt")
    command = [*prefix, sys.executable, "-c", RENAMING_SCRIPT, link_target]
    assert site.run_command("run", "--", *command, cwd=directory).stdout == "['hidden'] False\n"


RESTARTING_SCRIPT = """
import os, sys, time, flockfork
cluster = flockfork.fork(1, max_attempts=2, timeout=60)
if cluster.member_id == 0:
    print("forked", flush=True)
    print(cluster.read_result(1).decode() if cluster.join_clones() else False)
elif cluster.attempt == 1:
    while not os.path.exists("renamed"):
        time.sleep(0.02)
    os.kill(os.getpid(), 9)
else:
    os.system("touch old/written")
    cluster.commit_result(str(os.path.exists("new/hidden/secret")).encode())
"""


@pytest.mark.parametrize("mount_kind", ["hiding", "writable"])
def test_rename_outside_a_read_only_sandbox_adds_no_access(site, create_pool, tmp_path, mount_kind):
    pool = create_pool(3, settings={"restart_timeout_seconds": 5})
    directory = create_user_directory(site, tmp_path.name + mount_kind)
    (directory / "old/hidden/secret").touch()
    options = {
        "hiding": ["--tmpfs", directory / "old/hidden"],
        "writable": ["--bind", directory / "old", directory / "old"],
    }[mount_kind]
    prefix = ["bwrap", "--ro-bind", "/", "/", "--dev", "/dev", *options]
    command = [*prefix, sys.executable, "-c", RESTARTING_SCRIPT]
    with pool.start_command("run", "--", *command, cwd=directory) as parent:
        assert parent.stdout.readline() == "forked\n", parent.communicate()
        (directory / "old").rename(directory / "new")
        (directory / "old").mkdir()
        (directory / "renamed").touch()
        assert parent.stdout.read() == "False\n"
    assert not (directory / "old/written").exists()


def test_clone_does_not_start_after_a_hidden_directory_has_moved(site, create_pool, tmp_path):
    pool = create_pool(2, settings={"restart_timeout_seconds": 1})
    directory = create_user_directory(site, tmp_path.name)
    prefix = ["bwrap", "--dev-bind", "/", "/", "--tmpfs", directory / "old/hidden"]
    command = [*prefix, sys.executable, "-c", RENAMING_SCRIPT, ""]
    result = pool.run_command("run", "--", *command, cwd=directory, check=False)
    assert result.returncode != 0 and result.stdout == ""
    assert "old has been renamed or removed" in result.stderr + pool.read_daemon_log("host0")


MOUNT_PROGRAM = """
import flockfork, subprocess
def try_mounts():
    commands = ["unshare -Urpfm mount -nt proc x /data", "unshare -Urnm mount -nt sysfs x /data"]
    return " ".join(str(subprocess.run(text.split()).returncode == 0) for text in commands)
with flockfork.fork(1, timeout=60, max_attempts=1) as cluster:
    if cluster.is_clone:
        cluster.commit_result(try_mounts().encode())
print(try_mounts(), cluster.read_result(1).decode(), sep="\\n")
"""


@pytest.mark.parametrize("has_mask", [False, True])
def test_clone_mounts_only_the_kernel_file_systems_that_its_parent_can(site, has_mask):
    options = ["--ro-bind", "file", "/proc/version"] * has_mask
    command = [*site.format_bubblewrap(*options), sys.executable, "-c", MOUNT_PROGRAM]
    result = site.run_command("run", "--", *command)
    assert result.stdout.splitlines() == [f"{not has_mask} False"] * 2


def test_init_process_shows_no_interface_of_the_host(shared_pool):
    script = """
import flockfork
def count_interfaces(process):
    return len(open(f"/proc/{process}/net/dev").readlines())
assert list(flockfork.map(count_interfaces, [1], timeout=60)) == [count_interfaces("self")]
"""
    for options in (["--net"], ["--net", "--map-root-user"]):
        command = ["unshare", *options, sys.executable, "-c", script]
        shared_pool.run_command("run", "--", *command)
