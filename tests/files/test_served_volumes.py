"""The access to served volumes and their replacement, on hosts that share no root directory."""

import mmap
import sys
import tempfile
from pathlib import Path

import pytest
from containers import GROUP_ID, USER_ID
from file_views import AS_USER, MIRROR, run_view_pool

CHANGE_MESSAGE = "has changed on the parent's host"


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


# `mkfs -d` would write times in whole seconds, which can count as later than the fork.
CREATE_VOLUME = """mkdir volume files; truncate -s 8M disk; mkfs.ext4 -q -I 256 disk
unshare --mount sh -ec 'mount disk volume; echo old >volume/label; umount volume'"""


def test_exchanged_volume_on_the_same_device_gives_no_other_bytes(view):
    view.run_script(
        f"{CREATE_VOLUME}; offset=$(grep -aob old$ disk | head -1 | cut -d: -f1);"
        "cp disk next; printf new | dd of=next bs=1 seek=$offset conv=notrunc status=none"
    )
    device = view.run_script("losetup --find --show disk").strip()
    try:
        prefix = format_mount_namespace(f"mount -r {device} volume")
        with view.start_fork(prefix=prefix) as fork:
            script = f"umount volume && cat next >{device} && mount -r {device} volume"
            assert fork.evaluate(f"os.system({script!r})", member_id=0) == 0
            assert fork.evaluate("Path('volume/label').read_text()", member_id=0) == "new\n"
            result = fork.evaluate("Path('volume/label').read_text()")
    finally:
        view.run_script(f"losetup --detach {device}")
    assert result == "old\n" or CHANGE_MESSAGE in str(result), result


REMOUNT_SCRIPT = """printf '>read\\nA\\n' >reads.fa
device=$(losetup --find --show disk)
trap 'kill $!; wait; umount --lazy volume; losetup --detach $device' EXIT
mount -r $device volume; mkfifo ready
"$0" serve remounted -- "$1" -c 'import sys
print(open(sys.argv[1]).read() + open("volume/label").read(), end="")' {} >ready &
read line <ready
for round in 1 2; do
    "$0" map --parent=remounted --clones=1 --input=reads.fa --output=- --allow-split-dependence
    until umount volume; do sleep 0.1; done  # The fork's reader ends after the job.
    mount -r $device volume
done"""


def test_job_of_an_attached_parent_reads_a_volume_that_was_mounted_again(view):
    view.run_script(CREATE_VOLUME)
    command = ["unshare", "--mount", "sh", "-ec", REMOUNT_SCRIPT, view.pool.flockfork_path]
    assert view.run_program(*command, sys.executable).stdout == ">read\nA\nold\n" * 2


def test_volume_is_served_after_an_unrelated_mount(view):
    view.run_script(CREATE_VOLUME)
    with view.start_fork(prefix=format_mount_namespace("mount disk volume")) as fork:
        script = "mount -t tmpfs files files && mount -o remount,ro volume"
        assert fork.evaluate(f"os.system({script!r})", member_id=0) == 0
        assert fork.evaluate("Path('volume/label').read_text()") == "old\n"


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


@pytest.mark.parametrize("script", ["rm shards/b", "mv shards/b b", ": >shards/b"])
@pytest.mark.parametrize("reader", ["cat shards/*", "tar -c --sort=name shards | tar -xO"])
@pytest.mark.parametrize("other_count", [0, 600])
def test_listing_lacks_no_file_of_the_fork_instant(view, script, reader, other_count):
    view.run_script("mkdir shards; for name in a b c; do echo $name >shards/$name; done")
    view.run_script(f"seq -f shards/.%g {other_count} | xargs -r touch")
    with view.start_fork() as fork:
        view.run_script(script)
        assert fork.evaluate("Path('shards/a').read_text()") == "a\n"
        result = fork.evaluate(f"subprocess.getoutput({reader!r})")
    assert result == "a\nb\nc" or "shards/b, or a directory above it" in result["failure"]


def test_temporary_files_of_the_parent_stay_absent(view):
    view.run_script("mkdir -p job/__pycache__; touch job/input job/__pycache__/old.pyc")
    with view.start_fork() as fork:
        view.run_script(
            "cd job; for index in 1 2; do touch lock; rm lock; done; echo >part; mv part output;"
            "rm -r __pycache__; touch empty"
        )
        expression = "sorted(subprocess.getoutput('find job -size -9').split())"
        assert fork.evaluate(expression) == ["job", "job/empty", "job/input", "job/output"]
        assert fork.evaluate("os.path.exists('job/lock')") is False


