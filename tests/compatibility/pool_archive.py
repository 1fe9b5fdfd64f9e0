"""Saves and loads everything that a pool stores: its etcd records and its hosts' data files.

To add the fixture of a release, build that release and run, as root:

    PYTHONPATH=tests python3 tests/compatibility/pool_archive.py tests/compatibility/VERSION.json
"""

import base64
import json
import stat
import sys
import tempfile
import zlib
from pathlib import Path
from typing import Any

from local_pool import LocalPool, wait_until
from scripted_fork import ScriptedFork

HOST_COUNT = 4
HOSTS = [f"host{index}" for index in range(HOST_COUNT)]
KEY_PREFIX = "/flockfork/"
GUEST = """
import flockfork
with flockfork.fork(1) as cluster:
    if cluster.is_clone:
        cluster.commit_result(bytes(range(251)) * 800)
print(cluster.fork_id)
"""
MAP_ARGUMENTS = (
    "map --clones=1 --cores=1 --memory-mib=256 --clone-hosts=host[1-2] --input=reads.fa "
    "--output=out.fa --report=report.json -- cat {}"
).split()


def encode_bytes(data: bytes) -> str:
    return base64.b64encode(zlib.compress(data, 9)).decode()


def decode_bytes(text: str) -> bytes:
    return zlib.decompress(base64.b64decode(text))


def read_result_checksums(pool: LocalPool, fork_id: str) -> dict[str, int]:
    with tempfile.TemporaryDirectory() as directory:
        pool.run_command("results", fork_id, "--output-directory", directory)
        paths = sorted(Path(directory).iterdir())
        return {path.name: zlib.crc32(path.read_bytes()) for path in paths}


def read_fork(pool: LocalPool, fork_id: str) -> dict[str, Any]:
    """Returns what the commands show of a fork. Its results then count as collected."""
    description = pool.read_json("inspect", fork_id)
    logs = pool.run_command("logs", fork_id).stdout
    checksums = read_result_checksums(pool, fork_id)
    return {"description": description, "logs": logs, "result_checksums": checksums}


def save_pool(pool: LocalPool) -> dict[str, Any]:
    """Keys with a lease are left out: they end with the daemons."""
    entries = json.loads(pool.run_etcdctl("store0", "get", "--prefix", KEY_PREFIX, "-w", "json"))
    records = {
        base64.b64decode(entry["key"]).decode(): entry.get("value", "")
        for entry in entries["kvs"]
        if "lease" not in entry
    }
    files = {
        str(path.relative_to(pool.directory)): encode_bytes(path.read_bytes())
        for host in HOSTS
        for path in sorted(pool.get_data_directory(host).rglob("*"))
        if path.is_file()
    }
    modes = {name: stat.S_IMODE((pool.directory / name).stat().st_mode) for name in files}
    return {"records": records, "files": files, "file_modes": modes}


def load_pool(pool: LocalPool, archive: dict[str, Any]) -> None:
    """Replaces the records and files of `pool`, which has run no fork, and restarts its daemons."""
    pool.inject_fault("all", "kill")
    pool.run_etcdctl("store0", "del", "--prefix", KEY_PREFIX)
    for key, value in archive["records"].items():
        with tempfile.TemporaryFile(buffering=0) as value_file:
            value_file.write(base64.b64decode(value))
            value_file.seek(0)
            pool.run_etcdctl("store0", "put", key, stdin=value_file)
    for host in HOSTS:
        for path in pool.get_data_directory(host).iterdir():
            if path.is_file():
                path.unlink()
    for name, text in archive["files"].items():
        (pool.directory / name).parent.mkdir(parents=True, exist_ok=True)
        (pool.directory / name).write_bytes(decode_bytes(text))
    # Since 0.4.0, the mode of a replica shows whether it is confirmed.
    for name, mode in archive.get("file_modes", {}).items():
        (pool.directory / name).chmod(mode)
    pool.inject_fault("all", "restart")


def run_forks(pool: LocalPool) -> list[str]:
    """Leaves results of no, one and many blocks, logs, a restart, a kill, a removal and a job."""
    removed_fork_id = pool.run_guest("stream_result", 1, 1).stdout.strip()
    pool.run_command("wait", removed_fork_id)
    pool.run_command("remove", removed_fork_id)

    fork_ids = [pool.run_guest("stream_result", 1, 0).stdout.strip()]
    pool.run_command("wait", fork_ids[0])

    fork = ScriptedFork(pool, 2)
    fork.post_command(1, "exit 3")
    fork.wait_for_attempt(1, 2)
    assert fork.call_clone(1, "commit 0 answer") == (0, "")
    pool.run_command("kill", fork.fork_id)
    fork.parent.communicate()
    fork_ids.append(fork.fork_id)

    fork_ids.append(pool.run_command("run", "--", sys.executable, "-c", GUEST).stdout.strip())

    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "reads.fa").write_text(">read\nACGT\n")
        pool.run_command(*MAP_ARGUMENTS, cwd=directory)
        fork_ids.append(json.loads(Path(directory, "report.json").read_text())["fork_id"])

    wait_until(lambda: {pool.read_json("inspect", id)["phase"] for id in fork_ids} == {"finished"})
    return fork_ids


def record_fixture(output_path: Path) -> None:
    with tempfile.TemporaryDirectory(prefix="flockfork-") as directory:
        pool = LocalPool(Path(directory))
        try:
            pool.start_pool(HOST_COUNT)
            fork_ids = run_forks(pool)
            # Saved before the results are collected, so that their forks never expire.
            archive = save_pool(pool)
            archive["forks"] = {fork_id: read_fork(pool, fork_id) for fork_id in fork_ids}
        finally:
            pool.stop_pool()
    output_path.write_text(json.dumps(archive, indent=1) + "\n")


if __name__ == "__main__":
    record_fixture(Path(sys.argv[1]))
