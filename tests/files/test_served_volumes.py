"""The access to served volumes and their replacement, on hosts that share no root directory."""

import sys
from pathlib import Path

import pytest
from containers import GROUP_ID
from file_views import AS_USER, run_view_pool

CHANGE_MESSAGE = "has changed on the parent's host"
MIRROR = f"{sys.executable} {Path(__file__).with_name('mirror_file_system.py')}"


@pytest.fixture(scope="module")
def view_pool(run_pool):
    with run_view_pool(run_pool, 3, has_boot_ids=True) as pool:
        yield pool


def format_mount_namespace(script):
    return ["unshare", "--mount", "sh", "-ec", f'{script}; exec "$@"', "sh"]


def test_container_reaches_a_volume_through_an_unmapped_group(view):
    view.run_script(
        f"install -d -m 2770 -g {GROUP_ID + 1} project; install -d -m 700 closed;"
        "echo label | tee project/file closed/file"
    )
    mounts = format_mount_namespace("mount -B project project; mount -B closed closed")
    with view.start_fork(prefix=[*mounts, *AS_USER, "unshare", "--map-current-user"]) as fork:
        assert fork.evaluate("Path('project/file').read_text()") == "label\n"
        fork.assert_clone_equals_parent(
            "os.listdir('project')",
            "os.listdir('closed')",
            "Path('closed/file').read_text()",
            "[os.access(name, os.X_OK) for name in ('project', 'closed')]",
        )


def test_file_server_grants_more_than_the_modes(view):
    view.run_script("mkdir -p export/ref server; echo label >export/ref/file; chmod -R go= export")
    mounts = format_mount_namespace(f"{MIRROR} export server")
    with view.start_fork(prefix=[*mounts, *AS_USER]) as fork:
        assert fork.evaluate("Path('server/ref/file').read_text()") == "label\n"
        fork.assert_clone_equals_parent("os.listdir('server')", "os.listdir('export')")


def test_new_logs_and_outputs_on_a_file_server_fail_no_read(view):
    view.run_script("mkdir -p export/job/ref server; echo label >export/job/ref/file")
    with view.start_fork(prefix=format_mount_namespace(f"{MIRROR} export server")) as fork:
        view.run_script("touch export/log export/job/log export/job/ref/log; mkdir export/job/out")
        assert fork.evaluate("Path('server/job/ref/file').read_text()") == "label\n"


@pytest.mark.parametrize(
    "script, path",
    [
        ("mount -B next plain", "plain/file"),
        ("umount volume; mount -B next volume", "volume/file"),
        ("umount volume", "volume/file"),
        ("mount -B next/file plain/file", "plain/file"),
    ],
)
def test_later_mount_gives_no_other_bytes(view, script, path):
    view.run_script("mkdir plain volume first next other; echo old | tee plain/file first/file")
    view.run_script("echo new >next/file; echo kept >other/file")
    prefix = format_mount_namespace("mount -B first volume")
    with view.start_fork(setup="os.chdir('/')", prefix=prefix) as fork:
        assert fork.evaluate(f"os.system('cd {view.directory}; {script}')", member_id=0) == 0
        assert fork.evaluate(f"Path('{view.directory}/other/file').read_text()") == "kept\n"
        result = fork.evaluate(f"Path('{view.directory}/{path}').read_text()")
    assert result == "old\n" or CHANGE_MESSAGE in result["failure"]


def test_swap_is_noticed_after_many_other_renames(view):
    rename_count = int(Path("/proc/sys/fs/fanotify/max_queued_events").read_text()) + 1000
    setup = f"""def swap_directory():
    for index in range({rename_count}):
        os.mkdir(f"volume/other/{{index}}.tmp")
        os.rename(f"volume/other/{{index}}.tmp", f"volume/other/{{index}}")
    return os.system("cd volume; mv ref old; mv next ref; touch ref/new kept/new")"""
    prefix = format_mount_namespace(
        "mkdir volume; mount -t tmpfs volume volume; (cd volume; mkdir other ref next kept;"
        "echo old | tee ref/file >kept/file; echo new >next/file)"
    )
    with view.start_fork(setup=setup, prefix=prefix) as fork:
        assert fork.evaluate("swap_directory()", member_id=0) == 0
        assert fork.evaluate("Path('volume/kept/file').read_text()") == "old\n"
        assert CHANGE_MESSAGE in fork.evaluate("Path('volume/ref/file').read_text()")["failure"]


def test_deleted_layer_of_a_container_makes_no_file_absent(view):
    view.run_script("mkdir -p image/tool upper work root; echo old >image/tool/table")
    options = "lowerdir=image,upperdir=upper,workdir=work"
    prefix = format_mount_namespace(f"mount -t overlay -o {options} root root; touch root/tool/new")
    with view.start_fork(prefix=prefix) as fork:
        assert fork.evaluate("os.path.isdir('root/tool')")
        view.run_script("rm -r upper")
        result = fork.evaluate("Path('root/tool/table').read_text()")
    assert result == "old\n" or CHANGE_MESSAGE in result["failure"]


def test_nested_clone_does_not_take_an_emptied_file_for_empty(view):
    view.run_script("mkdir data; echo old >data/list; touch data/empty")
    setup = """def read_in_nested_clone(path):
    with flockfork.fork(1, timeout=60, max_attempts=1) as inner:
        if inner.is_clone:
            inner.commit_result(Path(path).read_bytes())
        elif inner.join_clones():
            return inner.read_result(1).decode()
        else:
            return inner.get_member(1).failure_reason"""
    with view.start_fork(setup=setup) as fork:
        view.run_script(": >data/list")
        assert fork.evaluate("read_in_nested_clone('data/empty')") == ""
        assert CHANGE_MESSAGE in fork.evaluate("read_in_nested_clone('data/list')")


def test_listing_has_the_order_of_the_parent(view):
    view.run_script("mkdir data; cd data; seq 100 | shuf | xargs touch")
    with view.start_fork() as fork:
        fork.assert_clone_equals_parent("os.listdir('data')")