@pytest.mark.parametrize(
    "script, path",
    [
        ("mv ref old; mv next ref; touch ref/new", "ref/file"),
        ("btrfs -q subvolume delete v1; btrfs -q subvolume snapshot v2 v1", "v1/file"),
    ],
)
def test_swap_on_a_btrfs_subvolume_is_noticed(view, script, path):
    view.run_script("truncate -s 128M disk; mkfs.btrfs -q disk; mkdir home")
    prefix = format_mount_namespace(
        "mount -o loop disk home; btrfs -q subvolume create home/@; mount -B home/@ home; (cd home;"
        "btrfs -q subvolume create v1; btrfs -q subvolume create v2; mkdir ref next kept;"
        "echo old | tee v1/file ref/file >kept/file; echo new | tee v2/file >next/file) >&2"
    )
    with view.start_fork(prefix=prefix) as fork:
        assert fork.evaluate(f"os.system('cd home; touch kept/new; {script}')", member_id=0) == 0
        assert fork.evaluate("Path('home/kept/file').read_text()") == "old\n"
        assert CHANGE_MESSAGE in fork.evaluate(f"Path('home/{path}').read_text()")["failure"]


def test_copied_timestamps_of_a_directory_are_no_rename(view):
    view.run_script("mkdir -p export/data/ref sample server; echo label >export/data/ref/file")
    with view.start_fork(prefix=format_mount_namespace(f"{MIRROR} export server")) as fork:
        view.run_script("touch sample/reads; touch -d yesterday sample; cp -a sample/. export/data")
        assert fork.evaluate("Path('server/data/ref/file').read_text()") == "label\n"


@pytest.mark.parametrize(
    "script, is_swapped",
    [
        ("mv current current.old; mv backup current", True),
        ("mv backup backup.done", False),
        ("cp -a backup copy; mkdir part; touch part/out; mv part output; touch log", False),
    ],
)
def test_swap_on_a_file_server_is_noticed_after_a_new_entry(view, script, is_swapped):
    view.run_script(
        "mkdir -p server export/job; cd export/job; mkdir current backup kept;"
        "echo first | tee current/label >kept/label; echo older >backup/label"
    )
    with view.start_fork(prefix=format_mount_namespace(f"{MIRROR} export server")) as fork:
        view.run_script(f"cd export/job; {script}; touch current/log")
        assert fork.evaluate("Path('server/job/kept/label').read_text()") == "first\n"
        result = fork.evaluate("Path('server/job/current/label').read_text()")
    assert CHANGE_MESSAGE in result["failure"] if is_swapped else result == "first\n"


@pytest.mark.parametrize("is_tmpfs", [False, True])
def test_write_through_a_mapping_of_an_unrelated_process_is_noticed(view, is_tmpfs):
    with tempfile.TemporaryDirectory(dir="/dev/shm" if is_tmpfs else "/var/tmp") as directory:
        mappings = {}
        for name in ("idle", "written"):
            Path(directory, name).write_bytes(b"1" * 300_000)
            with open(Path(directory, name), "r+b") as file:
                mappings[name] = mmap.mmap(file.fileno(), 0)
            mappings[name][-1:] = mappings[name][-2:-1]
        with view.start_fork() as fork:
            mappings["written"][-1:] = b"2"
            mappings["written"].close()
            assert fork.evaluate(f"Path('{directory}/idle').read_text()[-1]") == "1"
            result = fork.evaluate(f"Path('{directory}/written').read_text()[-1]")
    assert result != "2"
    assert result == "1" or CHANGE_MESSAGE in result["failure"]


