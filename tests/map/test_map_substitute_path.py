"""The empty file that replaces an input's path never passes for the reads or their directory."""

import gzip
import os
import shutil
import sys

import pytest
from local_pool import BUILD_DIRECTORY, FLOCKFORK_PATH, get_guest_path
from map_jobs import MapJob, generate_reads

READS = generate_reads()[:1]
STATIC_PROGRAM = get_guest_path("write_file")


@pytest.fixture(scope="module")
def installation(tmp_path_factory):
    """A copy, since a failing test changes it."""
    directory = tmp_path_factory.mktemp("installation")
    (directory / "bin").mkdir()
    shutil.copy(FLOCKFORK_PATH, directory / "bin")
    ignore = shutil.ignore_patterns("*.a")
    shutil.copytree(BUILD_DIRECTORY / "lib", directory / "lib", ignore=ignore)
    return directory


def run_with_substitute(pool, directory, installation, command):
    job = MapJob(directory, command, READS)
    job.input_names = [(directory / "reads1").rename(directory / "a_R1.fq.zst").name]
    arguments = job.format_arguments("--allow-split-dependence", "--max-attempts=1")
    executable = installation / "bin/flockfork"
    return pool.run_command(*arguments, cwd=directory, executable=executable, check=False)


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
def test_derived_path_is_refused(shared_pool, tmp_path, installation, index_directory, script):
    (installation / "lib/flockfork/flockforkreads_1.fastq").touch()
    expected_names = sorted(os.listdir(installation / "lib/flockfork"))
    command = ["bash", "-c", script, "{}", str(index_directory / "kraken")]
    result = run_with_substitute(shared_pool, tmp_path, installation, command)
    assert result.returncode == 1 and "derives the path" in result.stderr
    assert sorted(os.listdir(installation / "lib/flockfork")) == expected_names


@pytest.mark.parametrize("program", ["env -i wc", f"{STATIC_PROGRAM} /dev/null"])
@pytest.mark.parametrize("step", ["earlier", "link", "task", "later"])
def test_program_without_shim_is_refused(shared_pool, tmp_path, installation, program, step):
    script = f"import os, sys; open(sys.argv[1]).read(); os.system('{program} ' + sys.argv[1])"
    command = {
        "earlier": ["sh", "-c", f"{program} $0; cat $0", "{}"],
        "link": ["sh", "-c", f"ln -s $0 link; {program} link; cat $0", "{}"],
        "task": [sys.executable, "-c", script, "{}"],
        "later": ["sh", "-c", f"cat $0; {program} $0; true", "{}"],
    }[step]
    result = run_with_substitute(shared_pool, tmp_path, installation, command)
    assert result.returncode == 1 and "would read an empty file" in result.stderr


@pytest.mark.parametrize("step, expected_status", [("busybox md5sum $0", 1), ("test -f $0", 0)])
def test_static_shell_can_only_pass_the_path_on(
    shared_pool, tmp_path, installation, step, expected_status
):
    command = ["busybox", "sh", "-c", f"{step}; /bin/cat $0; true", "{}"]
    result = run_with_substitute(shared_pool, tmp_path, installation, command)
    assert result.returncode == expected_status, result.stderr
    assert ("would read an empty file" if expected_status else "1,200 reads") in result.stderr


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
def test_substitute_has_the_size_of_the_input(shared_pool, tmp_path, installation, shell, script):
    size_bytes = len(gzip.compress("".join(READS[0]).encode()))
    command = [*shell.split(), "-c", script.format(size=size_bytes) + "; /bin/cat $0", "{}"]
    result = run_with_substitute(shared_pool, tmp_path, installation, command)
    assert result.returncode == 0, result.stderr
    assert (tmp_path / "output").read_text() == f"{size_bytes}\n" + "".join(READS[0])


def test_statx_through_syscall_gives_the_size_of_the_input(shared_pool, tmp_path, installation):
    script = """import ctypes, sys
libc, result = ctypes.CDLL(None), (ctypes.c_uint64 * 32)()
SYS_statx, AT_FDCWD, STATX_SIZE = 332, -100, 0x200
libc.syscall(SYS_statx, AT_FDCWD, sys.argv[1].encode(), 0, STATX_SIZE, result)
sys.exit(result[5] == 0)"""
    command = ["sh", "-c", '/usr/bin/python3 -c "$1" $0 && cat $0', "{}", script]
    result = run_with_substitute(shared_pool, tmp_path, installation, command)
    assert result.returncode == 0, result.stderr
    assert (tmp_path / "output").read_text() == "".join(READS[0])


