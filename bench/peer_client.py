"""The submitting host's part of the job without Flockfork, and the floors on the same hosts.

Every step of the peer overlaps the others: a host loads its index while the input is cut, aligns
as soon as its piece has arrived, and returns its output while later hosts still align. The peer is
told the record count, which `seqkit split2` would have to find or to avoid by reordering the reads.
"""

import contextlib
import fcntl
import itertools
import json
import math
import shlex
import socket
import statistics
import subprocess
import tempfile
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from benchmark_pool import BenchmarkError, JsonObject
from output_checksum import PIPE_BYTES, compute_record_checksum
from peer_server import PORT, PROBE_SECONDS, FrameConnection, Operation, wait_for_success

MAX_BUFFERED_OUTPUT_COUNT = 16
MAX_READ_COUNT_RATIO = 1.0005  # To the requested count: wgsim rounds each contig's share.

Value = TypeVar("Value")


def connect_peer(address: str, operation: Operation) -> contextlib.closing[FrameConnection]:
    try:
        connection = FrameConnection(socket.create_connection((address, PORT)))
    except OSError as error:
        raise BenchmarkError(f"{address}:{PORT}: {error}; start peer_server.py there") from error
    connection.send_frame(operation.value)
    return contextlib.closing(connection)


def call_hosts(
    addresses: Sequence[str], operation: Operation, function: Callable[[FrameConnection], Value]
) -> list[Value]:
    """Runs `operation` on all `addresses` at the same time."""

    def call_host(address: str) -> Value:
        with connect_peer(address, operation) as connection:
            return function(connection)

    with ThreadPoolExecutor(len(addresses)) as executor:
        return list(executor.map(call_host, addresses))


def cut_pieces(read_commands: Sequence[str], pair_count: int) -> Iterator[list[bytes]]:
    """Yields pieces of `pair_count` pairs, as one zstd stream for each mate's shell command."""
    # With pipes of the default size, igzip is blocked for nearly half of the time.
    enlarge_pipe = f'perl -e "fcntl(STDIN, {fcntl.F_SETPIPE_SZ}, {PIPE_BYTES})"'
    script = f"""
        eval "$1" | igzip -dc | {{
          {enlarge_pipe}
          split --lines {4 * pair_count} - "$2" \
            --filter '{enlarge_pipe}; zstd -1 -T3 >"$FILE" && echo "$FILE"'
        }}"""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        cutters = [
            subprocess.Popen(
                ["bash", "-o", "pipefail", "-c", script, "-", command, f"{directory}/{index}."],
                stdout=subprocess.PIPE,
            )
            for index, command in enumerate(read_commands)
        ]
        for lines in zip(*(cutter.stdout or () for cutter in cutters)):
            paths = [Path(line.decode().rstrip("\n")) for line in lines]
            yield [path.read_bytes() for path in paths]
            for path in paths:
                path.unlink()
        wait_for_success(cutters)


def send_piece(connection: FrameConnection, piece: list[bytes]) -> None:
    while piece:
        connection.send_frame(piece.pop(0))


def write_outputs(connections: Sequence[FrameConnection], decoder: subprocess.Popen[bytes]) -> int:
    """Writes the hosts' outputs to `decoder` in order, and returns their compressed size."""
    assert decoder.stdin is not None
    byte_count = 0
    downloads: list[Future[bytes]] = []
    with decoder.stdin, ThreadPoolExecutor(MAX_BUFFERED_OUTPUT_COUNT) as executor:
        for connection in connections:
            if len(downloads) == MAX_BUFFERED_OUTPUT_COUNT:
                byte_count += decoder.stdin.write(downloads.pop(0).result())
            downloads.append(executor.submit(connection.receive_frame))
        return byte_count + sum(decoder.stdin.write(download.result()) for download in downloads)


@dataclass(frozen=True)
class Peer:
    addresses: Sequence[str]
    read_paths: Sequence[Path]
    read_count: int

    def run_job(self) -> JsonObject:
        pair_count = math.ceil(MAX_READ_COUNT_RATIO * self.read_count / 2 / len(self.addresses))
        with contextlib.ExitStack() as stack:
            executor = stack.enter_context(ThreadPoolExecutor(len(self.addresses) + 2))
            connections = [
                stack.enter_context(connect_peer(address, Operation.ALIGN_PIECE))
                for address in self.addresses
            ]
            decoder = subprocess.Popen(
                ["pzstd", "-dq"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, pipesize=PIPE_BYTES
            )
            download = executor.submit(write_outputs, connections, decoder)
            checksum = executor.submit(compute_record_checksum, decoder, has_header=False)
            commands = [f"cat {shlex.quote(str(path))}" for path in self.read_paths]
            pieces = cut_pieces(commands, pair_count)
            uploads = [
                executor.submit(send_piece, connection, piece)
                for connection, piece in zip(connections, pieces, strict=True)
            ]
            for upload in uploads:
                upload.result()
            output_bytes = download.result()
        return {"checksum": checksum.result(), "compressed_output_bytes": output_bytes}

    def measure_floors(self, compressed_output_bytes: int) -> JsonObject:
        """Uses the pieces that run_job has left on the hosts."""
        call_hosts(self.addresses, Operation.DECOMPRESS_PIECE, FrameConnection.receive_frame)
        outbound_rate = self._measure_link(Operation.RECEIVE_PROBE, FrameConnection.send_probe)
        inbound_rate = self._measure_link(Operation.SEND_PROBE, FrameConnection.receive_probe)
        replies = call_hosts(
            self.addresses, Operation.TIME_ALIGNMENT, FrameConnection.receive_frame
        )
        seconds = [float(reply) for reply in replies]
        input_bytes = sum(path.stat().st_size for path in self.read_paths)
        return {
            "floor_seconds": {
                "compute": statistics.harmonic_mean(seconds),  # The pieces have equal sizes.
                "input": input_bytes / outbound_rate,
                "output": compressed_output_bytes / inbound_rate,
            },
            "piece_seconds": [min(seconds), statistics.median(seconds), max(seconds)],
            "outbound_mb_per_second": outbound_rate / 1e6,
            "inbound_mb_per_second": inbound_rate / 1e6,
            "input_bytes": input_bytes,
        }

    def measure_storage_floor(self, output_bytes: int) -> float:
        """Returns the slowest host's seconds for its share of the input and of `output_bytes`."""
        sizes = {path.name: path.stat().st_size for path in self.read_paths}
        host_indexes = itertools.count()

        def time_share(connection: FrameConnection) -> float:
            arguments = [sizes, output_bytes, next(host_indexes), len(self.addresses)]
            connection.send_frame(json.dumps(arguments).encode())
            return float(connection.receive_frame())

        return max(call_hosts(self.addresses, Operation.TIME_STORAGE, time_share))

    def _measure_link(self, operation: Operation, probe: Callable[[FrameConnection], int]) -> float:
        """Returns the best bytes per second of several probes: a low rate raises the floor."""
        return max(
            sum(call_hosts(self.addresses[::step], operation, probe)) / PROBE_SECONDS
            for step in (1, 2, 4, 8)
        )
