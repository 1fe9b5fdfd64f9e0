"""A job fails if its tasks find two states of a shared file, by whichever call."""

import subprocess
import sys

import pytest

READ_TEXT = "".join(f">read{index}\n{'ACGT' * 250}\n" for index in range(3000))
MAP = ["map", "--allow-split-dependence", "--fork-timeout-ms=60000", "--clones=1", "--output=-"]
SCRIPT = """import ctypes, glob, os, subprocess, sys
count = open(sys.argv[1]).read().count(">")
def read_optional(path):
    try:
        return open(path).read()
    except FileNotFoundError:
        return ""
value = ({expression})
print(*[repr(value)[:20]] * count, sep="\\n")"""
BUILD_LIBRARY = "echo 'int get_label() {{ return {}; }}' | cc -shared -fPIC -xc - -o next.so"
BUILD_LIBRARY += "; mv next.so data/label.so"
BUILD_HELPER = """echo 'int main() { return get_label(); }' |
    cc -w -xc - -xnone data/label.so -o helper"""
BUILD_STATIC_HELPER = """echo 'int main() { return access("data/label", 0); }' |
    cc -w -static -xc - -o helper"""
CREATE = "echo old >data/label"
DELETE = "rm data/label"
CREATE_LINK = "echo old >data/first; echo new >data/second; ln -s first data/label"
CHANGE_LINK = "ln -sf second data/label"
READ_RESOLVED = "open(os.path.realpath('data/label')).read()"
GLOB = "[open(path).read() for path in glob.glob('data/l*')]"


def format_program(expression):
    return [sys.executable, "-c", SCRIPT.format(expression=expression), "{}"]


def run_script(script, directory):
    subprocess.run(["sh", "-ec", script], cwd=directory, check=True)


def run_job_with_change(pool, directory, expression, setup, change, options=()):
    run_script(f"mkdir data; {setup}", directory)
    arguments = [*MAP, *options, "--input=-", "--", *format_program(expression)]
    job = pool.start_command(*arguments, cwd=directory)
    job.stdin.write(READ_TEXT)
    job.stdin.flush()
    assert job.stdout.readline()
    run_script(change, directory)
    errors = job.communicate(READ_TEXT, timeout=120)[1]
    return job.returncode, errors


@pytest.mark.parametrize(
    "expression, setup, change",
    [
        ("os.path.exists('data/label') and open('data/./label').read()", CREATE, DELETE),
        ("read_optional('data/label')", CREATE, "rm -r data"),
        ("read_optional('data/label')", ":", CREATE),
        ("os.access('data/label', os.F_OK)", CREATE, DELETE),
        (READ_RESOLVED, CREATE_LINK, CHANGE_LINK),
        (GLOB, CREATE, DELETE),
        (GLOB, ":", CREATE),
        ("subprocess.call('./helper')", f"{CREATE}; {BUILD_STATIC_HELPER}", DELETE),
        (
            "subprocess.call('./helper')",
            f"{BUILD_LIBRARY.format(1)}; {BUILD_HELPER}",
            BUILD_LIBRARY.format(2),
        ),
        (
            "ctypes.CDLL(os.path.abspath('data/label.so')).get_label()",
            BUILD_LIBRARY.format(1),
            BUILD_LIBRARY.format(2),
        ),
        (
            "sys.path.append('data') or __import__('label').VALUE",
            f"echo VALUE = 1 >data/label.py; {sys.executable} -m py_compile data/label.py",
            "echo VALUE = 22 >data/label.py",
        ),
        (
            "setattr(sys, 'pycache_prefix', os.path.abspath('cache')) or sys.path.append('data') "
            "or __import__('label').VALUE",
            f"echo VALUE = 1 >data/label.py; {sys.executable} -X pycache_prefix=$PWD/cache "
            "-m py_compile $PWD/data/label.py",
            "echo VALUE = 22 >data/label.py",
        ),
    ],
    ids="stat open creation access link glob new_entry static library dlopen pyc prefix".split(),
)
def test_change_between_tasks_fails_the_job(shared_pool, tmp_path, expression, setup, change):
    exit_status, errors = run_job_with_change(shared_pool, tmp_path, expression, setup, change)
    assert exit_status == 1 and "data/label" in errors and "changed during the job" in errors


@pytest.mark.parametrize("is_replaced", [False, True])
def test_file_that_tasks_open_for_update_is_compared(shared_pool, tmp_path, is_replaced):
    expression = """__import__('sqlite3').connect('data/label').execute('SELECT 1 FROM a'),
        os.system('echo x 1<>data/own'), open('data/own').read()"""
    create = "sqlite3 next 'PRAGMA journal_mode=wal; CREATE TABLE a(b)'; mv next data/label"
    setup, change = f"{create}; echo old >data/own", create if is_replaced else ":"
    exit_status, errors = run_job_with_change(
        shared_pool, tmp_path, expression, setup, change, ["--collect-directory=parts"]
    )
    assert exit_status == is_replaced, errors
    assert is_replaced == ("data/label" in errors and "changed during the job" in errors)


