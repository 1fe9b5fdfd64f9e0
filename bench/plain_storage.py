"""A shared directory or a prefix in S3, used with plain clients: curl and coreutils."""

import os
import re
import shlex
import shutil
import socket
import subprocess
import time
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

TRANSFER_BYTES = 32 << 20
TRANSFER_COUNT = 4  # At a time on each host.
# The keys come from a pipe, which keeps them out of the command line.
_CURL = """curl --silent --show-error --fail --aws-sigv4 "aws:amz:${AWS_REGION:-us-east-1}:s3" \
  --config <(echo "user = \\"$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY\\"") \
  --header x-amz-content-sha256:UNSIGNED-PAYLOAD \
  ${STORAGE_ADDRESS:+--connect-to "::$STORAGE_ADDRESS:"}"""


def run_script(script: str, input_bytes: bytes = b"") -> bytes:
    return subprocess.check_output(["bash", "-euo", "pipefail", "-c", script], input=input_bytes)


@dataclass(frozen=True)
class PlainStorage:
    prefix: str  # An absolute path, or s3://BUCKET with an optional path.

    def is_s3(self) -> bool:
        return self.prefix.startswith("s3://")

    def select_address(self, host_index: int) -> None:
        """Spreads the hosts over the endpoint's addresses. curl would use the first on each."""
        if self.is_s3():
            endpoint_name = urlsplit(os.environ["AWS_ENDPOINT_URL"]).hostname or ""
            addresses = sorted(socket.gethostbyname_ex(endpoint_name)[2])
            os.environ["STORAGE_ADDRESS"] = addresses[host_index % len(addresses)]

    def get_name(self, file_name: str) -> str:
        """Returns the value for --input or --output."""
        return f"{self.prefix}/{file_name}"

    def format_read_command(self, file_name: str) -> str:
        return f"{_CURL if self.is_s3() else 'cat'} {self._quote_name(file_name)}"

    def upload_file(self, path: Path) -> None:
        """Does nothing if the storage has a file of that name."""
        source, target = shlex.quote(str(path)), self._quote_name(path.name)
        if self.is_s3():
            run_script(f"{_CURL} --head {target} 2>&1 || {_CURL} --upload-file {source} {target}")
        else:
            copy = f"cp {source} {target}.partial && mv {target}.partial {target}"
            run_script(f"test -e {target} || {{ {copy}; }}")

    def read_size(self, file_name: str) -> int:
        if not self.is_s3():
            return Path(self.get_name(file_name)).stat().st_size
        headers = run_script(f"{_CURL} --head {self._quote_name(file_name)}").decode()
        return int(re.findall(r"(?i)content-length: (\d+)", headers)[0])

    def start_upload(self, file_name: str) -> str:
        """Returns the ID of an upload in parts."""
        if not self.is_s3():
            return ""
        reply = run_script(f"{_CURL} --request POST {self._quote_name(file_name)}?uploads=")
        return str(re.findall(r"<UploadId>(.*)</UploadId>", reply.decode())[0])

    def upload_part(self, file_name: str, upload_id: str, part_number: int, path: Path) -> str:
        """Returns the part's receipt."""
        if not self.is_s3():
            return str(shutil.copy(path, self.get_name(f"{file_name}.part{part_number}")))
        query = shlex.quote(f"?partNumber={part_number}&uploadId={upload_id}")
        arguments = f"--upload-file {path} --write-out '%header{{etag}}'"
        return run_script(f"{_CURL} {arguments} {self._quote_name(file_name)}{query}").decode()

    def complete_upload(self, file_name: str, upload_id: str, receipts: Sequence[str]) -> None:
        target = self._quote_name(file_name)
        if not self.is_s3():
            run_script(f"cat {shlex.join(receipts)} >{target}; rm {shlex.join(receipts)}")
            return
        parts = "".join(
            f"<Part><PartNumber>{number}</PartNumber><ETag>{receipt}</ETag></Part>"
            for number, receipt in enumerate(receipts, start=1)
        )
        run_script(
            f"{_CURL} --data-binary @- --header Content-Type:text/xml "
            + f"{target}?uploadId={shlex.quote(upload_id)}",
            f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode(),
        )

    def delete_file(self, file_name: str) -> None:
        command = f"{_CURL} --request DELETE" if self.is_s3() else "rm -f"
        run_script(f"{command} {self._quote_name(file_name)}")

    def time_share(
        self, input_sizes: Mapping[str, int], output_bytes: int, host_index: int, host_count: int
    ) -> float:
        """Returns the seconds in which one host reads and writes its share, both at once."""

        def list_ranges(size_bytes: int) -> list[range]:
            start, end = (size_bytes * (host_index + step) // host_count for step in (0, 1))
            offsets = range(start, end, TRANSFER_BYTES)
            return [range(offset, min(offset + TRANSFER_BYTES, end)) for offset in offsets]

        reads = [(name, part) for name, size in input_sizes.items() for part in list_ranges(size)]
        writes = {f"floor-{part.start}": len(part) for part in list_ranges(output_bytes)}
        data = os.urandom(TRANSFER_BYTES)
        self.select_address(host_index)
        start_time = time.monotonic()
        with (
            ThreadPoolExecutor(TRANSFER_COUNT) as reader,
            ThreadPoolExecutor(TRANSFER_COUNT) as writer,
        ):
            transfers = [reader.submit(self._read_range, *read) for read in reads]
            transfers += [
                writer.submit(self.write_file, name, data[:size]) for name, size in writes.items()
            ]
        seconds = time.monotonic() - start_time
        for transfer in transfers:
            transfer.result()
        for name in writes:
            self.delete_file(name)
        return seconds

    def _quote_name(self, file_name: str) -> str:
        name = shlex.quote(self.get_name(Path(file_name).name).removeprefix("s3:/"))
        return f'"$AWS_ENDPOINT_URL"{name}' if self.is_s3() else name

    def _read_range(self, file_name: str, part: range) -> None:
        command = f"dd bs=4M skip={part.start}B count={len(part)}B status=none if="
        if self.is_s3():
            command = f"{_CURL} --range {part.start}-{part[-1]} "
        run_script(f"{command}{self._quote_name(file_name)} >/dev/null")

    def write_file(self, file_name: str, content: bytes) -> None:
        command = "dd bs=4M iflag=fullblock conv=fsync status=none of="
        if self.is_s3():
            command = f"{_CURL} --request PUT --data-binary @- --header Content-Type:data/raw "
        run_script(command + self._quote_name(file_name), content)
