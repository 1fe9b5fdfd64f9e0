"""The path that substitutes for an input's gives all reads or an error, and has no relatives."""

import gzip
import shutil
import subprocess
import sys

import pytest
from local_pool import FLOCKFORK_PATH, get_guest_path
from map_jobs import MapJob, generate_reads

READS = generate_reads()[:1]
MISSING_SHIM_ERROR = "opens the input without the shim"
MISSING_FILE_ERROR = "No such file or directory"


def run_with_substitute(pool, directory, command):
    job = MapJob(directory, command, READS)
    job.input_names = [(directory / "reads1").rename(directory / "a_R1.fq.zst").name]
    arguments = job.format_arguments("--allow-split-dependence", "--max-attempts=1")
    return pool.run_command(*arguments, cwd=directory, check=False)


@pytest.mark.parametrize(
    "script",
    [
        "paste $0 $(dirname $0)/$(basename $0 | tr 1 2)",
        "paste $0 ${0/_R1/_R2}",
        "cat $0; echo done >${0%.fq*}.done",
        "[ -f ${0%_R1.fq.zst}_R2.fq.zst ] || cat $0",
        "[ -r ${0%_R1.fq.zst}_R2.fq.zst ] || cat $0",
        "kraken2 --db $1 --report $(basename $0 | cut -d. -f1).report $0",
        "kraken2 --db $1 --report $(basename $0 | cut -d_ -f1).report $0",
        "cat $0; echo done >$(basename $0 | cut -d_ -f1).summary",
        "awk -v group=SM:$(basename $0 | cut -d_ -f1) 1 $0",
        "awk -v group=SM:tumor_$(basename $0) 1 $0",
        "bowtie2 -x $1/../genome --rg-id $(basename $0) -U $0",
        "awk -v group=SM:$(basename $(dirname $0)) 1 $0",
        "mkdir $0.results; cat $0",
        "cat $0; rm $0",
        "cat $0; mv $0 .",
        "kraken2 --db $1 --report ${0%.fq*}.report $0",
        "kraken2 --db $1 --report $(basename $0 .fq.zst).report $0",
    ],
)
def test_derived_path_is_refused(shared_pool, tmp_path, index_directory, script):
    command = ["bash", "-c", script, "{}", str(index_directory / "kraken")]
    result = run_with_substitute(shared_pool, tmp_path, command)
    assert result.returncode == 1 and "derives the path" in result.stderr


@pytest.mark.parametrize("program", ["env -i wc", "busybox wc"])
@pytest.mark.parametrize("step", ["earlier", "link", "indirect", "task", "later"])
def test_program_without_shim_is_refused(shared_pool, tmp_path, program, step):
    """Each caller ignores the program's exit status."""
    script = f"import os, sys; open(sys.argv[1]).read(); os.system('{program} ' + sys.argv[1])"
    command = {
        "earlier": ["sh", "-c", f"{program} $0; cat $0", "{}"],
        "link": ["sh", "-c", f"ln -s $0 link; {program} link; cat $0", "{}"],
        "indirect": ["sh", "-c", f"echo $0 | env -i xargs {program}; cat $0", "{}"],
        "task": [sys.executable, "-c", script, "{}"],
        "later": ["sh", "-c", f"cat $0; {program} $0; true", "{}"],
    }[step]
    result = run_with_substitute(shared_pool, tmp_path, command)
    assert result.returncode == 1 and MISSING_SHIM_ERROR in result.stderr


def test_script_with_an_aligners_prefix_gets_no_single_lane(shared_pool, tmp_path):
    script_path = tmp_path / "STAR_align.sh"
    script_path.write_text('#!/bin/sh\nbusybox wc "$1" >count; cat "$1"\n')
    script_path.chmod(0o755)
    job = MapJob(tmp_path, [str(script_path), "{}"], READS)
    job.input_names = ["reads1," + shutil.copy(tmp_path / "reads1", f"{tmp_path}/second_lane")]
    arguments = job.format_arguments("--allow-split-dependence", "--max-attempts=1")
    result = shared_pool.run_command(*arguments, cwd=tmp_path, check=False)
    assert result.returncode == 1 and MISSING_SHIM_ERROR in result.stderr


def test_script_with_an_aligners_prefix_has_the_profile_of_a_shell(shared_pool, tmp_path):
    script_path = tmp_path / "STAR_align.sh"
    script_path.write_text('#!/bin/bash\necho "$(wc -l <"$1")" >count; cat "$1"\n')
    script_path.chmod(0o755)
    result = MapJob(tmp_path, [str(script_path), "{}"], READS).run_map(shared_pool, check=False)
    assert result.returncode == 1 and "a shell redirects" in result.stderr


