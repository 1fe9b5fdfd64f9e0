"""Sandboxes and container images for the tests of confined parents."""

import collections
import errno
import os
import re
import shutil
import struct
import subprocess
from pathlib import Path
from typing import Any

from local_pool import BUILD_DIRECTORY, Argument, LocalPool

USER_ID = GROUP_ID = 33  # Apptainer needs an entry in /etc/passwd, and Debian always has this one.
APPTAINER_DIRECTORY = "/usr/local/lib/flockfork-apptainer/bin"
SYSCALL_UNAME = 63
SECCOMP_RET_ERRNO = 0x50000


def find_apptainer() -> str:
    path = shutil.which("apptainer", path=APPTAINER_DIRECTORY)
    assert path, (
        "apptainer is missing; install micromamba and run scripts/install-dependencies.sh, or "
        "deselect its tests with -k 'not apptainer'"
    )
    return path


def copy_program(path: Path, root: Path) -> None:
    """Copies a program and its shared libraries to /usr of the image directory `root`."""
    listing = subprocess.run(["ldd", path], check=True, capture_output=True, text=True).stdout
    shutil.copy(path, root / "usr/bin")
    for library_path in re.findall(r"/\S+", listing):
        shutil.copy(library_path, root / "usr/lib")


def create_image_directory(root: Path, *programs: Path) -> None:
    """Creates a root directory that has only `programs`, and none of the shim's libraries."""
    for name in ("usr/bin", "usr/lib", "dev", "etc", "proc", "sys", "tmp", "var/tmp"):
        (root / name).mkdir(parents=True)
    for name, target in (("bin", "usr/bin"), ("lib", "usr/lib"), ("lib64", "usr/lib")):
        (root / name).symlink_to(target)
    for path in (Path("/usr/bin/sh"), *programs):
        copy_program(path, root)


def write_seccomp_filter(path: Path, syscall_number: int, action: int) -> None:
    """Writes a filter that returns `action` for one system call, and allows the others."""
    load_number, allow = (0x20, 0, 0, 0), (6, 0, 0, 0x7FFF0000)
    program = [load_number, (0x15, 0, 1, syscall_number), (6, 0, 0, action), allow]
    path.write_bytes(b"".join(struct.pack("HBBI", *instruction) for instruction in program))


def parse_report(text: str) -> dict[str, dict[str, str]]:
    """Returns the results of the guest access_probe by role and probe."""
    results: dict[str, dict[str, str]] = collections.defaultdict(dict)
    for line in text.splitlines():
        role, probe, result = line.split(" ", 2)
        assert results[role].setdefault(probe, result) == result
    return results


class Site:
    """An installation, a working directory and a private file of an ordinary user."""

    def __init__(self, pool: LocalPool, directory: Path) -> None:
        self.directory = directory
        self.prefix = directory / "prefix"
        self.work_directory = directory / "work"
        self.probe_path = self.prefix / "bin/access_probe"
        self.socket_directory = pool.directory / "host0"
        shutil.copytree(BUILD_DIRECTORY / "lib", self.prefix / "lib", symlinks=True)
        (self.prefix / "bin").mkdir()
        for path in ("bin/flockfork", "bin/flockfork-encode", "tests/guests/access_probe"):
            shutil.copy(BUILD_DIRECTORY / path, self.prefix / "bin")
        for name in ("work", "data", "secret"):
            (directory / name).mkdir()
            (directory / name / "file").write_text(name)
            os.chown(directory / name, USER_ID, GROUP_ID)
        directory.chmod(0o755)
        write_seccomp_filter(directory / "filter", SYSCALL_UNAME, SECCOMP_RET_ERRNO | errno.EXDEV)
        self.pool = LocalPool(pool.directory, self.prefix / "bin/flockfork")
        self.pool.environment["HOME"] = str(self.work_directory)
        self.pool.environment["PATH"] = f"/usr/bin:/usr/sbin:{APPTAINER_DIRECTORY}"
        self.pool.environment["LD_LIBRARY_PATH"] = str(self.prefix / "lib")

    def get_options(self, is_root: bool = False) -> dict[str, Any]:
        """Returns keyword arguments for subprocess.Popen."""
        user = {"user": USER_ID, "group": GROUP_ID, "extra_groups": [GROUP_ID + 1]}
        return {"cwd": self.work_directory, **({} if is_root else user)}

    def run_command(
        self, *arguments: Argument, is_root: bool = False, **options: Any
    ) -> subprocess.CompletedProcess[Any]:
        return self.pool.run_command(*arguments, **(self.get_options(is_root) | options))

    def format_bubblewrap(self, *options: Argument, usr_directory: Argument = "/usr") -> list[str]:
        """Returns a command prefix for a sandbox without network, and with a seccomp filter."""
        command: list[Argument] = [
            *("sh", "-c", 'exec "$@" 9<"$0"', self.directory / "filter"),
            *("bwrap", "--unshare-all", "--die-with-parent", "--seccomp", "9"),
            *("--ro-bind", usr_directory, "/usr", "--symlink", "usr/bin", "/bin"),
            *("--symlink", "usr/lib", "/lib", "--symlink", "usr/lib64", "/lib64"),
            *("--proc", "/proc", "--dev", "/dev", "--tmpfs", "/tmp"),
            *("--ro-bind", self.prefix, self.prefix, "--ro-bind", self.directory / "data", "/data"),
            *("--bind", self.work_directory, self.work_directory),
            *("--ro-bind", self.socket_directory, self.socket_directory),
        ]
        return list(map(str, (*command, *options)))

    def format_mount_namespace(self, script: str, *unshare_options: str) -> list[str]:
        """Returns a prefix with which root runs `script` in new namespaces and becomes the user."""
        return [
            *("unshare", "--mount", *unshare_options, "sh", "-ec", f'{script}; exec "$@"', "sh"),
            *("setpriv", f"--reuid={USER_ID}", f"--regid={GROUP_ID}", "--clear-groups"),
        ]

    def format_private_tmp(self, job_directory: Path) -> list[str]:
        """As Slurm and systemd do, binds a directory that only root can reach to /tmp."""
        source = job_directory / "tmp"
        source.mkdir()
        source.chmod(0o1777)
        (source / "file").write_text("private")
        job_directory.chmod(0o700)
        commands = [
            f"mount --no-mtab --mkdir --bind {path} {source / path.relative_to('/tmp')}"
            for path in (self.prefix, self.work_directory, self.socket_directory)
            if path.is_relative_to("/tmp")
        ]
        return self.format_mount_namespace("; ".join([*commands, f"mount -nR {source} /tmp"]))
