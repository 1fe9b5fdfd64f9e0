"""One expected failure for each open bug of docs/known-issues.md.

Each script exits with status 1 if its bug shows, and its output must then match the expression of
its comment "Symptom:". It exits with 0 if the bug does not show, which fails the test unless the
script has a comment "Race:". Any other status fails the test. CONTROL=1 omits a script's trigger.
"""

import os
import re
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


def create_parameter(script_path):
    is_strict = "\n# Race: " not in script_path.read_text()
    reason = "see docs/known-issues.md"
    mark = pytest.mark.xfail(raises=KnownBugError, strict=is_strict, reason=reason)
    return pytest.param(script_path, id=script_path.stem, marks=mark)


@pytest.mark.parametrize("script_path", list(map(create_parameter, SCRIPT_PATHS)))
def test_known_bug(installation_prefix, script_path, capfd):
    (symptom,) = re.findall("(?m)^# Symptom: (.*)", script_path.read_text())
    environment = {
        **os.environ,
        "PREFIX": installation_prefix,
        "PATH": f"/usr/bin:{os.environ['PATH']}",  # Debian's python3 has the modules.
        "REF_PATH": "/nonexistent",
        "BLAST_USAGE_REPORT": "false",
    }
    command = ["timeout", "--kill-after=20", "600", script_path]
    exit_status = subprocess.run(command, env=environment, stdin=subprocess.DEVNULL).returncode
    output = "".join(capfd.readouterr())
    if exit_status == 1 and re.search(symptom, output, re.MULTILINE):
        raise KnownBugError(script_path.stem)
    assert exit_status == 0, output


def test_known_issues_name_every_known_bug():
    known_issues = (Path(__file__).parents[2] / "docs/known-issues.md").read_text()
    assert [path.stem for path in SCRIPT_PATHS if f"`{path.stem}`" not in known_issues] == []
