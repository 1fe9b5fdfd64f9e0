#!/usr/bin/python3
"""Builds and runs the tests that a change affects. Needs one earlier `scripts/build.sh all`.

A C++ file selects the unit tests that are built from it. Another file below tests/ selects the
Python tests that name it or may enumerate it. A change to the product selects no pool test.
"""

import argparse
import os
import re
import subprocess
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
BUILD_DIRECTORY = REPOSITORY / os.environ.get("FLOCKFORK_BUILD_DIRECTORY", "build")
NINJA_COMMAND = ["ninja", "-C", str(BUILD_DIRECTORY)]


def read_output(*command: str) -> str:
    return subprocess.check_output(command, cwd=REPOSITORY, text=True)


def list_changed_paths(base_commit: str) -> set[Path]:
    names = read_output("git", "diff", "-z", "--name-only", "--merge-base", base_commit)
    names += read_output("git", "ls-files", "-z", "--others", "--exclude-standard")
    return {REPOSITORY / name for name in names.split("\0") if name}


def find_unit_test_directories() -> dict[str, Path]:
    return {
        name: path.parent
        for path in [*REPOSITORY.glob("src/*/CMakeLists.txt"), *REPOSITORY.glob("tests/*/CMake*")]
        for name in re.findall(r"flockfork_add_test\((\w+)", path.read_text())
    }


def find_dependent_objects(changed_paths: set[Path]) -> set[Path]:
    """Returns the object files whose last compilation read one of changed_paths."""
    # ccache makes the paths relative to the build directory.
    names = {os.path.relpath(path, BUILD_DIRECTORY) for path in changed_paths}
    names.update(map(str, changed_paths))
    return {
        BUILD_DIRECTORY / record.partition(":")[0]
        for record in read_output(*NINJA_COMMAND, "-t", "deps").split("\n\n")
        if not names.isdisjoint(record.split())
    }


def select_unit_tests(changed_paths: set[Path], include_dependents: bool) -> list[str]:
    directories = find_unit_test_directories()
    changed_inputs = changed_paths | find_dependent_objects(changed_paths)
    selected_names = []
    for name, directory in sorted(directories.items()):
        if include_dependents or any(directory in path.parents for path in changed_paths):
            lines = read_output(*NINJA_COMMAND, "-t", "inputs", f"{name}_test").splitlines()
            inputs = {directory / "CMakeLists.txt", *(BUILD_DIRECTORY / line for line in lines)}
            if inputs & changed_inputs:
                selected_names.append(name)
    return selected_names


def select_python_tests(changed_paths: set[Path]) -> list[str]:
    stems = {path.stem for path in changed_paths if REPOSITORY / "tests" in path.parents}
    fixture_directories = {path.parent for path in changed_paths if path.name == "conftest.py"}
    # Some tests enumerate the guests, scripts or data files below their directory.
    data_directories = {
        parent for path in changed_paths if path.suffix != ".py" for parent in path.parents
    }
    return [
        str(path.relative_to(REPOSITORY))
        for path in sorted(REPOSITORY.glob("tests/**/test_*.py"))
        if stems & {path.stem, *re.findall(r"\w+", path.read_text())}
        or fixture_directories.intersection(path.parents)
        or path.parent in data_directories
    ]


def run_as_root(*command: str) -> int:
    return subprocess.call(["sudo", *command] if os.geteuid() else command, cwd=REPOSITORY)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="*", type=Path, help="default: those changed since --base")
    parser.add_argument("--base", default="HEAD", metavar="COMMIT", help="default: HEAD")
    parser.add_argument(
        "--dependents", action="store_true", help="add the unit tests of other directories"
    )
    parser.add_argument("--list", action="store_true", help="only print the selected tests")
    arguments = parser.parse_args()

    changed_paths = {path.resolve(strict=True) for path in arguments.files}
    changed_paths = changed_paths or list_changed_paths(arguments.base)
    read_output(*NINJA_COMMAND, "build.ninja")  # Adds new source files to the build graph.
    unit_tests = select_unit_tests(changed_paths, arguments.dependents)
    python_tests = select_python_tests(changed_paths)
    if not unit_tests and not python_tests:
        sys.exit("The changed files select no test; try --dependents, or run scripts/test.sh.")
    print(*unit_tests, *python_tests, sep="\n", flush=True)
    if arguments.list:
        return 0

    job_count = int(
        read_output("bash", "-c", "source scripts/job-count.sh && echo $FLOCKFORK_JOB_COUNT")
    )
    targets = ["all"] if python_tests else [f"{name}_test" for name in unit_tests]
    exit_status = subprocess.call([*NINJA_COMMAND, f"-j{job_count}", *targets])
    if exit_status == 0 and unit_tests:
        exit_status = run_as_root(
            *("ctest", "--test-dir", str(BUILD_DIRECTORY), f"-j{job_count}", "--no-tests=error"),
            *("--output-on-failure", "--tests-regex", f"^({'|'.join(unit_tests)})(_[0-9]+)?$"),
        )
    if exit_status == 0 and python_tests:
        exit_status = run_as_root(
            *("/usr/bin/python3", "-B", "-m", "pytest", "-p", "no:cacheprovider"),
            *(f"--numprocesses={job_count // 2}", *python_tests),
        )
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
