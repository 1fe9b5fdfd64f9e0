"""Draws parents that spread tasks over their clones."""

from promises.scenarios import MAX_MESSAGE_SIZE, Plan, ScenarioGenerator, draw_log_uniform

MAX_TOTAL_PAYLOAD_SIZE = 256 << 20


class TaskScenarioGenerator(ScenarioGenerator):
    def draw_scenario(self) -> Plan:
        ending = self._random.choices(["join", "close", "kill", "crash"], [12, 1, 1, 1])[0]
        tasks = self._draw_tasks()
        if ending == "join" and self._draw_flag(0.4):
            # The workload has one thread, which must receive while it submits.
            tasks |= {"window_size": self._draw_size(4 << 20), "max_pending_count": 20}
        plan = {
            "clone_count": self._random.randint(1, self._limits.max_clone_count),
            "min_clone_count": 1,
            "max_attempts": self._random.choice([0, 0, 0, 1, 2, 5]),
            "tasks": tasks | {"is_abandoned": ending != "join"},
            "parent_ending": ending,
        }
        return {"forks": [plan]}

    def _draw_tasks(self) -> Plan:
        task_count = round(draw_log_uniform(self._random, 1, 1000))
        max_size = min(MAX_MESSAGE_SIZE, MAX_TOTAL_PAYLOAD_SIZE // task_count)
        is_short = task_count < 100
        crashing_count = self._random.choice([0, 0, 0, 1, 2])
        return {
            "task_count": task_count,
            "max_pending_count": self._random.choice([3, 20, task_count, task_count]),
            "max_input_size": self._random.choice([self._draw_size(max_size), max_size]),
            "max_output_size": self._random.choice([self._draw_size(max_size), max_size]),
            "thread_count": self._random.choice([1, 1, 2, 4]),
            "crashing_ids": self._random.choices(range(task_count), k=crashing_count),
            "run_us": self._random.choice([0, 1000, 2_000_000 // max(task_count, 10)]),
            # About the age at which a task is repeated, so that either run can finish first.
            "slow_run_us": self._random.choice([150_000, 150_000, 1_000_000]),
            "slow_percent": self._random.choice([0, 10, 30] if is_short else [0, 1, 3]),
            "crash_percent": self._random.choice([0, 0, 5]) if is_short else 0,
            "failure_percent": self._random.choice([0, 0, 10]),
        }