def test_write_through_a_mapping_of_a_worker_is_noticed(view):
    view.run_script("mkdir data; truncate -s 4096 data/written data/idle")
    setup = """import time
def write_mapping(name, value):
    if name not in mappings:
        mappings[name] = mmap.mmap(os.open(f"data/{name}", os.O_RDWR), 0)
    mappings[name][0] = value
mappings = {}
if os.fork() == 0:
    write_mapping("idle", 1); write_mapping("written", 1); os.mkdir("ready")
    while not os.path.exists("forked"): time.sleep(0.01)
    write_mapping("written", 2); os.mkdir("finished"); os._exit(0)
while not os.path.exists("ready"): time.sleep(0.01)"""
    with view.start_fork(setup=setup) as fork:
        view.run_script("mkdir forked; until [ -d finished ]; do sleep 0.01; done")
        assert fork.evaluate("Path('data/idle').read_bytes()[0]") == 1
        result = fork.evaluate("Path('data/written').read_bytes()[0]")
    assert result == 1 or CHANGE_MESSAGE in result["failure"]


def test_removed_logs_and_reopened_locks_fail_no_directory_walk(view):
    view.run_script("mkdir -p job/.flockfork-map-files; cd job; touch label old.log index.lock")
    with view.start_fork() as fork:
        view.run_script("cd job; rm -r old.log .flockfork-map-files; : >index.lock")
        assert fork.evaluate("list(Path('job').rglob('label'))") == ["job/label"]
        assert fork.evaluate("subprocess.getoutput('find job -name label')") == "job/label"
        assert fork.evaluate("os.path.exists('job/index.lock')") is True


@pytest.mark.parametrize(
    "expression",
    [
        "os.path.getsize('job/old.log')",
        "open('job/old.log').read()",
        "os.access('job/old.log', os.X_OK)",
        "os.path.exists('job/link/label')",
        "os.path.exists('job/old/label')",
        "os.path.getsize('job/emptied')",
    ],
)
def test_listing_of_a_written_directory_needs_none_of_its_removed_files(view, expression):
    view.run_script(
        "mkdir -m 777 job job/old; cd job; ln -s . link;"
        "echo text | tee old.log emptied old/label >label"
    )
    names = ["__pycache__", "emptied", "label", "link", "old", "old.log"]
    with view.start_fork(prefix=AS_USER) as fork:
        view.run_script("cd job; rm -r old.log link old; : >emptied")
        fork.evaluate("os.mkdir('job/__pycache__')")
        assert [fork.evaluate("sorted(os.listdir('job'))") for _ in range(2)] == [names] * 2
        assert fork.evaluate("Path('job/label').read_text()") == "text\n"
        assert CHANGE_MESSAGE in fork.evaluate(expression)["failure"]


@pytest.mark.parametrize(
    "script, expression",
    [
        ("rm -r data; mkdir data", "os.listdir('job/data')"),
        ("mv data old; mkdir data", "os.path.exists('job/data/input')"),
        ("mkdir new; mv data old; mv new data", "os.path.exists('job/data/input')"),
        ("rm -r data; echo text >data", "glob.glob('job/*/input')"),
        ("sed -i s/t/T/ data/input; gzip data/input", "os.path.exists('job/data/input')"),
        ("rm data/input; : >data/input", "subprocess.getoutput('tar -c job/data | tar -xO')"),
        ("touch -d yesterday empty; cp -p empty data/input", "os.path.getsize('job/data/input')"),
        ("rm data/input; mkfifo data/input", "os.path.isfile('job/data/input')"),
        ("rm link", "glob.glob('job/*/input')"),
        ("chmod 0 data/input", "open('job/data/input').read()"),
        ("chmod 711 data", "glob.glob('job/data/*')"),
        ("find data -type f -delete; mkdir new; mv -T new data", "os.listdir('job/data')"),
        ("chmod 0 data", "os.path.exists('job/data/input')"),
        ("chmod 700 data; touch data/log", "os.path.exists('job/data/input')"),
    ],
)
@pytest.mark.parametrize("other_count", [0, 600])
def test_change_does_not_pass_for_an_absent_file(view, script, expression, other_count):
    view.run_script(
        "mkdir -p job/data; cd job; echo text >data/input; ln -s data link;"
        f"for name in . data; do seq -f $name/.%g {other_count} | xargs -r touch; done"
    )
    with view.start_fork(prefix=AS_USER) as fork:
        view.run_script(f"cd job; {script}")
        assert CHANGE_MESSAGE in fork.evaluate(expression)["failure"]


