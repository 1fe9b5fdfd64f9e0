"""The scripts for separate machines, with the hosts of a network-only pool as the machines."""

import subprocess
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).parents[2] / "scripts"


def test_bundle_starts_a_pool_that_forks(create_pool, tmp_path):
    bundle = tmp_path / "bundle"
    subprocess.run([SCRIPT_DIRECTORY / "make-bundle.sh", bundle], check=True)
    pool = create_pool(3, network_only=True)
    addresses = [row["address"] for row in pool.read_json("local", "status")[:3]]

    def start_on_machine(index, *command):
        """Each machine has its own /run, and so its own default socket paths."""
        run_directory = tmp_path / f"run{index}"
        run_directory.mkdir(exist_ok=True)
        script = 'mount --bind "$0" /run && unset FLOCKFORK_POOL FLOCKFORK_SOCKET && exec "$@"'
        wrapper = ["unshare", "--mount", "sh", "-c", script, run_directory]
        return pool.start_command("local", "exec", f"host{index}", "--", *wrapper, *command)

    command = [bundle / "bin/start-host.sh", "--store", ",".join(addresses), "--new-pool"]
    command += ["--daemon-count", 2, "transport.fan_out=relay"]
    starts = [
        start_on_machine(index, *command, "--name", name, "--data-directory", tmp_path / name)
        for index, name in enumerate(addresses)
    ]
    for start in starts:
        assert (start.communicate(timeout=180)[1], start.returncode) == ("", 0)

    name = next(iter(addresses))
    repetition = start_on_machine(0, *command, "--name", name, "--data-directory", tmp_path / name)
    assert (repetition.communicate(timeout=180)[1], repetition.returncode) == ("", 0)

    parent = start_on_machine(0, bundle / "bin/flockfork", "run", "--", bundle / "bin/hello")
    assert parent.communicate(timeout=120) == ("sum = 499999500000\n", "")
