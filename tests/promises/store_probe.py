"""Measures when etcd accepts no write, independently of the daemons.

The record of faults cannot show how long an election takes, or that the machine's disk has stalled.
The probe is a process of its own, because the checker's threads hold the interpreter's lock for
hundreds of milliseconds.
"""

import contextlib
import ctypes
import http.client
import os
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from queue import SimpleQueue

from local_pool import LocalPool

from promises.fault_log import STORE_HOSTS
from promises.history import Event, record_event

CLONE_NEWNET = 0x40000000
CLIENT_PORT = 2379
WRITE_INTERVAL_SECONDS = 0.2
WRITE_TIMEOUT_SECONDS = 0.5
MIN_STALL_SECONDS = 0.7
HEALTH_PATH = "/health"  # Its handler commits an entry to the Raft log.


@contextlib.contextmanager
def run_store_probe(pool: LocalPool, history_directory: Path) -> Iterator[None]:
    """Records a store_stall event for each interval of the block without a completed write."""
    command = [sys.executable, "-m", __name__, str(pool.directory), str(history_directory)]
    environment = os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])}
    with subprocess.Popen(
        command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as probe:
        if not (probe.stdout and probe.stdout.readline()):
            raise RuntimeError(f"the probe completed no write to etcd of {pool.directory}")
        yield


def _write_repeatedly(pool: LocalPool, store: Event, write_times: SimpleQueue[float]) -> None:
    """Connects from the member's own network namespace, which no link fault cuts off from it."""
    with open(f"/proc/{store['pid']}/ns/net") as namespace:
        if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), f"setns into {store['host']} failed")
    directory = pool.directory / store["host"]
    context = ssl.create_default_context(cafile=directory / "ca.crt")
    context.load_cert_chain(directory / "host.crt", directory / "host.key")
    connection = http.client.HTTPSConnection(
        store["address"], CLIENT_PORT, timeout=WRITE_TIMEOUT_SECONDS, context=context
    )
    while True:
        try:
            connection.request("GET", HEALTH_PATH)
            with connection.getresponse() as response:
                if response.read() and response.status == http.HTTPStatus.OK:
                    write_times.put(time.time())
        except (OSError, http.client.HTTPException):
            connection.close()
        time.sleep(WRITE_INTERVAL_SECONDS)


def _record_stalls(path: Path, start_time: float, write_times: SimpleQueue[float]) -> None:
    while True:
        end_time = write_times.get()
        if end_time - start_time >= MIN_STALL_SECONDS:
            record_event(path, "store_stall", start_time=start_time, end_time=end_time)
        start_time = end_time


def main() -> None:
    pool = LocalPool(Path(sys.argv[1]))
    write_times: SimpleQueue[float] = SimpleQueue()
    for row in pool.read_json("local", "status"):
        if row["host"] in STORE_HOSTS:
            arguments = (pool, row, write_times)
            threading.Thread(target=_write_repeatedly, args=arguments, daemon=True).start()
    stall_arguments = (Path(sys.argv[2], "probe.jsonl"), write_times.get(timeout=120), write_times)
    threading.Thread(target=_record_stalls, args=stall_arguments, daemon=True).start()
    print("ready", flush=True)
    sys.stdin.read()
    os._exit(0)  # OpenSSL's exit handlers would race with the writing threads.


if __name__ == "__main__":
    main()
