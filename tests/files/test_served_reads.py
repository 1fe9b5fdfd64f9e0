"""A clone reads the files that only its parent's host has, as they were at the fork."""

import hashlib
import os
import random
import re
import shutil
import sys
from pathlib import Path

import pytest
from containers import GROUP_ID, USER_ID
from file_views import AS_USER, run_view_pool

READ_DIGEST = "hashlib.sha256(Path({!r}).read_bytes()).hexdigest()".format


@pytest.mark.emulated
def test_clone_has_the_files_of_its_parent_and_not_those_of_its_host(view):
    for host in ("host1", "host2", "host3"):
        script = f"mkdir {view.directory}; cd {view.directory}; echo outdated | tee ref.fa extra"
        view.pool.run_command("local", "exec", host, "--", "sh", "-ec", script)
    view.run_script(
        "echo current >ref.fa; mkdir -p a/b; head -c 3000000 /dev/urandom >a/b/data;"
        "ln -s a/b link; ln ref.fa hard; cp /usr/bin/rev helper; touch -d 1960-01-01 empty"
    )
    with view.start_fork(setup="os.setxattr('ref.fa', 'user.origin', b'lab')") as fork:
        assert fork.evaluate("Path('ref.fa').read_text()") == "current\n"
        fork.assert_clone_equals_parent(
            "os.getcwd()",
            "os.path.exists('extra')",
            "os.path.isdir('nonexistent/..')",
            "sorted(glob.glob('**', recursive=True))",
            "sorted(subprocess.getoutput('find . -printf \"%p %y %s %m %n %T@\\\\n\"').split())",
            "subprocess.getoutput('./helper ref.fa')",
            READ_DIGEST("link/data"),
            "mmap.mmap(os.open('a/b/data', 0), 0, prot=mmap.PROT_READ)[2999000:2999010].hex()",
            "os.path.samefile('ref.fa', 'hard'), os.path.samefile('ref.fa', 'empty')",
            "os.getxattr('ref.fa', 'user.origin')",
        )


def test_python_environment_of_the_parent_is_imported_late(view):
    library = Path(os.__file__).parent
    view.run_script(
        f"mkdir -p env/bin env/lib; cp {sys.executable} env/bin/python3; cp -a {library} env/lib;"
        "cp -aL /usr/lib/python3/dist-packages/numpy ."
    )
    script = """import flockfork, subprocess, sys
def compute(size):
    import decimal, numpy
    assert decimal.__file__.startswith(sys.prefix) and not numpy.__file__.startswith("/usr")
    output = subprocess.check_output(["/proc/self/exe", "-c", "import fractions; print(1)"])
    return int(numpy.arange(size).sum()) + int(output)
print(*flockfork.map(compute, [4, 5], clone_count=2, timeout=60))"""
    result = view.run_flockfork("run", "--", view.directory / "env/bin/python3", "-c", script)
    assert result.stdout == "7 11\n"


def test_python_map_finds_the_working_and_the_temporary_directory(view):
    view.run_script("mkdir temporary; touch file.txt")
    script = """import flockfork, glob, os, tempfile
def find_files(_):
    with tempfile.NamedTemporaryFile() as file:
        return os.path.exists("file.txt"), glob.glob("*.txt"), file.name.split("/")[-2]
print(*flockfork.map(find_files, [0], clone_count=1, timeout=60))"""
    command = ["env", "TMPDIR=temporary", sys.executable, "-c", script]
    result = view.run_flockfork("run", "--", *command)
    assert result.stdout == "(True, ['file.txt'], 'temporary')\n"


def test_large_directory_is_listed_and_searched(view):
    view.run_script("mkdir a b; cd a; seq 700 | xargs touch; cd ../b; seq 20000 | xargs touch")
    with view.start_fork() as fork:
        fork.assert_clone_equals_parent(
            "[os.path.exists(path) for path in ('a/7', 'a/0', 'b/19999', 'b/20001')]",
            "[sum(map(int, os.listdir(name))) for name in 'ab']",
        )