def test_logs_locks_and_own_files_fail_no_job(shared_pool, tmp_path):
    temporary_files = "d=$(mktemp -d); ls $d/a; ln -s $PWD/data/label $d/a; cat $d/a; rm -r $d"
    expression = f"""{GLOB}, os.path.exists('data/.label.lock'), os.path.isdir('results'),
        [open(path).read() for path in glob.glob('hsperfdata_user/*')],
        subprocess.run({temporary_files!r}, shell=True, capture_output=True).stdout"""
    change = "rm data/old.log; touch data/new.log data/.label.lock; mkdir results"
    change += "; touch hsperfdata_user/2"
    setup = f"{CREATE}; touch data/old.log; mkdir hsperfdata_user"
    exit_status, errors = run_job_with_change(shared_pool, tmp_path, expression, setup, change)
    assert exit_status == 0, errors


def test_file_that_changes_during_every_task_fails_the_job(shared_pool, tmp_path):
    (tmp_path / "reads.fa").write_text(READ_TEXT)
    (tmp_path / "table").write_text("")
    # Each task waits for the next write.
    wait = "iter(lambda: os.path.getsize('table') > size, True)"
    expression = f"[sum({wait}) for size in [len(open('table').read())]]"
    script = "while :; do echo >>table; sleep 0.01; done"
    with subprocess.Popen(["sh", "-c", script], cwd=tmp_path) as writer:
        command = [*MAP, "--input=reads.fa", "--", *format_program(expression)]
        try:
            result = shared_pool.run_command(*command, cwd=tmp_path, check=False)
        finally:
            writer.kill()
    assert result.returncode == 1 and "/table after the fork point" in result.stderr


@pytest.mark.parametrize("change", ["mv data current; mv backup data", DELETE, CHANGE_LINK])
def test_detached_parent_gets_no_older_or_deleted_file(shared_pool, tmp_path, change):
    is_link = change == CHANGE_LINK
    run_script("mkdir data backup; echo older >backup/label", tmp_path)
    run_script(CREATE_LINK if is_link else CREATE, tmp_path)
    (tmp_path / "reads.fa").write_text(">read\nA\n")
    program = format_program(READ_RESOLVED if is_link else "read_optional('data/label')")
    shared_pool.run_command("serve", tmp_path.name, "--detach", "--", *program, cwd=tmp_path)
    command = [*MAP, f"--parent={tmp_path.name}", f"--input={tmp_path}/reads.fa"]
    try:
        run_script("touch data/log", tmp_path)
        assert shared_pool.run_command(*command).stdout == "'old\\n'\n"
        run_script(change, tmp_path)
        result = shared_pool.run_command(*command, check=False)
    finally:
        shared_pool.run_command("remove-parent", tmp_path.name)
    assert result.returncode == 1 and "data/label" in result.stderr
    assert "since the program was detached" in result.stderr


def test_task_warns_after_the_script_of_its_detached_parent_is_deleted(shared_pool, tmp_path):
    (tmp_path / "reads.fa").write_text(">read\nA\n")
    script = SCRIPT.format(expression="__import__('warnings').warn('short read')")
    (tmp_path / "program.py").write_text(script)
    program = [sys.executable, "program.py", "{}"]
    shared_pool.run_command("serve", tmp_path.name, "--detach", "--", *program, cwd=tmp_path)
    (tmp_path / "program.py").unlink()
    command = [*MAP, f"--parent={tmp_path.name}", f"--input={tmp_path}/reads.fa"]
    result = shared_pool.run_command(*command, check=False)
    shared_pool.run_command("remove-parent", tmp_path.name)
    assert result.stdout == "None\n", result.stderr


def test_task_writes_to_an_inherited_file_whose_directory_was_deleted(shared_pool, tmp_path):
    (tmp_path / "reads.fa").write_text(">read\nA\n")
    script = "import os, sys; os.mkdir('scratch'); output = open('scratch/output', 'w')\n"
    script += "print(open(sys.argv[1]).read(), end='', file=output, flush=True)"
    program = [sys.executable, "-c", script, "{}"]
    shared_pool.run_command("serve", tmp_path.name, "--detach", "--", *program, cwd=tmp_path)
    run_script("rm -r scratch", tmp_path)
    command = [*MAP, f"--parent={tmp_path.name}", "--input=reads.fa", "--collect-directory=parts"]
    result = shared_pool.run_command(*command, cwd=tmp_path, check=False)
    shared_pool.run_command("remove-parent", tmp_path.name)
    outputs = [path.read_text() for path in tmp_path.glob("parts/*/output")]
    assert outputs == [">read\nA\n"] and not (tmp_path / "scratch").exists(), result.stderr