@pytest.mark.parametrize("step, expected_status", [("busybox md5sum $0", 1), ("test -f $0", 0)])
def test_static_shell_can_only_pass_the_path_on(shared_pool, tmp_path, step, expected_status):
    command = ["busybox", "sh", "-c", f"{step}; /bin/cat $0; true", "{}"]
    result = run_with_substitute(shared_pool, tmp_path, command)
    assert result.returncode == expected_status, result.stderr
    assert (MISSING_SHIM_ERROR if expected_status else "1,200 reads") in result.stderr


@pytest.mark.parametrize("function", ["execl", "execlp", "execle"])
def test_variadic_exec_is_checked(shared_pool, tmp_path, function):
    script = f"""import ctypes, os, sys
arguments = map(os.fsencode, sys.argv[1:2] + sys.argv[1:])
ctypes.CDLL(None).{function}(*arguments, None, None)"""
    launcher = [sys.executable, "-c", script, str(get_guest_path("write_file"))]
    command = ["sh", "-c", '"$@" written; "$@" $0; cat $0', "{}", *launcher]
    result = run_with_substitute(shared_pool, tmp_path, command)
    assert result.returncode == 1 and MISSING_SHIM_ERROR in result.stderr
    assert (tmp_path / "written").exists()


@pytest.mark.parametrize("call", ["libc.system(command)", "libc.pclose(libc.popen(command, b'w'))"])
def test_shell_of_libc_is_checked_without_the_shim(shared_pool, tmp_path, call):
    script = f"""import ctypes, os, sys
libc = ctypes.CDLL(None)
libc.popen.restype, libc.pclose.argtypes = ctypes.c_void_p, [ctypes.c_void_p]
del os.environ["LD_PRELOAD"]
os.environ["LD_UNUSED"] = os.environ["LD_NO.SHELL_NAME"] = "it's"
for command in (b'echo "$LD_UNUSED" >written', b"md5sum " + os.fsencode(sys.argv[1])):
    {call}"""
    command = ["sh", "-c", '"$@" $0; cat $0', "{}", sys.executable, "-c", script]
    result = run_with_substitute(shared_pool, tmp_path, command)
    assert result.returncode == 1 and MISSING_SHIM_ERROR in result.stderr
    assert (tmp_path / "written").read_text() == "it's\n"


def test_script_with_a_static_interpreter_is_checked(shared_pool, tmp_path):
    (tmp_path / "helper").write_text(f"#! {shutil.which('busybox')} sh\nread line <$1\n")
    (tmp_path / "helper").chmod(0o755)
    result = run_with_substitute(shared_pool, tmp_path, ["sh", "-c", "./helper $0; cat $0", "{}"])
    assert result.returncode == 1 and MISSING_SHIM_ERROR in result.stderr


def test_inline_system_call_cannot_open_the_input(shared_pool, tmp_path):
    source = """#include <errno.h>
#include <stdio.h>
int main(int argument_count, char** arguments) {
  long result = 2; /* SYS_open */
  asm volatile("syscall" : "+a"(result) : "D"(arguments[1]), "S"(0) : "rcx", "r11", "memory");
  errno = -result;
  if (result < 0) perror("open");
  return result < 0;
}"""
    command = ["cc", "-x", "c", "-", "-o", tmp_path / "helper"]
    subprocess.run(command, input=source, text=True, check=True)
    result = run_with_substitute(shared_pool, tmp_path, ["sh", "-ec", "./helper {}; cat {}"])
    assert result.returncode == 1 and f"open: {MISSING_FILE_ERROR}" in result.stderr


@pytest.mark.parametrize(
    "script",
    [
        "busybox sh -c '/bin/cat $0; true' $0",
        "[ -f $0 ] && [ -r $0 ] && [ ! -w $0 ] && [ ! -e $0.fai ] && cat $0",
        "ln -s $0 link; cat link",
        "ln -s $0 link; cat $(realpath -e link)",
        "cat $(perl -MCwd -e 'print Cwd::realpath(shift)' $0)",
    ],
)
def test_script_can_test_resolve_and_pass_on_the_path(shared_pool, tmp_path, script):
    result = run_with_substitute(shared_pool, tmp_path, ["sh", "-c", script, "{}"])
    assert result.returncode == 0, result.stderr
    assert (tmp_path / "output").read_text() == "".join(READS[0])


@pytest.mark.parametrize(
    "script",
    [
        "[ -s $0 ] && echo {size}",
        "stat -c %s $0",
        "ln -s $0 link; stat -Lc %s link",
        "touch empty; [ -s empty ] || echo {size}",
    ],
)
@pytest.mark.parametrize("shell", ["sh", "busybox sh"])
def test_substitute_has_the_size_of_the_input(shared_pool, tmp_path, shell, script):
    size_bytes = len(gzip.compress("".join(READS[0]).encode()))
    command = [*shell.split(), "-c", script.format(size=size_bytes) + "; /bin/cat $0", "{}"]
    result = run_with_substitute(shared_pool, tmp_path, command)
    assert result.returncode == 0, result.stderr
    assert (tmp_path / "output").read_text() == f"{size_bytes}\n" + "".join(READS[0])