def test_deleted_link_among_links_with_its_extension_is_not_skipped(view):
    view.run_script(
        "mkdir run samples logs; touch run/reads logs/1.log logs/2.log; ln -s 2.log logs/last.log;"
        "ln -s ../run samples/a.zarr; ln -s ../run samples/b.zarr"
    )
    with view.start_fork() as fork:
        view.run_script("rm samples/a.zarr logs/1.log")
        assert fork.evaluate("len(list(os.walk('logs')))") == 1
        result = fork.evaluate("len(glob.glob('samples/*/reads'))")
    assert result == 2 or CHANGE_MESSAGE in str(result), result


@pytest.mark.parametrize(
    "script, expression",
    [
        ("chmod -x tool", "os.access('job/tool', os.X_OK)"),
        ("chmod -x tool.sh", "os.access('job/tool.sh', os.X_OK)"),
        ("chmod 0 input.fq; echo >>input.fq", "os.access('job/input.fq', os.R_OK)"),
        ("chmod -w input.fq", "os.access('job/input.fq', os.W_OK)"),
        ("cat tool.sh >next; mv next tool", "os.access('job/tool', os.X_OK)"),
        ("install -m 744 tool.sh next; mv next tool", "os.access('job/tool', os.X_OK)"),
        ("install -m 600 tool next; mv next input.fq", "os.access('job/input.fq', os.R_OK)"),
    ],
)
def test_file_that_has_lost_a_permission_is_not_denied(view, script, expression):
    view.run_script(
        "mkdir job; cd job; echo : | tee tool >input.fq; echo '#!/bin/sh' >tool.sh; chmod +x tool*;"
        f"chown {USER_ID} input.fq"
    )
    with view.start_fork(prefix=AS_USER) as fork:
        view.run_script(f"cd job; {script}")
        result = fork.evaluate(expression)
    assert result is True or CHANGE_MESSAGE in str(result), result


def test_renames_links_and_modes_of_data_files_fail_no_long_listing(view):
    view.run_script(
        "mkdir job; cd job; echo '#!/bin/sh' | tee moved.sh linked.sh run.sh >tool;"
        "chmod +x tool; echo text | tee notes progress >output.txt"
    )
    with view.start_fork(prefix=AS_USER) as fork:
        view.run_script(
            "cd job; mv moved.sh renamed.sh; ln linked.sh notes ..; touch progress run.sh;"
            "chmod g+w tool output.txt; cp -p linked.sh new.sh; chmod 644 new.sh;"
            "sed -i s/t/T/ progress; sed -i s/b/B/ run.sh; cat tool >draft"
        )
        names = "renamed.sh linked.sh tool notes progress output.txt new.sh run.sh draft"
        assert fork.evaluate(f"os.system('cd job; ls -l {names} >/dev/null')") == 0


def test_outputs_that_renames_have_created_fail_no_directory_walk(view):
    view.run_script("mkdir job; cd job; touch input job.stderr job.o123 notes~")
    setup = """def publish_outputs():
    for name in ("text", "text", "flag"):
        Path("job/part").touch()
        os.rename("job/part", f"job/{name}")
    os.unlink("job/text")"""
    with view.start_fork(setup=setup) as fork:
        fork.evaluate("publish_outputs()", member_id=0)
        view.run_script("cd job; rm job.* notes~; mkdir part; mv part output; rmdir output")
        assert fork.evaluate("glob.glob('job/*/input'), len(list(os.walk('job')))") == [[], 1]
        expression = "[os.path.exists(f'job/{name}') for name in ('flag', 'text', 'output')]"
        assert fork.evaluate(expression) == [True, False, False]


@pytest.mark.parametrize("change", ["path.unlink(), path.touch()", "part.replace(path)"])
def test_file_that_one_process_removes_twice_is_not_absent(view, change):
    view.run_script("mkdir job; echo text | tee job/input >part")
    with view.start_fork(setup="path, part = Path('job/input'), Path('part')") as fork:
        fork.evaluate(f"{change}, path.unlink()", member_id=0)
        assert CHANGE_MESSAGE in fork.evaluate("path.exists()")["failure"]


RENAME_SETUP = """from os import link, rename, unlink
def exchange(source, destination):
    assert ctypes.CDLL(None).renameat2(-100, source.encode(), -100, destination.encode(), 2) == 0"""


