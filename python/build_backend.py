"""The PEP 517 backend of the package.

It has no dependency, so `pip install` also works on cluster nodes that reach no package index.
"""

import base64
import hashlib
import io
import re
import tarfile
import zipfile
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).parent
WHEEL_TAG = "py3-none-any"


def read_version() -> str:
    """Returns the version of the unpacked source distribution, or else of the CMake project."""
    path = SOURCE_DIRECTORY / "PKG-INFO"
    if not path.exists():
        path = SOURCE_DIRECTORY.parent / "CMakeLists.txt"
    return str(re.findall(r"(?:^Version:|Flockfork VERSION) (\S+)", path.read_text(), re.M)[0])


def format_metadata() -> bytes:
    return (
        f"Metadata-Version: 2.2\nName: flockfork\nVersion: {read_version()}\n"
        "Summary: Forks the Python process onto many hosts\nRequires-Python: >=3.10\n"
    ).encode()


def read_files(*patterns: str) -> dict[str, bytes]:
    """Returns the package's files and those that match `patterns`, by relative path."""
    return {
        str(path.relative_to(SOURCE_DIRECTORY)): path.read_bytes()
        for pattern in ("flockfork/*.py", "flockfork/py.typed", *patterns)
        for path in sorted(SOURCE_DIRECTORY.glob(pattern))
    }


def build_wheel(
    wheel_directory: str, config_settings: object = None, metadata_directory: object = None
) -> str:
    release_name = f"flockfork-{read_version()}"
    files = read_files()
    files[f"{release_name}.dist-info/METADATA"] = format_metadata()
    files[f"{release_name}.dist-info/WHEEL"] = (
        f"Wheel-Version: 1.0\nGenerator: flockfork\nRoot-Is-Purelib: true\nTag: {WHEEL_TAG}\n"
    ).encode()
    record_path = f"{release_name}.dist-info/RECORD"
    record = f"{record_path},,\n"
    for path, data in files.items():
        digest = base64.urlsafe_b64encode(hashlib.sha256(data).digest()).decode().rstrip("=")
        record += f"{path},sha256={digest},{len(data)}\n"
    files[record_path] = record.encode()

    file_name = f"{release_name}-{WHEEL_TAG}.whl"
    with zipfile.ZipFile(Path(wheel_directory, file_name), "w", zipfile.ZIP_DEFLATED) as archive:
        for path, data in files.items():
            archive.writestr(path, data)
    return file_name


def build_sdist(sdist_directory: str, config_settings: object = None) -> str:
    release_name = f"flockfork-{read_version()}"
    files = read_files("build_backend.py", "pyproject.toml") | {"PKG-INFO": format_metadata()}
    file_name = f"{release_name}.tar.gz"
    with tarfile.open(Path(sdist_directory, file_name), "w:gz") as archive:
        for path, data in files.items():
            member = tarfile.TarInfo(f"{release_name}/{path}")
            member.size = len(data)
            archive.addfile(member, io.BytesIO(data))
    return file_name