def test_statx_through_syscall_gives_the_size_of_the_input(shared_pool, tmp_path):
    script = """import ctypes, sys
libc, result = ctypes.CDLL(None), (ctypes.c_uint64 * 32)()
SYS_statx, AT_FDCWD, STATX_SIZE = 332, -100, 0x200
libc.syscall(SYS_statx, AT_FDCWD, sys.argv[1].encode(), 0, STATX_SIZE, result)
sys.exit(result[5] == 0)"""
    command = ["sh", "-c", '/usr/bin/python3 -c "$1" $0 && cat $0', "{}", script]
    result = run_with_substitute(shared_pool, tmp_path, command)
    assert result.returncode == 0, result.stderr
    assert (tmp_path / "output").read_text() == "".join(READS[0])


def test_wrapper_can_ask_file_for_the_type_of_the_input(shared_pool, tmp_path):
    command = ["sh", "-c", "file -L $0 | grep -q bzip2 || cat $0", "{}"]
    result = run_with_substitute(shared_pool, tmp_path, command)
    assert result.returncode == 0, result.stderr
    assert (tmp_path / "output").read_text() == "".join(READS[0])


def test_substitute_of_a_stream_is_not_empty(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["bash", "-c", "[ -s $0 ] && cat $0", "{}"], READS)
    job.input_names = ["-"]
    script = 'cat reads1 | "$@"'
    result = job.run_wrapper(
        shared_pool, "sh", "-c", script, "sh", FLOCKFORK_PATH, *job.format_arguments()
    )
    assert result.returncode == 0, result.stderr
    assert job.output_path.read_text() == "".join(READS[0])


def test_temporary_file_can_have_a_derived_name(shared_pool, tmp_path):
    script = "cd $(mktemp -d); echo >$(basename $0); cat $0; rm -r $PWD"
    result = run_with_substitute(shared_pool, tmp_path, ["sh", "-c", script, "{}"])
    assert result.returncode == 0, result.stderr


def test_launcher_without_shim_can_pass_the_path_on(shared_pool, tmp_path):
    script = 'env -u LD_PRELOAD timeout 600 env LD_PRELOAD="$LD_PRELOAD" cat $0'
    result = run_with_substitute(shared_pool, tmp_path, ["sh", "-c", script, "{}"])
    assert result.returncode == 0, result.stderr
    assert (tmp_path / "output").read_text() == "".join(READS[0])


def test_script_can_repeat_the_input_if_the_command_does(shared_pool, tmp_path):
    command = ["sh", "-c", "paste $0 $0", "{}", "{}"]
    result = run_with_substitute(shared_pool, tmp_path, command)
    assert result.returncode == 0, result.stderr
    assert (tmp_path / "output").read_text().split()[::2] == "".join(READS[0]).split()


@pytest.mark.parametrize(
    "shell, step",
    [
        ("sh", "busybox wc $0"),
        ("busybox sh", "busybox wc $0"),
        ("sh", "etcdctl snapshot status $0"),
    ],
)
def test_program_that_would_read_only_the_first_lane_is_refused(shared_pool, tmp_path, shell, step):
    """etcdctl stands for any dynamically linked Go program."""
    job = MapJob(tmp_path, [*shell.split(), "-c", f"{step}; /bin/cat $0", "{}"], READS)
    job.input_names = ["reads1,reads1"]
    result = job.run_map(shared_pool, check=False)
    assert result.returncode == 1 and MISSING_SHIM_ERROR in result.stderr


@pytest.mark.parametrize("arguments", ["2, path, 0", "257, -100, path, 0", "437, -100, path, how"])
def test_open_by_system_call_number_gets_the_reads(shared_pool, tmp_path, arguments):
    """The calls are open, openat and openat2."""
    script = f"""import ctypes, os, sys
path, how = os.fsencode(sys.argv[1]), bytes(24)
print(open(ctypes.CDLL(None).syscall({arguments}, len(how))).read(), end="")"""
    command = [sys.executable, "-c", script, "{}"]
    result = run_with_substitute(shared_pool, tmp_path, command)
    assert result.returncode == 0, result.stderr
    assert (tmp_path / "output").read_text() == "".join(READS[0])


def test_path_of_lanes_can_be_the_label_of_a_program_without_shim(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["sh", "-c", 'env -i /bin/date "+$0"; cat $0', "{}"], READS)
    job.input_names = ["reads1,reads1"]
    job.run_map(shared_pool)
    assert job.output_path.read_text() == "/proc/flockforkreads_1.fastq\n" + "".join(READS[0] * 2)