@pytest.mark.parametrize(
    "change, script",
    [
        ("exchange('empty', 'input')", ":"),
        ("exchange('empty', 'input'), unlink('input')", ":"),
        ("rename('input', 'claimed'), rename('claimed', 'input')", "rm input"),
        ("link('input', 'backup'), rename('empty', 'input')", ":"),
        ("link('input', 'backup'), rename('empty', 'input'), unlink('backup')", "rm input"),
        ("link('input', 'backup'), unlink('input'), link('backup', 'input')", "rm input"),
        ("rename('empty', 'ready'), rename('ready', 'input')", ":"),
    ],
)
def test_merged_events_of_one_thread_hide_no_removal(view, change, script):
    view.run_script("mkdir job; echo text >job/input")
    with view.start_fork(setup=RENAME_SETUP) as fork:
        view.run_script("touch job/empty")
        assert set(fork.evaluate(f"os.chdir('job'), {change}", member_id=0)) == {None}
        view.run_script(f"cd job; {script}")
        result = fork.evaluate("os.path.getsize('job/input')")
    assert result == 5 or CHANGE_MESSAGE in str(result), result


def test_change_of_mode_hides_no_replacement_of_a_directory(view):
    view.run_script("mkdir -p job/data; touch job/data/input")
    with view.start_fork(setup=RENAME_SETUP) as fork:
        view.run_script("mkdir job/new")
        change = "os.chmod('data', 0o755), unlink('data/input'), rename('new', 'data')"
        assert set(fork.evaluate(f"os.chdir('job'), {change}", member_id=0)) == {None}
        result = fork.evaluate("os.listdir('job/data')")
    assert result == ["input"] or CHANGE_MESSAGE in str(result), result


@pytest.mark.parametrize(
    "change",
    [
        "rename('part', 'ready'), rename('ready', 'done'), unlink('log')",
        "rename('part', 'ready'), rename('ready', 'done'), unlink('done')",
        "Path('own').touch(), rename('part', 'ready'), rename('ready', 'done'), unlink('own')",
        "link('log', 'object'), unlink('log'), rename('part', 'done')",
        "link('log', 'mutex'), unlink('mutex'), exchange('part', 'log')",
        "link('../old', 'probe'), unlink('probe')",
        "unlink('../old'), rename('part', 'done')",
    ],
)
def test_merged_events_of_new_files_fail_no_directory_scan(view, change):
    view.run_script("mkdir job; touch old; echo text >job/input")
    with view.start_fork(setup=RENAME_SETUP) as fork:
        view.run_script("touch job/part job/log")
        assert set(fork.evaluate(f"os.chdir('job'), {change}", member_id=0)) == {None}
        fork.evaluate("os.chdir('job')")
        fork.assert_clone_equals_parent("{name: os.path.getsize(name) for name in os.listdir()}")


@pytest.mark.parametrize(
    "script", ["chmod 700 job", "chmod 711 job/data", "chmod 700 job/data; touch job/data/log"]
)
def test_directory_that_is_closed_after_its_lookup_hides_no_file(view, script):
    view.run_script("mkdir -p job/data; echo text >job/data/input")
    with view.start_fork(prefix=AS_USER) as fork:
        assert fork.evaluate("os.path.isdir('job/data')") is True
        view.run_script(script)
        assert CHANGE_MESSAGE in fork.evaluate("glob.glob('job/data/*')")["failure"]


def test_new_directories_and_logs_of_other_users_fail_no_clone(view):
    view.run_script("mkdir -m 777 job; cd job; install -m 600 /dev/null log; mkdir -m 700 closed")
    with view.start_fork(prefix=AS_USER) as fork:
        view.run_script(
            "cd job; echo line >>log; touch closed/new; mkdir -m 777 output part; mv part renamed;"
            "mkdir -m 700 private; chmod 710 private"
        )
        assert fork.evaluate("os.system('ls -l job >/dev/null')") == 0
        for path in ("job/log", "job/closed/new", "job/private/file"):
            assert fork.evaluate(f"open('{path}')") == "EACCES"
        for name in ("output", "renamed"):
            assert fork.evaluate(f"Path('job/{name}/own').write_text('own')") == 3


