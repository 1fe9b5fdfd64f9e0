"""Images on another kernel build. scripts/emulator/run-kernel-upgrade.sh uses two real kernels."""

import subprocess

import pytest
from local_pool import BUILD_DIRECTORY

PROGRAM_DIRECTORY = BUILD_DIRECTORY / "tests" / "kernels"


@pytest.mark.parametrize("options", [[], ["foreign"]], ids=["same_build", "other_build"])
def test_calls_return_from_each_instruction_of_the_vdso(tmp_path, options):
    tool_path, image_path = PROGRAM_DIRECTORY / "image_tool", tmp_path / "image"
    capture_command = [tool_path, "capture", PROGRAM_DIRECTORY / "vdso_guest"]
    image_path.write_bytes(subprocess.check_output(capture_command, timeout=300))
    output = subprocess.check_output([tool_path, "run", image_path, *options], timeout=300)
    assert output.startswith(b"ran from ")
