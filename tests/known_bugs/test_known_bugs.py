"""One expected failure for each open bug of the README's known issues.

Each script exits with status 1 if its bug shows, and with 0 if it does not, which a race permits.
Any other status fails the test. CONTROL=1 omits a script's trigger.
"""

import os
import subprocess
import tempfile
from pathlib import Path

import pytest
from local_pool import BUILD_DIRECTORY

SCRIPT_PATHS = sorted(
    path for path in Path(__file__).parent.glob("*/*.sh") if path.parent.name != "helpers"
)


class KnownBugError(Exception):
    pass


@pytest.fixture(scope="session")
def installation_prefix():
    # Some scripts run as other users, who cannot enter pytest's directories.
    with tempfile.TemporaryDirectory(prefix="flockfork-prefix-") as prefix:
        os.chmod(prefix, 0o755)
        command = ["cmake", "--install", BUILD_DIRECTORY, "--prefix", prefix]
        subprocess.run(command, check=True, capture_output=True)
        yield prefix


@pytest.mark.xfail(raises=KnownBugError, reason="see the known issues in README.md")
@pytest.mark.parametrize("script_path", SCRIPT_PATHS, ids=lambda path: path.stem)
def test_known_bug(installation_prefix, script_path):
    environment = {
        **os.environ,
        "PREFIX": installation_prefix,
        "PATH": f"/usr/bin:{os.environ['PATH']}",  # Debian's python3 has the modules.
        "REF_PATH": "/nonexistent",
        "BLAST_USAGE_REPORT": "false",
    }
    command = ["timeout", "--kill-after=20", "600", script_path]
    exit_status = subprocess.run(command, env=environment, stdin=subprocess.DEVNULL).returncode
    if exit_status == 1:
        raise KnownBugError(script_path.stem)
    assert exit_status == 0


def test_readme_names_every_known_bug():
    readme = (Path(__file__).parents[2] / "README.md").read_text()
    assert [path.stem for path in SCRIPT_PATHS if f"`{path.stem}`" not in readme] == []
