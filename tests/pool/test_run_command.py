"""`flockfork run`."""

import shutil
import sys
import tempfile
from pathlib import Path

import pytest
from local_pool import BUILD_DIRECTORY, LocalPool

HUGE_PAGE_SCRIPT = """
import re
blocks = [bytes([index % 256]) * 50_000 for index in range(4000)] + [b"x" * 200_000_000]
rollup = open("/proc/self/smaps_rollup").read()
sizes = dict(re.findall(r"(\\w+): +(\\d+)", rollup))
print(int(sizes["AnonHugePages"]) / int(sizes["Anonymous"]))
"""


def test_program_inherits_arguments_environment_directory_and_streams(shared_pool, tmp_path):
    script = 'read line; echo "$line $1 $GREETING $PWD"; echo warning >&2; exit 7'
    process = shared_pool.start_command(
        *("run", "--host", "host2", "--", "sh", "-c", script, "sh", "[1,2]"),
        env=shared_pool.environment | {"GREETING": "hello"},
        cwd=tmp_path,
    )
    assert process.communicate("input\n") == (f"input [1,2] hello {tmp_path}\n", "warning\n")
    assert process.returncode == 7


@pytest.mark.parametrize(
    "arguments, expected_status, expected_error",
    [
        (["--", "no-such-program"], 127, "cannot execute no-such-program: No such file"),
        (["--", "/etc/passwd"], 126, "cannot execute /etc/passwd: Permission denied"),
        (["--host", "host99", "--", "true"], 1, "host99"),
    ],
)
def test_bad_argument_is_named(shared_pool, arguments, expected_status, expected_error):
    result = shared_pool.run_command("run", *arguments, check=False)
    assert result.returncode == expected_status
    assert expected_error in result.stderr


def test_heap_and_large_allocations_are_on_huge_pages(shared_pool):
    if "[never]" in Path("/sys/kernel/mm/transparent_hugepage/enabled").read_text():
        pytest.skip("transparent huge pages are disabled on this machine")
    result = shared_pool.run_command("run", "--", sys.executable, "-c", HUGE_PAGE_SCRIPT)
    assert float(result.stdout) > 0.9


def test_parent_with_common_cpu_features_forks(shared_pool):
    script = f'echo "$GLIBC_TUNABLES"; exec {BUILD_DIRECTORY}/bin/hello'
    result = shared_pool.run_command(
        *("run", "--common-cpu-features", "--", "sh", "-c", script),
        env=shared_pool.environment | {"GLIBC_TUNABLES": "glibc.malloc.check=0"},
    )
    assert result.stdout.startswith("glibc.malloc.check=0:glibc.cpu.hwcaps=\nsum = ")


def test_only_descriptors_that_an_argument_names_are_inherited(shared_pool):
    with open("/dev/null") as named_file, open("/dev/null") as leaked_file:
        fds = [named_file.fileno(), leaked_file.fileno()]
        script = f'cat "$0" && cd /dev/fd && test ! -e {fds[1]}'
        command = ["run", "--", "sh", "-c", script, f"/dev/fd/{fds[0]}"]
        assert shared_pool.run_command(*command, pass_fds=fds, check=False).returncode == 0


def test_parent_of_an_ordinary_user_forks(shared_pool):
    # The user may have no access to the build directory.
    with tempfile.TemporaryDirectory() as directory:
        prefix = Path(directory)
        prefix.chmod(0o755)
        for name in ("bin/flockfork", "bin/hello", "lib/libflockfork.so.0"):
            shutil.copy(BUILD_DIRECTORY / name, prefix)
        result = LocalPool(shared_pool.directory, prefix / "flockfork").run_command(
            *("run", "--no-huge-pages", "--", prefix / "hello"),
            env=shared_pool.environment | {"LD_LIBRARY_PATH": directory},
            cwd=prefix,
            user=54321,
            group=54321,
        )
    assert result.stdout.startswith("sum = ")