def test_file_that_is_written_just_before_the_fork_is_served(view):
    script = """import flockfork, pathlib
for index in range(20):
    path = pathlib.Path(f"file{index}")
    path.write_text(str(index))
    with flockfork.fork(1, timeout=60) as cluster:
        if cluster.member_id != 0:
            assert path.read_text() == str(index)"""
    view.run_flockfork("run", "--", sys.executable, "-c", script)


@pytest.mark.parametrize(
    "script",
    [
        "echo later >data/ref",
        ": >data/ref",
        "echo later >>data/ref",
        "cp -p next/ref data/ref",
        "mv next/ref data/ref",
        "mv data old; mv next data",
        pytest.param("mv data old; mv next data; touch data/new", marks=pytest.mark.emulated),
        "rm -r data; mkdir data; mv next/ref data",
        "ln -sfn next link",
    ],
)
@pytest.mark.parametrize("is_looked_up", [False, True])
def test_changed_file_has_its_earlier_bytes_or_fails_the_attempt(view, script, is_looked_up):
    view.run_script("mkdir data next; echo first >data/ref; echo other >next/ref; ln -s data link")
    # The start of a clone fixes the names in its working directory.
    with view.start_fork(setup="os.chdir('/')") as fork:
        fork.evaluate(f"os.chdir('{view.directory}')")
        assert not is_looked_up or fork.evaluate("os.path.exists('link/ref')")
        view.run_script(script)
        result = fork.evaluate("Path('link/ref').read_text()")
    if result != "first\n":
        name = "link" if script.startswith("ln") else "data(/ref)?"
        assert re.search(f"{view.directory}/{name}, or a .* has changed", result["failure"])


def test_new_entries_and_a_renamed_working_directory_fail_no_read(view):
    view.run_script("mkdir -p data/__pycache__; echo first >data/ref")
    with view.start_fork() as fork:
        view.run_script("touch new data/new data/__pycache__/a.pyc; chmod 750 data; mv $PWD $PWD.2")
        assert fork.evaluate("Path('data/ref').read_text()") == "first\n"
        assert fork.evaluate("Path('data/__pycache__/a.pyc').read_text()") == "ENOENT"
        assert fork.evaluate("Path('new').write_text('own')") == 3


def test_first_use_fixes_names_and_bytes_for_all_clones(view):
    view.run_script("mkdir data; echo first >data/ref")
    expression = "os.listdir('data'), os.path.exists('data/new'), Path('data/ref').read_text()"
    with view.start_fork(clone_count=2) as fork:
        assert fork.evaluate(expression) == [["ref"], False, "first\n"]
        view.run_script("echo later >data/ref; touch data/new")
        assert fork.evaluate(expression, member_id=2) == [["ref"], False, "first\n"]


def test_clone_reads_only_what_its_parent_may_although_its_host_has_the_blocks(view):
    view.run_script(
        "mkdir closed searchable; for name in secret group granted denied closed/a searchable/a; do"
        " echo $name >$name; done; chmod 640 secret group granted; chmod 700 closed;"
        f"chmod 711 searchable; chgrp {GROUP_ID + 1} group; setfacl -m u:{USER_ID}:r granted;"
        f"setfacl -m u:{USER_ID}:- denied; cp /usr/bin/cat reader; chmod 4755 reader;"
        "mknod -m 666 device c 1 5; ln -s /proc/1/root/etc/shadow shadow"
    )
    names = ["secret", "group", "granted", "denied", "closed/a", "searchable/a", "shadow"]
    expressions = [f"Path('{name}').read_text()" for name in names]
    expressions += ["os.listdir('closed')", "os.listdir('searchable')", "os.stat('closed/b')"]
    without_group = [*AS_USER[:-1], "--clear-groups"]
    for prefix in ([], AS_USER, [*AS_USER, "unshare", "--map-root-user"], without_group):
        with view.start_fork(clone_count=3, prefix=prefix) as fork:
            for expression in expressions[: None if prefix else 6]:
                expected = fork.evaluate(expression, member_id=0)
                assert [fork.evaluate(expression, index) for index in (1, 2, 3)] == [expected] * 3
            assert fork.evaluate("open('device')") == "EACCES"
            if prefix:
                assert fork.evaluate("subprocess.call(['./reader', 'secret'])") == 1
            if prefix is without_group:
                assert fork.evaluate("Path('group').read_text()") == "EACCES"


