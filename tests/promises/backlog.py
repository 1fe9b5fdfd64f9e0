"""Runs jobs of every interface and of several users, which compete for the hosts of a full pool."""

import json
import random
from dataclasses import replace
from pathlib import Path

from promises.client import Client
from promises.map_scenarios import RESIDENT_COMMAND, draw_map_scenario, draw_sort_scenario
from promises.requests import Request
from promises.scenarios import ScenarioGenerator, ScenarioLimits, draw_log_uniform
from promises.task_scenarios import TaskScenarioGenerator
from promises.workload import python_map


class BacklogJob:
    """One job, named `job`, whose parent runs on `host`."""

    def __init__(
        self, client: Client, job: str, host: str | None, request: Request, limits: ScenarioLimits
    ) -> None:
        self._client = client
        self._job = job
        self._host = host
        self._request = request
        self._limits = limits
        self._random = random.Random(job)
        self._clone_seconds = draw_log_uniform(self._random, 1, limits.max_clone_seconds)

    def run_fixed_fork(self) -> None:
        scenario = ScenarioGenerator(self._job, self._limits).draw_scenario()
        plan = scenario["forks"][0] | self._request.format_attributes()
        plan["min_clone_count"] = min(plan["min_clone_count"], plan["clone_count"])
        plan["timeout_ms"] = self._random.choice([0, 20_000])
        plan["nested_forks"] = []  # They would have the job's name, but not its request.
        request = replace(self._request, queue_timeout_seconds=0)
        self._client.record_request(self._job, "fixed", request)
        self._client.run_job(self._job, scenario | {"forks": [plan]}, self._host, request.uid)

    def run_elastic_fork(self) -> None:
        (plan,) = TaskScenarioGenerator(self._job, self._limits).draw_scenario()["forks"]
        plan |= self._request.format_attributes()
        plan["is_elastic"] = True
        plan["min_clone_count"] = self._random.choice([1, 1, 0, (plan["clone_count"] + 1) // 2])
        plan["queue_timeout_ms"] = 1000 * self._request.queue_timeout_seconds
        tasks = plan["tasks"]
        # A run lasts half of run_us on average.
        thread_us = 2e6 * self._clone_seconds * tasks["thread_count"]
        if tasks["max_pending_count"] >= tasks["thread_count"] * plan["clone_count"]:
            tasks["run_us"] = round(thread_us / max(tasks["task_count"], 50))
        # The parent has overwritten every page before the first clone reads it.
        image = ScenarioGenerator(self._job, self._limits).draw_scenario()["image"]
        full_scan = {"pattern": "shuffled", "read_count": image["page_count"]}
        plan["attempts"] = self._random.choices([[{}], [{"first_scan": full_scan}]], k=3)
        scenario = {"image": image, "forks": [plan]}
        self._client.record_request(self._job, "elastic", self._request)
        self._client.run_job(self._job, scenario, self._host, self._request.uid)

    def run_map(self) -> None:
        scenario = draw_map_scenario(self._random, self._limits.max_clone_count)
        if len(scenario.inputs) == 1:
            command = [*RESIDENT_COMMAND, self._limits.format_task_seconds()]
            scenario = replace(scenario, command=command)
        self._client.record_request(self._job, "map", self._request)
        self._client.run_map_job(self._job, scenario.apply_request(self._request), self._host)

    def run_sort(self) -> None:
        scenario = draw_sort_scenario(self._random, self._limits.max_clone_count)
        scenario.command.append(self._limits.format_task_seconds())
        self._client.record_request(self._job, "sort", self._request)
        self._client.run_map_job(self._job, scenario.apply_request(self._request), self._host)

    def run_python_map(self) -> None:
        item_count = round(draw_log_uniform(self._random, 20, 2000))
        queue_timeout = self._request.queue_timeout_seconds or None
        process_count = 1 + item_count % 3  # The job's duration must not depend on the machine.
        keywords = {"queue_timeout": queue_timeout, "processes_per_clone": process_count}
        plan = {
            "item_count": item_count,
            "item_seconds": self._clone_seconds * process_count / item_count,
            "is_lazy": self._random.random() < 0.5,
            "keywords": self._request.format_attributes() | keywords,
        }
        table = python_map.generate_table(self._job)
        values = [python_map.compute_value(table, item) for item in range(item_count)]
        script = Path(python_map.__file__).read_text()  # Other users cannot read the file.
        # The comment puts the job's name into the part of the command that `inspect` shows.
        script = f"# {self._job} \n{script}"
        command = ["/usr/bin/python3", "-c", script, self._job, json.dumps(plan)]
        interface = "python imap" if plan["is_lazy"] else "python map"
        self._client.record_request(self._job, interface, self._request)
        self._client.run_program_job(
            self._job, command, b"".join(values), self._host, self._request.uid
        )


JOB_RUNNERS = {
    "fixed": BacklogJob.run_fixed_fork,
    "elastic": BacklogJob.run_elastic_fork,
    "map": BacklogJob.run_map,
    "sort": BacklogJob.run_sort,
    "python": BacklogJob.run_python_map,
}
