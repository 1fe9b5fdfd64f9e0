"""Flockfork outside the build tree: `cmake --install`, and the contents of the Debian package."""

import gzip
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from local_pool import BUILD_DIRECTORY

SOURCE_DIRECTORY = Path(__file__).parents[2]
EXAMPLE_PATH = SOURCE_DIRECTORY / "examples" / "hello" / "hello.c"
CMAKE_PROJECT = """
cmake_minimum_required(VERSION 3.25)
project(Hello C)
find_package(flockfork REQUIRED)
add_executable(with_cmake hello.c)
target_link_libraries(with_cmake flockfork::flockfork)
"""
PYTHON_GUEST = "import flockfork; print(list(flockfork.map(abs, [-1, -2], clone_count=2)))"
MANUAL_PAGE_TEXTS = {
    "flockfork": "FORK_ID",
    "flockfork-map": "--clones",
    "flockfork-map-output": "--sort",
    "flockfork-map-programs": "minimap2",
    "flockfork-serve": "--parent",
    "flockfork-store": "etcd_endpoints",
    "libflockfork": "ff_fork",
    "flockforkd": "data_directory",
}


def run_program(*arguments, **options):
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=600, **options)
    assert result.returncode == 0, f"{arguments}: {result.stdout}{result.stderr}"
    return result.stdout


def install_with_cmake(directory):
    run_program("cmake", "--install", BUILD_DIRECTORY, "--prefix", directory / "prefix")
    return directory / "prefix"


def unpack_package(directory):
    run_program("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", cwd=directory)
    (package_path,) = directory.glob("flockfork_*_amd64.deb")
    dependencies = run_program("dpkg-deb", "--field", package_path, "Depends")
    assert "libgrpc++" in dependencies and "libhts3" in dependencies
    run_program("dpkg-deb", "--extract", package_path, directory / "root")
    return directory / "root" / "usr"


def build_example(prefix, directory, environment):
    shutil.copy(EXAMPLE_PATH, directory)
    (directory / "CMakeLists.txt").write_text(CMAKE_PROJECT)
    run_program("cmake", f"-DCMAKE_PREFIX_PATH={prefix}", ".", cwd=directory)
    run_program("cmake", "--build", ".", cwd=directory)
    flags = run_program("pkg-config", "--cflags", "--libs", "flockfork", env=environment).split()
    flags.append(f"-Wl,-rpath,{prefix}/lib")
    run_program("cc", "hello.c", *flags, "-o", "with_pkg_config", cwd=directory)
    return [directory / "with_cmake", directory / "with_pkg_config"]


@pytest.mark.parametrize("install", [install_with_cmake, unpack_package])
def test_installation_builds_and_forks_c_and_python_programs(create_pool, tmp_path, install):
    prefix = install(tmp_path)
    assert (prefix / "lib/systemd/system/flockforkd.service").exists()
    assert (prefix / "share/doc/flockfork/README.md").exists()
    for name, text in MANUAL_PAGE_TEXTS.items():
        assert text in run_program("man", "--no-hyphenation", "-M", prefix / "share/man", name)
    pool = create_pool(5, flockfork_path=prefix / "bin" / "flockfork")
    assert Path(f"/proc/{pool.get_daemon_pid('host0')}/exe").resolve() == prefix / "bin/flockforkd"
    pool.environment["PKG_CONFIG_PATH"] = str(prefix / "lib/pkgconfig")
    pool.environment["PYTHONPATH"] = str(prefix / "lib/python3/dist-packages")

    for program in build_example(prefix, tmp_path, pool.environment):
        pool.run_command("run", "--", program)
    python_result = pool.run_command("run", "--", sys.executable, "-c", PYTHON_GUEST, cwd=tmp_path)
    assert python_result.stdout == "[1, 2]\n"

    (tmp_path / "reads.fa").write_text(">read\nACGT\n")
    map_arguments = "map --clones=2 --input=reads.fa --output=out.gz -- cat {}".split()
    pool.run_command(*map_arguments, cwd=tmp_path)
    assert gzip.decompress((tmp_path / "out.gz").read_bytes()) == b">read\nACGT\n"


def test_default_target_of_the_build_script_creates_every_installed_file(tmp_path):
    # Nothing is linked, and pkg-config needs a second for each full traversal of gRPC's modules.
    depth_option = "-DPKG_CONFIG_ARGN=--maximum-traverse-depth=2"
    run_program("cmake", "-S", SOURCE_DIRECTORY, "-B", tmp_path, "-G", "Ninja", depth_option)
    scripts = "".join(path.read_text() for path in tmp_path.rglob("cmake_install.cmake"))
    installed_paths = re.findall(rf'FILES "{re.escape(str(tmp_path))}/([^"]+)"', scripts)
    unbuilt_paths = {path for path in installed_paths if not (tmp_path / path).exists()}
    graph = run_program("ninja", "-C", tmp_path, "-t", "graph", "installed_programs")
    assert "bin/flockfork" in unbuilt_paths
    assert unbuilt_paths - set(re.findall(r'label="([^"]+)"', graph)) == set()
    # cpack could not rewrite a manifest that `sudo cmake --install` had created.
    assert (tmp_path / "install_manifest.txt").exists()


def create_git_url(directory):
    """The checkout need not be a repository, and can have uncommitted changes."""
    shutil.copytree(SOURCE_DIRECTORY / "python", directory / "python")
    for name in ("pyproject.toml", "CMakeLists.txt"):
        shutil.copy(SOURCE_DIRECTORY / name, directory)
    for command in ("init", "add .", "-c user.name=test -c user.email=test commit -m test"):
        run_program("git", *command.split(), cwd=directory)
    return f"git+file://{directory}"


def create_source_distribution(directory):
    script = f"import build_backend; print(build_backend.build_sdist('{directory}'), end='')"
    return directory / run_program(sys.executable, "-Bc", script, cwd=SOURCE_DIRECTORY / "python")


def test_pip_installs_a_working_package_without_an_index(create_pool, tmp_path):
    run_program(sys.executable, "-m", "venv", tmp_path / "venv")
    python = tmp_path / "venv/bin/python"
    pool = create_pool(3)
    for source in (
        SOURCE_DIRECTORY,
        SOURCE_DIRECTORY / "python",
        create_git_url(tmp_path / "repository"),
        create_source_distribution(tmp_path),
    ):
        run_program(python, "-Im", "pip", "install", "--no-index", "--force-reinstall", source)
        result = pool.run_command("run", "--", python, "-Ic", PYTHON_GUEST, cwd=tmp_path)
        assert result.stdout == "[1, 2]\n"

    # Without `flockfork run`, the command in PATH leads to the library.
    script = "import flockfork; flockfork.prefetch_memory(b'1'); print(*open('/proc/self/maps'))"
    mappings = run_program(python, "-Ic", script, env={"PATH": BUILD_DIRECTORY / "bin"})
    assert f"{BUILD_DIRECTORY.resolve()}/lib/libflockfork.so" in mappings
    run_program(python, "-Ic", "import flockfork", env={"PATH": ""})
