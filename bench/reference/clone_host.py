"""A clone host's fixed sequence: its piece of the input, the floors, and its use of the cores."""

import json
import os
import shlex
import threading
from pathlib import Path

from benchmark_pool import JsonObject
from host_monitor import monitor_intervals
from job_inputs import MATES, ORDINARY_WGSIM_FLAGS
from peer_server import time_alignment
from plain_storage import run_script

from reference.exchange import Exchange

SAMPLE_INTERVAL_SECONDS = 0.5


def generate_piece(fasta_path: Path, seed: int, pair_count: int) -> None:
    """Writes pieceMATE.fq, and the same as one gzip member."""
    run_script(f"""
        wgsim -S {seed} -N {pair_count} -1 150 -2 150 {ORDINARY_WGSIM_FLAGS} \
          {shlex.quote(str(fasta_path))} piece1.fq piece2.fq &>/dev/null
        printf '%s\\n' piece1.fq piece2.fq | xargs -P 2 -n 1 gzip -1 --keep --force""")


def run_clone_host(
    exchange: Exchange, hosts: list[str], host: str, minimap2_command: list[str], read_count: int
) -> None:
    storage, host_index = exchange.storage, hosts.index(host)
    storage.select_address(host_index)

    def publish_result(step: str, result: object) -> None:
        exchange.publish_value(f"{step}.{host}", result)

    fasta_path = Path(minimap2_command[-1]).with_suffix(".fa")
    generate_piece(fasta_path, host_index + 1, read_count // 2 // len(hosts))
    uploads = exchange.wait_for_step("upload")
    receipts = [
        storage.upload_part(name, upload_id, host_index + 1, Path(f"piece{mate}.fq.gz"))
        for mate, (name, upload_id) in zip(MATES, uploads)
    ]
    os.sync()
    publish_result("upload", receipts)

    exchange.wait_for_step("floor")
    publish_result("floor", time_alignment(minimap2_command))
    exchange.wait_for_step("digest")
    digest = run_script(f"{shlex.join(minimap2_command)} piece1.fq piece2.fq | digest_alignments")
    run_script("rm piece[12].fq piece[12].fq.gz")

    intervals: list[JsonObject] = []
    sampler = map(intervals.append, monitor_intervals(SAMPLE_INTERVAL_SECONDS))
    threading.Thread(target=list, args=(sampler,), daemon=True).start()
    publish_result("digest", json.loads(digest))
    exchange.wait_for_step("samples")
    publish_result("samples", intervals.copy())

    for step in ("read", "write"):
        input_sizes, output_bytes = exchange.wait_for_step(step)
        publish_result(step, storage.time_share(input_sizes, output_bytes, host_index, len(hosts)))
