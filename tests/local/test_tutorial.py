"""Runs the `sh` blocks of docs/tutorial.md."""

import os
import re
import subprocess
from pathlib import Path

from local_pool import FLOCKFORK_PATH, LocalPool

TUTORIAL_PATH = Path(__file__).parents[2] / "docs/tutorial.md"


def test_tutorial_gives_a_marked_cram_for_each_sample(tmp_path):
    blocks = re.findall(r"^```sh\n(.*?)^```", TUTORIAL_PATH.read_text(), re.MULTILINE | re.DOTALL)
    environment = os.environ | {"PATH": f"{FLOCKFORK_PATH.parent}:{os.environ['PATH']}"}
    command = ["bash", "-exo", "pipefail", "-c", "".join(blocks)]
    try:
        subprocess.run(command, cwd=tmp_path, env=environment, check=True, timeout=600)
    finally:
        LocalPool(tmp_path / "pool").run_command("local", "down", check=False)

    def read_records(name):
        command = ["samtools", "view", "--reference=ref.fa", name, "chr1"]
        return subprocess.check_output(command, cwd=tmp_path).splitlines()

    assert read_records("cohort/s1.cram") == read_records("s1.cram")
    for sample in ("s1", "s2", "s3"):
        flags = [int(line.split()[1]) for line in read_records(f"cohort/{sample}.cram")]
        assert len(flags) == 44_000 and 4_000 <= sum(bool(flag & 0x400) for flag in flags) < 4_100
