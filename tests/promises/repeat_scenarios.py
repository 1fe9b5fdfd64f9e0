"""Draws parents that fork many times and change pages in between."""

from promises.scenarios import PAGES_PER_MIB, Plan, ScenarioGenerator, draw_log_uniform

# A clone gets copies of its smallest mappings, up to 16 MiB of data, and maps only the others from
# its host's image. An eighth of the workload's pages are zero.
MIN_IMAGE_MIB = 22

_COMMON_ROUTES = ("store", "read", "direct-read", "proc-mem", "process-vm", "pageout", "collapse")
# The values of ChangePlan.route, by the kind of the image's mapping.
ROUTES = {
    "private": (*_COMMON_ROUTES, "dontneed", "free", "mmap", "exchange"),
    "shared": _COMMON_ROUTES,
    "file": (*_COMMON_ROUTES, "file-write"),
}
# A clone's inherited file is read-only, and /proc/self/mem fails where a page needs its pager.
PARENT_ROUTES = ("file-write", "proc-mem")
MOVE_ROUTE = "move"  # Of the whole mapping, so no page keeps its address.


def describe_image(kind: str, page_count: int, **fields: object) -> Plan:
    flags = {"is_shared": kind == "shared", "is_file": kind == "file"}
    return {"page_count": page_count, **flags, **fields}


class RepeatScenarioGenerator(ScenarioGenerator):
    def draw_scenario(self) -> Plan:
        kind = self._random.choices(list(ROUTES), [8, 1, 2])[0]
        max_page_count = max(MIN_IMAGE_MIB, self._limits.max_image_mib) * PAGES_PER_MIB
        self._page_count = self._random.randint(MIN_IMAGE_MIB * PAGES_PER_MIB, max_page_count)
        image = describe_image(
            kind,
            self._page_count,
            family=self._random.randrange(2),
            variant=self._random.choice([0, 0, 1]),
            variant_page_step=self._random.choice([1, 7, 1000]),
            has_huge_pages=self._draw_flag(0.5),
        )
        fork_count = self._random.choice([1, 3, 6, 12])
        return {"image": image, "forks": [self._draw_repeat(kind) for _ in range(fork_count)]}

    def _draw_changes(self, kind: str, is_in_clone: bool) -> list[Plan]:
        routes = [route for route in ROUTES[kind] if not (is_in_clone and route in PARENT_ROUTES)]
        changes = []
        for route in self._random.choices(routes, k=self._random.choice([0, 1, 2, 5])):
            page_count = round(draw_log_uniform(self._random, 1, self._page_count / 4))
            if self._draw_flag(0.3 if is_in_clone else 0.03):
                route, page_count = self._random.choice([route, MOVE_ROUTE]), self._page_count
            changes.append({"route": route, "page_count": page_count})
        return changes

    def _draw_repeat(self, kind: str, is_nested: bool = False) -> Plan:
        nested_count = 2 if not is_nested and self._draw_flag(0.1) else 0
        max_clone_count = 2 if is_nested else self._limits.max_clone_count
        # Without a join, the next fork finds the image in use. A write to the mapped file would
        # then fail the clones.
        is_joined = kind == "file" or self._draw_flag(0.7)
        return {
            "changes": self._draw_changes(kind, is_nested),
            "delay_ms": self._random.choice([0, 200]),  # Lets the previous image become idle.
            "parent_write_page_step": self._random.choice([0, 0, 0, 1500, self._page_count]),
            "clone_count": self._random.randint(1, max_clone_count),
            "min_clone_count": 1,
            "has_standby": self._draw_flag(0.5),
            "marks_scratch": self._draw_flag(0.15),
            "parent_ending": "join" if is_joined else "close",
            "attempts": [[self._draw_reader(kind)] for _ in range(3)],
            "nested_forks": [self._draw_repeat(kind, is_nested=True) for _ in range(nested_count)],
        }

    def _draw_reader(self, kind: str) -> Plan:
        is_sparse = self._draw_flag(0.25)
        return {
            "edits_image": self._draw_flag(0.1),
            "scans_in_child": self._draw_flag(0.1),
            "scans_in_orphan": kind != "shared" and self._draw_flag(0.15),
            "first_scan": self._draw_sparse_scan() if is_sparse else self._draw_full_scan(),
            "changes": self._draw_changes(kind, is_in_clone=True),
            "sleep_ms": self._random.choice([0, 0, 30, 300]),
            "second_scan": self._draw_full_scan() if self._draw_flag(0.7) else {},
        }