def test_deletion_on_one_volume_is_not_listed_on_another(view):
    prefix = format_mount_namespace(
        "for name in data secret; do mkdir $name; mkfs.ext4 -q $name.img 16M >&2;"
        "mount -o loop $name.img $name; rmdir $name/lost+found; touch $name/$name; done"
    )
    with view.start_fork(prefix=prefix) as fork:
        assert fork.evaluate("os.system('touch data/log; rm secret/secret')", member_id=0) == 0
        assert sorted(fork.evaluate("os.listdir('data')")) == ["data", "log"]
        assert fork.evaluate("os.listdir('secret')") == ["secret"]


def test_rewrite_on_a_file_server_whose_clock_lags_fails_each_attempt(view):
    prefix = format_mount_namespace(
        "mkdir export server; mount -t tmpfs -o relatime tmpfs export;"
        f"echo first | tee export/kept >export/written; {MIRROR} export server 30"
    )
    with view.start_fork(clone_count=2, prefix=prefix) as fork:
        # A write within a tick of the fork instant could also have preceded it.
        assert fork.evaluate("os.system('sleep 1; echo later >export/written')", member_id=0) == 0
        assert fork.evaluate("Path('server/kept').read_text()") == "first\n"
        for clone_id in (1, 2):
            result = fork.evaluate("Path('server/written').read_text()", clone_id)
            assert CHANGE_MESSAGE in result["failure"]


def test_deletion_before_the_first_clone_starts_is_noticed(view):
    view.run_script("mkdir data; echo text >data/input")
    script = """import flockfork, os
with flockfork.fork(2, timeout=60) as blocker:
    blocker.receive_message() if blocker.is_clone else None
    values = flockfork.imap(os.path.exists, ["data/input"], clone_count=1, max_attempts=1)
    os.unlink("data/input")
    blocker.kill_clones()
    try:
        print(*values)
    except flockfork.FlockforkError as error:
        print(error)
    blocker.close()"""
    output = view.run_flockfork("run", "--", sys.executable, "-c", script).stdout
    assert output == "True\n" or CHANGE_MESSAGE in output


DATABASE_SETUP = """import sqlite3, time
def write_database(is_checkpointed):
    database = sqlite3.connect("job/rows.db")
    database.executescript("PRAGMA journal_mode=wal; CREATE TABLE a(b); PRAGMA wal_checkpoint")
    database.executescript("INSERT INTO a VALUES (7);" + "PRAGMA wal_checkpoint" * is_checkpointed)
    Path("written").touch()
    while is_checkpointed and not os.path.exists("released"):
        time.sleep(0.02)
    if is_checkpointed:
        database.close()
    os._exit(0)
def start_writer(is_checkpointed):
    os.fork() or write_database(is_checkpointed)
    while not os.path.exists("written"):
        time.sleep(0.02)
    is_checkpointed or os.wait()
def close_database():
    Path("released").touch()
    os.wait()
    assert os.listdir("job") == ["rows.db"]
def read_rows():
    return str(sqlite3.connect("job/rows.db").execute("SELECT b FROM a").fetchall())
def read_in_nested_clone(change):
    with flockfork.fork(1, timeout=60, max_attempts=1) as nested:
        if not nested.is_clone:
            exec(change)
        nested.wait_barrier()
        if nested.is_clone:
            nested.commit_result(read_rows().encode())
        elif not nested.join_clones():
            return nested.get_member(1).failure_reason
    return nested.read_result(1).decode()
"""


def test_database_log_that_sqlite_has_deleted_fails_no_clone(view):
    view.run_script("mkdir job")
    with view.start_fork(setup=DATABASE_SETUP + "start_writer(is_checkpointed=True)") as fork:
        assert fork.evaluate("close_database()", member_id=0) is None
        assert fork.evaluate("read_rows()") == "[(7,)]"


@pytest.mark.parametrize("is_closed", [False, True])
def test_nested_clone_fails_only_for_a_deleted_log_with_commits(view, is_closed):
    view.run_script("mkdir job")
    change = "close_database()" if is_closed else "os.system('rm job/rows.db-*')"
    with view.start_fork(setup=DATABASE_SETUP) as fork:
        assert fork.evaluate(f"start_writer(is_checkpointed={is_closed})") is None
        result = fork.evaluate(f"read_in_nested_clone({change!r})")
    assert result == "[(7,)]" or (not is_closed and CHANGE_MESSAGE in result), result