def test_wrapper_can_ask_file_for_the_type_of_the_input(shared_pool, tmp_path, installation):
    command = ["sh", "-c", "file -L $0 | grep -q bzip2 || cat $0", "{}"]
    result = run_with_substitute(shared_pool, tmp_path, installation, command)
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


def test_temporary_file_can_have_a_derived_name(shared_pool, tmp_path, installation):
    script = "cd $(mktemp -d); echo >$(basename $0); cat $0; rm -r $PWD"
    result = run_with_substitute(shared_pool, tmp_path, installation, ["sh", "-c", script, "{}"])
    assert result.returncode == 0, result.stderr


def test_launcher_without_shim_can_pass_the_path_on(shared_pool, tmp_path, installation):
    script = 'env -u LD_PRELOAD timeout 600 env LD_PRELOAD="$LD_PRELOAD" cat $0'
    result = run_with_substitute(shared_pool, tmp_path, installation, ["sh", "-c", script, "{}"])
    assert result.returncode == 0, result.stderr
    assert (tmp_path / "output").read_text() == "".join(READS[0])


def test_script_can_repeat_the_input_if_the_command_does(shared_pool, tmp_path, installation):
    command = ["sh", "-c", "paste $0 $0", "{}", "{}"]
    result = run_with_substitute(shared_pool, tmp_path, installation, command)
    assert result.returncode == 0, result.stderr
    assert (tmp_path / "output").read_text().split()[::2] == "".join(READS[0]).split()


@pytest.mark.parametrize("function", ["execl", "execlp", "execle"])
def test_variadic_exec_is_checked(shared_pool, tmp_path, installation, function):
    script = f"""import ctypes, os, sys
arguments = map(os.fsencode, sys.argv[1:2] + sys.argv[1:])
ctypes.CDLL(None).{function}(*arguments, None, None)"""
    launcher = [sys.executable, "-c", script, str(STATIC_PROGRAM), "written"]
    command = ["sh", "-c", '"$@"; "$@" $0; cat $0', "{}", *launcher]
    result = run_with_substitute(shared_pool, tmp_path, installation, command)
    assert result.returncode == 1 and "would read an empty file" in result.stderr
    assert (tmp_path / "written").exists()


@pytest.mark.parametrize(
    "shell, step", [("sh", "busybox wc"), ("busybox sh", "busybox wc"), ("sh", "etcdctl version")]
)
def test_program_that_would_read_only_the_first_lane_is_refused(shared_pool, tmp_path, shell, step):
    """etcdctl stands for any dynamically linked Go program."""
    job = MapJob(tmp_path, [*shell.split(), "-c", f"{step} $0; /bin/cat $0", "{}"], READS)
    job.input_names = ["reads1,reads1"]
    result = job.run_map(shared_pool, check=False)
    assert result.returncode == 1 and "only the first lane" in result.stderr


@pytest.mark.parametrize("arguments", ["2, path, 0", "257, -100, path, 0", "437, -100, path, how"])
def test_open_by_system_call_number_gets_the_reads(shared_pool, tmp_path, installation, arguments):
    """The calls are open, openat and openat2."""
    script = f"""import ctypes, os, sys
path, how = os.fsencode(sys.argv[1]), bytes(24)
print(open(ctypes.CDLL(None).syscall({arguments}, len(how))).read(), end="")"""
    command = [sys.executable, "-c", script, "{}"]
    result = run_with_substitute(shared_pool, tmp_path, installation, command)
    assert result.returncode == 0, result.stderr
    assert (tmp_path / "output").read_text() == "".join(READS[0])


def test_first_lane_can_be_the_label_of_a_text_tool(shared_pool, tmp_path):
    script = 'env -i /bin/echo "aligning $0"; busybox basename $0; /bin/cat $0'
    job = MapJob(tmp_path, ["sh", "-c", script, "{}"], READS)
    job.input_names = ["reads1,reads1"]
    job.run_map(shared_pool)
    assert job.output_path.read_text() == "aligning reads1\nreads1\n" + "".join(READS[0] * 2)