def test_nested_fork_has_the_served_and_the_private_files_of_its_parent(view):
    view.run_script("echo served >a")
    setup = "def read_file(name): return Path(name).read_text()"
    with view.start_fork(setup=setup) as fork:
        fork.evaluate("Path('b').write_text('private')")
        expression = "flockfork.map(read_file, 'ab', clone_count=1, timeout=60)"
        assert fork.evaluate(expression) == ["served\n", "private"]


@pytest.mark.parametrize("directory", [".", "deep"])
@pytest.mark.parametrize(
    "script, is_replaced",
    [
        ("touch data/output output; mkdir data/new; rm -r next", False),
        ("rm data/input", True),
        ("rm -r data; mkdir data", True),
        ("mv data old; mv next data; touch data/output", True),
        ("mv data old; mkdir data; ln -s ../next/input data", True),
    ],
)
def test_nested_fork_tells_a_first_write_from_a_new_directory(view, directory, script, is_replaced):
    view.run_script(
        f"mkdir -p {directory}/data {directory}/next; cd {directory};"
        "echo first >data/input; echo other >next/input"
    )
    setup = f"""def read_in_nested_clone():
    with flockfork.fork(1, timeout=60, max_attempts=1) as nested:
        if not nested.is_clone:
            subprocess.run({script!r}, shell=True, check=True, cwd={directory!r})
        nested.wait_barrier()
        if nested.is_clone:
            nested.commit_result(Path("{directory}/data/input").read_bytes())
        elif nested.join_clones():
            return nested.read_result(1).decode()
        else:
            return nested.get_member(1).failure_reason"""
    with view.start_fork(setup=setup) as fork:
        result = fork.evaluate("read_in_nested_clone()")
    assert result == "first\n" or (is_replaced and "has changed on the parent's host" in result)


NESTED_FORK_SETUP = """def evaluate_in_nested_clone(earlier_script, later_script, expression):
    subprocess.run(earlier_script, shell=True, check=True, cwd="job")
    with flockfork.fork(1, timeout=60, max_attempts=1) as nested:
        if not nested.is_clone:
            subprocess.run(later_script, shell=True, check=True, cwd="job")
        nested.wait_barrier()
        if nested.is_clone:
            nested.commit_result(str(eval(expression)).encode())
        elif nested.join_clones():
            return nested.read_result(1).decode()
        else:
            return nested.get_member(1).failure_reason"""


def evaluate_in_nested_clone(view, *arguments):
    with view.start_fork(setup=NESTED_FORK_SETUP) as fork:
        return fork.evaluate(f"evaluate_in_nested_clone{arguments}")


@pytest.mark.parametrize(
    "earlier_script, later_script",
    [
        ("touch data/output", "rm data/input"),
        ("touch data/output; rm data/log", "mv data/input data/log"),
        ("rm data/input; echo own >data/input", "rm data/input"),
        ("rm -r data; mkdir data; echo own >data/input", "rm data/input; touch data/input"),
        ("rm -r data; mv next data", ": >data/input"),
        ("touch data/output", "rm -r data; touch data"),
        (":", ": >data/input"),
        (":", "rm data/input; touch data/input"),
        (":", "rm -r data; echo text >data"),
    ],
)
def test_nested_clone_takes_no_removed_file_for_absent_or_empty(view, earlier_script, later_script):
    view.run_script(
        "mkdir -p job/data job/next; cd job; echo old | tee data/log data/input >next/input"
    )
    expression = "[os.path.getsize(path) for path in glob.glob('job/data/in*')]"
    result = evaluate_in_nested_clone(view, earlier_script, later_script, expression)
    assert result == "[4]" or "has changed on the parent's host" in result


def test_nested_clone_scans_a_directory_that_its_parent_keeps_writing(view):
    view.run_script("mkdir -p job/old; cd job; touch flag; echo text | tee deleted log >input")
    earlier_script = "rm -r deleted old; mkdir own; touch empty own/file output; ln -s x link"
    later_script = """touch part temporary; mv part done; rm temporary; mkdir old; touch deleted
        : >>flag; echo b | tee -a log >>output; touch own/new"""
    expression = """(sorted(name for name in os.listdir('job') if os.lstat(f'job/{name}')),
        [Path('job', name).read_text() for name in ('input', 'empty', 'own/file')])"""
    result = evaluate_in_nested_clone(view, earlier_script, later_script, expression)
    names = "deleted done empty flag input link log old output own".split()
    assert result == str((names, ["text\n", "", ""]))


