"""Controls the members of the guest scripted_member."""

from typing import Any

from local_pool import LocalPool, wait_until

RUNNING, SUCCEEDED, FAILED = range(3)
LONG_TIMEOUT_MS = 60_000


class ScriptedFork:
    """A parent that has called ff_fork. `status` is the clone count or a negative errno value."""

    def __init__(
        self,
        pool: LocalPool,
        clone_count: int,
        min_clone_count: int = 0,
        max_attempts: int = 0,
        timeout_ms: int = LONG_TIMEOUT_MS,
        image_mib: int = 1,
        host: str = "host0",
    ) -> None:
        self.pool = pool
        self.parent = pool.start_guest(
            "scripted_member", clone_count, min_clone_count, max_attempts, timeout_ms, image_mib,
            host=host,
        )
        self.status, self.text = self._read_answer()
        self.fork_id = self.text

    def _read_answer(self) -> tuple[int, str]:
        assert self.parent.stdout is not None
        return _parse_answer(self.parent.stdout.readline().rstrip("\n"))

    def call_parent(self, command: str) -> tuple[int, str]:
        print(command, file=self.parent.stdin, flush=True)
        return self._read_answer()

    def post_command(self, clone_id: int, command: str) -> None:
        assert self.call_parent(f"send {clone_id} {command}") == (0, "")

    def receive_answer(self) -> tuple[int, str]:
        size, text = self.call_parent(f"receive {LONG_TIMEOUT_MS}")
        assert size >= 0, text
        return _parse_answer(text)

    def call_clone(self, clone_id: int, command: str) -> tuple[int, str]:
        self.post_command(clone_id, command)
        return self.receive_answer()

    def join_clones(self) -> int:
        return self.call_parent(f"join {LONG_TIMEOUT_MS}")[0]

    def inspect_fork(self) -> Any:
        return self.pool.read_json("inspect", self.fork_id)

    def get_member(self, clone_id: int) -> Any:
        members = self.inspect_fork()["members"]
        return next(member for member in members if member["clone_id"] == clone_id)

    def wait_for_attempt(self, clone_id: int, attempt: int) -> None:
        wait_until(lambda: self.call_parent(f"member {clone_id}")[1].split()[0] == str(attempt))


def _parse_answer(line: str) -> tuple[int, str]:
    value, _, text = line.partition(" ")
    return int(value), text
