"""One host's part of the genome job without Flockfork.

Four hosts each cut one lane into chunks, which all hosts pull as fast as they align them. Each
host sorts its share, and then merges, marks and encodes the records of its contigs from all hosts.
Two things favor the peer: the index is loaded before the job, and the regions are not joined.
"""

import os
import re
import shlex
import subprocess
import threading
import time
import urllib.request
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO

from job_inputs import MATES
from peer_client import cut_pieces
from peer_server import wait_for_success
from plain_storage import PlainStorage, run_script

from genome.sample import LANES, Sample

PORT = 7452
LOG_PATH = Path("aligner.log")
PAIRS_PER_CHUNK = 100_000
SORT_MEMORY_FRACTION = 0.2


def format_url(address: str, path: str) -> str:
    return f"http://{address}:{PORT}/{path}"


def write_frame(pipe: IO[bytes], frame: bytes) -> None:
    pipe.write(frame)
    pipe.flush()


class PeerHost:
    def __init__(
        self, sample: Sample, storage: PlainStorage, fasta_path: Path, minimap2_command: list[str]
    ) -> None:
        self._sample = sample
        self._storage = storage
        self._fasta_path = fasta_path
        self._minimap2_command = minimap2_command
        self._thread_count = len(os.sched_getaffinity(0))
        self._lock = threading.Lock()
        self._processes: list[subprocess.Popen[bytes]] = []
        self._lane_chunks: dict[int, Iterator[list[bytes]]] = {}

    def prepare_job(self) -> None:
        for lane in LANES:  # A generator starts at its first use.
            names = [self._sample.get_lane_name(lane, mate) for mate in MATES]
            commands = [self._storage.format_read_command(name) for name in names]
            self._lane_chunks[lane] = cut_pieces(commands, PAIRS_PER_CHUNK)
        self._start_aligner()
        while "mm_idx_stat" not in LOG_PATH.read_text() and self._processes[-1].poll() is None:
            time.sleep(0.1)

    def take_chunk(self, lane: int) -> list[bytes]:
        """Returns a zstd frame for each mate, which are empty at the lane's end."""
        with self._lock:
            return next(self._lane_chunks[lane], [b"", b""])

    def _start_aligner(self) -> None:
        memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
        sort_bytes = min(int(SORT_MEMORY_FRACTION * memory_bytes / self._thread_count), 1 << 30)
        decoders = [
            subprocess.Popen(["zstd", "-dcfq"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            for _ in MATES
        ]
        descriptors = [decoder.stdout.fileno() for decoder in decoders if decoder.stdout]
        command = [*self._minimap2_command, "-v3", *(f"/dev/fd/{fd}" for fd in descriptors)]
        script = f"""{shlex.join(command)} | samtools fixmate -mu -@2 - - | samtools sort -u \
            -@{self._thread_count} -m{sort_bytes} --write-index -o share.bam"""
        # The cutters on the same hosts must not wait for a core.
        with LOG_PATH.open("w") as log:
            aligner = subprocess.Popen(
                ["nice", "bash", "-o", "pipefail", "-c", script], pass_fds=descriptors, stderr=log
            )
        self._processes = [*decoders, aligner]

    def align_share(self, host_index: int, addresses: Sequence[str]) -> None:
        pipes = [process.stdin for process in self._processes if process.stdin]
        with ThreadPoolExecutor(len(MATES)) as executor:
            writes: Iterator[None] = iter(())
            for frames in self._pull_chunks(host_index, addresses):
                list(writes)
                writes = executor.map(write_frame, pipes, frames)
            list(writes)
        for pipe in pipes:
            pipe.close()
        wait_for_success(self._processes)

    def start_region_reader(self, host_index: int, host_count: int) -> subprocess.Popen[bytes]:
        lines = Path(f"{self._fasta_path}.fai").read_text().splitlines()
        names = [line.split()[0] for line in lines][host_index::host_count]
        names += ["*"] * (host_index == host_count - 1)
        selection = names or ["--header-only"]
        command = ["samtools", "view", "-1", "--no-PG", "share.bam", *selection]
        return subprocess.Popen(command, stdout=subprocess.PIPE)

    def mark_region(self, host_index: int, addresses: Sequence[str]) -> int:
        """Returns the record count."""
        path = f"region/{host_index}/{len(addresses)}"
        sources = " ".join(f"<(curl -sSf {format_url(address, path)})" for address in addresses)
        name = f"{self._sample.get_name()}.region{host_index}.cram"
        threads = f"-@{self._thread_count}"
        run_script(f"""samtools merge -cpu {threads} -o - {sources} |
            samtools markdup {threads} -S -d 100 -f statistics.txt --write-index \
              --reference {self._fasta_path} - {name}""")
        for file_name in (name, f"{name}.crai"):
            self._storage.upload_file(Path(file_name))
            os.unlink(file_name)
        return int(re.findall(r"READ: (\d+)", Path("statistics.txt").read_text())[0])

    def _pull_chunks(self, host_index: int, addresses: Sequence[str]) -> Iterator[list[bytes]]:
        for step in range(len(LANES)):
            lane = LANES[(host_index + step) % len(LANES)]
            url = format_url(addresses[lane % len(addresses)], f"chunk/{lane}")
            while True:
                with urllib.request.urlopen(url) as response:
                    frames = [response.read(int(response.headers["First-Bytes"])), response.read()]
                if not frames[0]:
                    break
                yield frames
