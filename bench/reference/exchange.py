"""Values and barriers that the machines of one run share through the storage."""

import json
import subprocess
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from benchmark_pool import BenchmarkError
from plain_storage import PlainStorage, run_script

POLL_INTERVAL_SECONDS = 1.0
START_DELAY_SECONDS = 2 * POLL_INTERVAL_SECONDS
TIMEOUT_SECONDS = 7200


@dataclass(frozen=True)
class Exchange:
    storage: PlainStorage
    run_name: str

    def format_file_name(self, name: str) -> str:
        return f"{self.run_name}.{name}"

    def publish_value(self, name: str, value: object) -> None:
        self.storage.write_file(self.format_file_name(f"{name}.json"), json.dumps(value).encode())

    def wait_for_value(self, name: str) -> Any:
        command = self.storage.format_read_command(self.format_file_name(f"{name}.json"))
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            try:
                return json.loads(run_script(f"{command} 2>/dev/null"))
            except (subprocess.CalledProcessError, json.JSONDecodeError):  # Absent or partial.
                time.sleep(POLL_INTERVAL_SECONDS)
        raise BenchmarkError(f"the value {name} has not appeared within {TIMEOUT_SECONDS} s")

    def collect_values(self, step: str, hosts: Sequence[str]) -> dict[str, Any]:
        with ThreadPoolExecutor(8) as executor:
            values = executor.map(self.wait_for_value, [f"{step}.{host}" for host in hosts])
            return dict(zip(hosts, values))

    def run_step(self, step: str, hosts: Sequence[str], argument: object = None) -> dict[str, Any]:
        """Releases all hosts from wait_for_step at one time, and returns each host's result."""
        self.publish_value(step, [time.time() + START_DELAY_SECONDS, argument])
        return self.collect_values(step, hosts)

    def wait_for_step(self, step: str) -> Any:
        """Returns the argument of run_step. The machines' clocks must be synchronized."""
        start_time, argument = self.wait_for_value(step)
        time.sleep(max(0, start_time - time.time()))
        return argument
