"""Random mapping calls on unfetched pages have the same effect in a clone as in its parent.

FLOCKFORK_SEED_COUNT sets the number of programs for each kind of memory.
"""

import os
import random

import pytest

pytestmark = pytest.mark.emulated

DEFAULT_SEED_COUNT = 3 if "FLOCKFORK_EMULATED" in os.environ else 10
SEED_COUNT = int(os.environ.get("FLOCKFORK_SEED_COUNT", DEFAULT_SEED_COUNT))
FILE_BYTES = 32 << 20
# Only the clone's own faults fetch pages.
SETTINGS = {"standby": False, "transport.prefetch": False, "cache.enabled": False}


@pytest.mark.parametrize(
    ("memory_kind", "has_standby"),
    # A standby fetches every page, so that blocks become huge pages during the calls.
    [("private", False), ("dense", False), ("dense", True), ("shared", False), ("file", False)],
)
def test_mapping_calls_act_as_in_the_parent(create_pool, tmp_path, memory_kind, has_standby):
    file_path = tmp_path / "file"
    file_path.write_bytes(random.Random(0).randbytes(FILE_BYTES))
    pool = create_pool(2 if has_standby else 3, settings=SETTINGS | {"standby": has_standby})

    raced_seeds = []

    def run_program(seed, fork_depth, *arguments):
        arguments = (memory_kind, seed, fork_depth, file_path, *arguments)
        result = pool.run_guest("random_mappings", *arguments, check=False)
        if has_standby and "at the instant at which it became a huge page" in result.stderr:
            # That known issue costs one attempt. The next must still act as the parent does.
            raced_seeds.append(seed)
            result = pool.run_guest("random_mappings", *arguments, check=False)
        return result

    for seed in range(1, 1 + SEED_COUNT):
        result = run_program(seed, 2)
        assert result.returncode == 0, f"seed {seed}: {result.stderr}"
        result = run_program(seed, 1, "idle-thread")
        if "the kernel did not report in which order" in result.stderr:
            # docs/paging.md permits this beside an idle thread only after MREMAP_DONTUNMAP.
            result = run_program(seed, 1, "idle-thread", "no-dontunmap")
        assert result.returncode == 0, f"seed {seed}: {result.stderr}"
    assert len(raced_seeds) <= 1 + SEED_COUNT // 100
    if raced_seeds:
        pytest.xfail(f"a move raced with a collapse for the seeds {raced_seeds}")