def start_socket_servers(view):
    listener = (
        "import socket, sys; server = socket.create_server(sys.argv[1], family=socket.AF_UNIX);"
        "print(flush=True); server.accept()[0].send(sys.argv[2].encode())"
    )
    for host in ("host0", "host1"):
        command = [sys.executable, "-c", listener, view.directory / "service", host]
        view.pool.start_command(*view.format_prefix(host), *command).stdout.readline()


def test_host_keeps_its_socket_if_the_working_directory_is_slow_to_list(run_pool, tmp_path):
    server = f"""import sys, time
sys.path.append("{Path(__file__).parent}")
from mirror_file_system import Mirror, fusepy
Mirror.readdir = lambda *_: time.sleep(1.5) or []
fusepy.FUSE(Mirror("{tmp_path}", 0), "server", allow_other=True)"""
    script = '"$1" -Bc "$0"; cd server; exec "$@"'
    with run_view_pool(run_pool, 2, settings={"files.serve_all_mounts": True}) as view:
        view.run_script("mkdir server")
        start_socket_servers(view)
        prefix = ["unshare", "--mount", "sh", "-ec", script, server]
        with view.start_fork(prefix=prefix) as fork:
            fork.evaluate("(peer := socket.socket(socket.AF_UNIX))")
            path = str(view.directory / "service")
            assert fork.evaluate(f"peer.connect({path!r}) or peer.recv(9).decode()") == "host1"


def test_host_keeps_its_identity_sockets_and_scratch_space(run_pool, tmp_path):
    scratch = tmp_path / "scratch"
    scratch.mkdir()
    settings = {"files.serve_all_mounts": True, "files.host_paths": [str(scratch)]}
    with run_view_pool(run_pool, 2, settings=settings) as view:
        start_socket_servers(view)
        with view.start_fork(setup="def connect(): return socket.socket(socket.AF_UNIX)") as fork:
            expression = "[peer := connect(), peer.connect('service'), peer.recv(9)][2].decode()"
            assert fork.evaluate(expression) == "host1"
            for path in (scratch / "kept", tmp_path / "private"):
                assert fork.evaluate(f"Path('{path}').write_text('a')") == 1
            assert fork.evaluate("os.stat('/etc/hosts').st_dev") == os.stat("/etc/hosts").st_dev
            assert fork.evaluate("os.stat('/etc/passwd').st_dev") != os.stat("/etc/passwd").st_dev
    assert sorted(tmp_path.rglob("*")) == [scratch, scratch / "kept"]


def test_parent_host_sends_a_file_once_and_a_second_fork_needs_none_of_it(run_pool):
    size_bytes = 64 << 20
    data = random.Random(1).randbytes(size_bytes)
    script = f"""import flockfork, hashlib
from pathlib import Path
with flockfork.fork(7, timeout=60) as cluster:
    {READ_DIGEST('/etc/passwd')}  # Fetches the pages of this code.
    cluster.wait_barrier()
    if cluster.member_id == 0:
        print(flush=True)
        input()
    cluster.wait_barrier()
    assert {READ_DIGEST('data')} == '{hashlib.sha256(data).hexdigest()}'"""
    with run_view_pool(run_pool, 8, transport="relay", settings={"standby": False}) as view:
        (view.shared_directory / "data").write_bytes(data)
        view.run_program(shutil.which("mv"), view.shared_directory / "data", ".")
        for max_copy_count in (1.15, 0.1):
            parent = view.start_flockfork("run", "--", sys.executable, "-c", script)
            parent.stdout.readline()
            sent_bytes = -view.pool.get_traffic()["host0"]["sent_bytes"]
            assert parent.communicate("\n")[1] == "" and parent.returncode == 0
            sent_bytes += view.pool.get_traffic()["host0"]["sent_bytes"]
            assert sent_bytes <= max_copy_count * size_bytes
