"""Makes the same random file calls in a clone and in a local fork(2) child, and prints the results.

Usage: random_file_calls.py create SEED    As root: fills the working directory
       random_file_calls.py compare SEED   As user 33
"""

import errno
import mmap
import os
import random
import stat
import sys
import zlib
from collections.abc import Callable
from pathlib import Path

import flockfork

NAMES = "abcdef"
CALL_COUNT = 3000
OPEN_FLAGS = [os.O_CREAT, os.O_EXCL, os.O_TRUNC, os.O_APPEND, os.O_NOFOLLOW]


def draw_path(generator: random.Random) -> str:
    names = generator.choices([*NAMES * 8, "."], k=generator.choice([1, 2, 2, 3, 3, 3]))
    return "/".join(names) + generator.choice([""] * 20 + ["/", "/../a"])


def create_tree(generator: random.Random, directory: Path, depth: int = 0) -> None:
    for name in generator.sample(NAMES, 5):
        path = directory / name
        kind = generator.choice([["directory"], ["directory", "file", "link"], ["file"]][depth])
        if kind == "link":
            path.symlink_to(generator.choice(["a", "../b/c", "../d", "e/f", name]))
        elif kind == "file":
            path.write_bytes(generator.randbytes(generator.choice([0, 9, 5000, 700_000])))
            os.setxattr(path, "user.a", name.encode())
            path.chmod(generator.choice([0o644, 0o666, 0o660, 0o600, 0o444]))
        else:
            path.mkdir()
            create_tree(generator, path, depth + 1)
            path.chmod(generator.choice([0o777, 0o775, 0o755, 0o1777, 0o711, 0o750]))
        owner = generator.choice([(33, 33), (33, 33), (0, 34), (0, 0)])
        os.chown(path, *owner, follow_symlinks=False)


def describe_status(status: os.stat_result) -> tuple[int, ...]:
    size_bytes = 0 if stat.S_ISDIR(status.st_mode) else status.st_size
    return status.st_mode, status.st_uid, status.st_gid, size_bytes


def use_file(path: str, flags: int, use: Callable[[int], object]) -> object:
    fd = os.open(path, flags, 0o664)
    try:
        return use(fd)
    finally:
        os.close(fd)


def write_mapping(fd: int) -> int:
    with mmap.mmap(fd, 1) as mapping:
        mapping[0] ^= 1
        return mapping[0]


def is_unreadable(path: str) -> bool:
    return os.path.exists(path) and not os.access(path, os.R_OK)


def make_random_call(generator: random.Random) -> str:
    path, other_path = draw_path(generator), draw_path(generator)
    offset = generator.choice([0, 7, 4096, 300_000])
    mode = generator.choice([0o777, 0o755, 0o700, 0o644])
    flags = sum(flag for flag in OPEN_FLAGS if generator.random() < 0.3)
    calls: dict[str, Callable[[], object]] = {
        "stat": lambda: describe_status(os.stat(path)),
        "lstat": lambda: describe_status(os.lstat(path)),
        "access": lambda: [os.access(path, bit) for bit in (os.R_OK, os.W_OK, os.X_OK)],
        "listdir": lambda: sorted((entry.name, entry.is_symlink()) for entry in os.scandir(path)),
        "read": lambda: use_file(path, 0, lambda fd: zlib.crc32(os.pread(fd, 500_000, offset))),
        "write": lambda: use_file(path, os.O_RDWR | flags, lambda fd: os.pwrite(fd, b"xy", offset)),
        "mmap": lambda: use_file(path, os.O_RDWR, write_mapping),
        "truncate": lambda: os.truncate(path, offset),
        "mkdir": lambda: os.mkdir(path, mode),
        "mkfifo": lambda: os.mkfifo(path + "fifo"),
        "rmdir": lambda: os.rmdir(path),
        "unlink": lambda: os.unlink(path),
        "rename": lambda: os.rename(path, other_path),
        "link": lambda: os.link(path, other_path),
        "symlink": lambda: os.symlink(other_path.partition("/..")[0], path),
        "readlink": lambda: os.readlink(path),
        "chmod": lambda: os.chmod(path, mode | 0o100),
        "chown": lambda: os.chown(path, -1, 34),
        "utime": lambda: os.utime(path, (1, offset)),
        "setxattr": lambda: os.setxattr(path, "user.b", b"value"),
        "getxattr": lambda: {name: os.getxattr(path, name) for name in sorted(os.listxattr(path))},
    }
    name = generator.choice([*calls, "read", "write", "mkdir"])
    # An overlay copies a file before it changes it, and no clone gets bytes that it may not read.
    if name in ("rename", "link") and any(map(is_unreadable, (path, other_path))):
        name = "read"
    try:
        result = calls[name]()
    except OSError as error:
        result = errno.errorcode[error.errno]
    except ValueError:
        result = "empty"
    return f"{name} {path} {other_path} {flags} {result}"


def make_random_calls(seed: int) -> str:
    generator = random.Random(seed)
    return "\n".join(make_random_call(generator) for _ in range(CALL_COUNT))


def compare_calls(seed: int) -> None:
    with flockfork.fork(1, timeout=120) as cluster:
        if cluster.member_id != 0:
            cluster.commit_result(make_random_calls(seed).encode())
        else:
            cluster.join_clones()
            print(cluster.read_result(1).decode(), end="\n\n", flush=True)
    if os.fork() == 0:
        print(make_random_calls(seed), flush=True)
        os._exit(0)
    os.wait()


if __name__ == "__main__":
    if sys.argv[1] == "create":
        create_tree(random.Random(int(sys.argv[2])), Path())
    else:
        compare_calls(int(sys.argv[2]))
