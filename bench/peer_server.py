#!/usr/bin/python3
"""One host's part of the job without Flockfork, which job_benchmark.py times as `peer`.

It builds the index on this host's disk, prints "ready", and aligns the reads that it receives with
one fixed minimap2 command. It has no authentication, so run it only on a test network.
"""

import argparse
import contextlib
import enum
import io
import json
import os
import re
import socket
import socketserver
import struct
import subprocess
import time
from pathlib import Path
from typing import Any

from job_inputs import DEFAULT_MEGABASE_COUNT, MATES, format_minimap2_command, generate_index
from plain_storage import PlainStorage

PORT = 7451
PROBE_SECONDS = 4.0
PROBE_FRAME_BYTES = 256 << 10
_FRAME_HEADER = struct.Struct("!Q")


class Operation(bytes, enum.Enum):
    """The first frame of a connection."""

    ALIGN_PIECE = b"align"
    DECOMPRESS_PIECE = b"decompress"
    TIME_ALIGNMENT = b"time"
    TIME_STORAGE = b"storage"
    SEND_PROBE = b"send"
    RECEIVE_PROBE = b"receive"


class FrameConnection:
    """Length-prefixed frames on a TCP connection."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._reader: io.BufferedReader = connection.makefile("rb")

    def close(self) -> None:
        with contextlib.suppress(OSError):  # Wakes a thread that is blocked on the socket.
            self._connection.shutdown(socket.SHUT_RDWR)
        self._reader.close()
        self._connection.close()

    def send_frame(self, data: bytes) -> None:
        self._connection.sendall(_FRAME_HEADER.pack(len(data)), socket.MSG_MORE if data else 0)
        self._connection.sendall(data)

    def receive_frame(self) -> bytes:
        return self._read_exactly(*_FRAME_HEADER.unpack(self._read_exactly(_FRAME_HEADER.size)))

    def send_probe(self) -> int:
        """Sends for PROBE_SECONDS, and returns the value of the other end's receive_probe."""
        data = bytes(PROBE_FRAME_BYTES)
        deadline = time.monotonic() + PROBE_SECONDS
        while time.monotonic() < deadline:
            self.send_frame(data)
        self.send_frame(b"")
        return int(self.receive_frame())

    def receive_probe(self) -> int:
        """Returns the bytes that arrive within PROBE_SECONDS, while all connections are busy."""
        deadline = time.monotonic() + PROBE_SECONDS
        frames = iter(self.receive_frame, b"")
        byte_count = sum(len(frame) for frame in frames if time.monotonic() < deadline)
        self.send_frame(str(byte_count).encode())
        return byte_count

    def _read_exactly(self, size: int) -> bytes:
        data = self._reader.read(size)
        if len(data) != size:
            raise ConnectionError(f"the connection ended after {len(data)} of {size} bytes")
        return data


def align_piece(connection: FrameConnection, minimap2_command: list[str]) -> None:
    """Returns the SAM records in zstd frames. The index loads while the piece is on its way."""
    script = """
        "$@" piece1.fq piece2.fq | { sed -un '/^@PG/q'; pzstd -1 -q -p 2; } >output.zst"""
    for mate in MATES:
        Path(f"piece{mate}.fq").unlink(missing_ok=True)
        os.mkfifo(f"piece{mate}.fq")
    processes = [subprocess.Popen(["bash", "-o", "pipefail", "-c", script, "-", *minimap2_command])]
    try:
        for mate in MATES:
            Path(f"piece{mate}.zst").write_bytes(connection.receive_frame())
    finally:  # minimap2 waits for the FIFOs' writers.
        processes += start_decompression()
        wait_for_success(processes)
    connection.send_frame(Path("output.zst").read_bytes())


def start_decompression() -> list[subprocess.Popen[bytes]]:
    commands = [f"zstd -dc piece{mate}.zst >piece{mate}.fq" for mate in MATES]
    return [subprocess.Popen(command, shell=True) for command in commands]


def wait_for_success(processes: list[subprocess.Popen[Any]]) -> None:
    for process in processes:
        if process.wait() != 0:
            raise subprocess.CalledProcessError(process.returncode, process.args)


def decompress_piece() -> None:
    for mate in MATES:
        Path(f"piece{mate}.fq").unlink()
    wait_for_success(start_decompression())
    os.sync()


def time_alignment(minimap2_command: list[str]) -> float:
    """Returns minimap2's own time from the loaded index to its last batch, on plain files."""
    command = [*minimap2_command, "-v", "3", "piece1.fq", "piece2.fq"]
    log = subprocess.run(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, check=True)
    seconds = dict(re.findall(rb"\[M::(\w+)::([\d.]+)\*", log.stderr))
    return float(seconds[b"worker_pipeline"]) - float(seconds[b"mm_idx_stat"])


def serve_connection(
    connection: FrameConnection, minimap2_command: list[str], storage: PlainStorage | None
) -> None:
    match Operation(connection.receive_frame()):
        case Operation.ALIGN_PIECE:
            align_piece(connection, minimap2_command)
        case Operation.DECOMPRESS_PIECE:
            decompress_piece()
            connection.send_frame(b"")
        case Operation.TIME_ALIGNMENT:
            connection.send_frame(str(time_alignment(minimap2_command)).encode())
        case Operation.TIME_STORAGE if storage:
            seconds = storage.time_share(*json.loads(connection.receive_frame()))
            connection.send_frame(str(seconds).encode())
        case Operation.SEND_PROBE:
            connection.send_probe()
        case Operation.RECEIVE_PROBE:
            connection.receive_probe()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="for the index and the piece")
    parser.add_argument("--megabases", type=int, default=DEFAULT_MEGABASE_COUNT)
    parser.add_argument("--threads", type=int, default=4, help="of minimap2")
    parser.add_argument("--storage", type=PlainStorage, help="as for job_benchmark.py")
    options = parser.parse_args()
    index_path = generate_index(options.directory.resolve(), options.megabases)
    minimap2_command = format_minimap2_command(index_path, options.threads)
    os.chdir(index_path.parent)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            serve_connection(FrameConnection(self.request), minimap2_command, options.storage)

    socketserver.TCPServer.allow_reuse_address = True
    with socketserver.TCPServer(("", PORT), Handler) as server:
        print("ready", flush=True)
        server.serve_forever()


if __name__ == "__main__":
    main()
