"""The server on each host that generates its pieces, measures the floors and runs the peer.

It has a fixed set of steps and no authentication, so run it only on a test network.
"""

import http.server
import json
import os
import shlex
import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from job_inputs import MATES, format_minimap2_command, generate_index
from output_checksum import PIPE_BYTES
from peer_server import time_alignment, wait_for_success
from plain_storage import PlainStorage, run_script

from genome.peer import PORT, PeerHost
from genome.sample import Piece, Sample


class GenomeHost:
    def __init__(
        self, sample: Sample, storage: PlainStorage, directory: Path, thread_count: int
    ) -> None:
        index_path = generate_index(directory, sample.megabase_count)
        os.chdir(directory)
        self._sample = sample
        self._storage = storage
        self._fasta_path = index_path.with_suffix(".fa")
        self._minimap2_command = format_minimap2_command(index_path, thread_count)
        run_script(f"samtools faidx {self._fasta_path}")
        self.peer = PeerHost(sample, storage, self._fasta_path, self._minimap2_command)
        self.steps: dict[str, Callable[..., Any]] = {
            "generate": self._generate_pieces,
            "floor": self._time_alignment,
            "digest": self._compute_digest,
            "storage-floor": self._time_storage,
            "prepare": lambda *_: self.peer.prepare_job(),
            "align": self.peer.align_share,
            "mark": self.peer.mark_region,
        }

    def _list_pieces(self, host_index: int, addresses: list[str]) -> list[Piece]:
        return self._sample.list_pieces()[host_index :: len(addresses)]

    def _generate_pieces(
        self, host_index: int, addresses: list[str], upload_ids: dict[str, str]
    ) -> list[tuple[str, int, str]]:
        """Returns the file name, number and receipt of each uploaded part."""

        def generate_member(piece: Piece, mate: int) -> tuple[str, int, str]:
            name = self._sample.get_lane_name(piece.lane, mate)
            path = Path(f"member{piece.first_pair_index}.{mate}.gz")
            run_script(f"{self._format_generator(piece, mate)} | gzip -4 >{path}")
            receipt = self._storage.upload_part(name, upload_ids[name], piece.part_number, path)
            return name, piece.part_number, receipt

        pieces = self._list_pieces(host_index, addresses)
        with ThreadPoolExecutor(os.cpu_count()) as executor:
            parts = [
                executor.submit(generate_member, piece, mate) for piece in pieces for mate in MATES
            ]
        for mate in MATES:
            names = " ".join(f"member{piece.first_pair_index}.{mate}.gz" for piece in pieces)
            run_script(f"cat /dev/null {names} | zcat -f >piece{mate}.fq; rm -f {names}")
        return [part.result() for part in parts]

    def _time_alignment(self, host_index: int, addresses: list[str]) -> float:
        """Returns reads per second."""
        os.sync()
        pair_count = sum(piece.pair_count for piece in self._list_pieces(host_index, addresses))
        return 2 * pair_count / time_alignment(self._minimap2_command)

    def _compute_digest(self, host_index: int, addresses: list[str]) -> Any:
        """Needs neither the storage nor a disk for the reads, so few hosts can do it."""
        command = shlex.join(self._minimap2_command)
        for mate in MATES:
            pieces = self._list_pieces(host_index, addresses)
            generators = [self._format_generator(piece, mate) for piece in pieces]
            command += f" <({'; '.join(generators)})"
        return json.loads(run_script(f"{command} | digest_alignments"))

    def _format_generator(self, piece: Piece, mate: int) -> str:
        numbers = [self._sample.seed, piece.lane, piece.first_pair_index, piece.pair_count, mate]
        return shlex.join(["simulate_sample", str(self._fasta_path), *map(str, numbers)])

    def _time_storage(
        self, host_index: int, addresses: list[str], sizes: dict[str, int], output_bytes: int
    ) -> float:
        return self._storage.time_share(sizes, output_bytes, host_index, len(addresses))


def serve_host(host: GenomeHost) -> None:
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            arguments = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            result = host.steps[self.path[1:]](*arguments)
            self._send_headers({})
            self.wfile.write(json.dumps(result).encode())

        def do_GET(self) -> None:
            kind, *numbers = self.path[1:].split("/")
            if kind == "chunk":
                frames = host.peer.take_chunk(*map(int, numbers))
                self._send_headers({"First-Bytes": str(len(frames[0]))})
                self.wfile.writelines(frames)
                return
            with host.peer.start_region_reader(*map(int, numbers)) as reader:
                assert reader.stdout is not None
                self._send_headers({})
                shutil.copyfileobj(reader.stdout, self.wfile, PIPE_BYTES)
                wait_for_success([reader])

        def log_request(self, code: int | str = "-", size: int | str = "-") -> None:
            """Only errors are logged."""

        def _send_headers(self, headers: dict[str, str]) -> None:
            self.send_response(http.HTTPStatus.OK)
            for name, value in headers.items():
                self.send_header(name, value)
            self.end_headers()

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 1024

    with Server(("", PORT), Handler) as server:
        print("ready", flush=True)
        server.serve_forever()
