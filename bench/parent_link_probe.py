"""Times plain TCP between the parent's host and several others, in each direction in turn.

Usage: flockfork run -- python3 parent_link_probe.py CLONE_COUNT ADDRESSES_JSON

map_benchmark.py starts it. It prints the payload rates in bytes per second.
"""

import json
import socket
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import flockfork

PORT = 7451
DURATION_SECONDS = 3.0
BUFFER_BYTES = 1 << 20


def send_until_deadline(connection: socket.socket) -> None:
    data = bytes(BUFFER_BYTES // 8)
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        connection.sendall(data)
    connection.shutdown(socket.SHUT_WR)


def receive_until_end(connection: socket.socket) -> int:
    buffer = bytearray(BUFFER_BYTES)
    return sum(iter(lambda: connection.recv_into(buffer), 0))


def measure_rate(transfer: Callable[[int], int], clone_count: int) -> int:
    start_time = time.monotonic()
    with ThreadPoolExecutor(clone_count) as executor:
        total_bytes = sum(executor.map(transfer, range(clone_count)))
    return round(total_bytes / (time.monotonic() - start_time))


def run_parent(cluster: flockfork.Cluster, clone_count: int) -> None:
    with socket.create_server(("", PORT)) as listener:
        cluster.wait_barrier()
        connections = [listener.accept()[0] for _ in range(clone_count)]
    cluster.wait_barrier()
    inbound_rate = measure_rate(lambda index: receive_until_end(connections[index]), clone_count)

    def send_to_clone(index: int) -> int:
        send_until_deadline(connections[index])
        return int(cluster.receive_message()[1])

    outbound_rate = measure_rate(send_to_clone, clone_count)
    print(json.dumps({"inbound": inbound_rate, "outbound": outbound_rate}))


def run_clone(cluster: flockfork.Cluster, addresses: dict[str, str]) -> None:
    cluster.wait_barrier()
    with socket.create_connection((addresses[cluster.get_member(0).host_name], PORT)) as connection:
        cluster.wait_barrier()
        send_until_deadline(connection)
        cluster.send_message(0, str(receive_until_end(connection)).encode())


def main() -> None:
    clone_count = int(sys.argv[1])
    with flockfork.fork(clone_count, max_attempts=1, timeout=30) as cluster:
        if cluster.is_clone:
            run_clone(cluster, json.loads(sys.argv[2]))
        else:
            run_parent(cluster, clone_count)


if __name__ == "__main__":
    main()
