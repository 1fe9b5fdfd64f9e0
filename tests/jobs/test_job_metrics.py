"""The metrics of jobs, and the alert rules that use them."""

import collections
import json
import re
import subprocess
from pathlib import Path

import pytest
from jobs.job_site import HOST_SETTINGS, open_job_site
from local_pool import wait_until

RULES_PATH = Path(__file__).parents[2] / "packaging" / "prometheus-alerts.yml"
HOSTS = [f"host{index}" for index in range(4)]
# One value for each minute of one hour, in promtool's notation.
HEALTHY_SERIES = {
    **{f'up{{job="flockfork",instance="host{index}"}}': "1x60" for index in range(8)},
    'flockfork_finished_jobs_total{state="succeeded"}': "0+5x60",
    'flockfork_finished_jobs_total{state="failed"}': "0x50 1x9",
    "flockfork_queued_jobs": "100x60",
    "flockfork_running_clones": "8x60",
    "flockfork_longest_job_wait_seconds": "0+60x60",
    "flockfork_lease_expiries_total": "0x50 1x9",
    "flockfork_corrupt_replicas_total": "0x60",
}
FIRST_HOST, SECOND_HOST = list(HEALTHY_SERIES)[:2]


def run_promtool(*arguments, input_text=None):
    command = ["promtool", *arguments]
    result = subprocess.run(command, input=input_text, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def sum_metrics(pool):
    totals = collections.Counter()
    for host in HOSTS:
        text = pool.run_command("metrics", f"--host={host}").stdout
        for name, value in re.findall(r"(?m)^flockfork_(\S+) (\S+)$", text):
            totals[name] += float(value)
    return totals


def test_metrics_follow_the_queue_and_the_outcomes_of_jobs(create_pool):
    with open_job_site(create_pool(len(HOSTS), settings=HOST_SETTINGS)) as site:
        pool, options = site.pool, ("--cores=1", "--clone-hosts=host2")
        sample, gate_path = site.create_gated_sample()
        job_id = site.submit_job(sample, *options)
        site.wait_until_running(sample)
        waiting_process = site.start_map("host0", site.create_sample(), *options)
        gauge_names = ("running_jobs", "queued_jobs", "queued_forks")
        wait_until(lambda: [sum_metrics(pool)[name] for name in gauge_names] == [1, 1, 1])
        wait_until(lambda: sum_metrics(pool)["longest_job_wait_seconds"] > 0.3)
        gate_path.unlink()
        site.assert_job_succeeds(job_id, sample)
        assert waiting_process.wait(timeout=120) == 0
        program = ("--", site.aligner_path, "{}")
        site.run_map(site.create_sample(indexes=[19_999]), *program, uid=61001)
        assert site.run_map(site.create_sample(command="fail"), check=False).returncode != 0

        expected = {
            'finished_jobs_total{state="succeeded"}': 3,
            'finished_jobs_total{state="failed"}': 1,
            **dict.fromkeys((*gauge_names, "longest_job_wait_seconds", "running_clones"), 0),
        }
        wait_until(lambda: expected.items() <= sum_metrics(pool).items())
        totals = sum_metrics(pool)
        assert totals['clone_cpu_seconds_total{uid="61001"}'] > 0
        assert totals["job_wait_seconds_count"] >= 3 and totals["job_wait_seconds_sum"] > 0.3
        assert totals["fork_wait_seconds_count"] >= 4
        rule_names = set(re.findall(r"flockfork_(\w+)", RULES_PATH.read_text()))
        assert rule_names <= {name.split("{")[0] for name in totals}
        run_promtool("check", "metrics", input_text=pool.run_command("metrics").stdout)


@pytest.mark.parametrize(
    ("changed_series", "expected_alerts"),
    [
        ({}, []),
        ({FIRST_HOST: "1x57 0x2"}, []),
        ({FIRST_HOST: "1x50 0x9"}, ["HostDown"]),
        ({FIRST_HOST: "1x56 0x3", SECOND_HOST: "1x56 0x3"}, ["ManyHostsDown"]),
        ({'flockfork_finished_jobs_total{state="failed"}': "0x50 3x9"}, ["JobsFail"]),
        ({"flockfork_running_clones": "8x40 0x19"}, ["QueueStalled"]),
        ({"flockfork_running_clones": "0x60", "flockfork_queued_jobs": "0x60"}, []),
        ({"flockfork_longest_job_wait_seconds": "14000+60x60"}, ["LongJobWait"]),
        ({"flockfork_lease_expiries_total": "0x50 1+1x9"}, ["LeasesExpire"]),
        ({"flockfork_corrupt_replicas_total": "0x50 1x9"}, ["CorruptReplicas"]),
    ],
)
def test_alert_rules(tmp_path, changed_series, expected_alerts):
    series = HEALTHY_SERIES | changed_series
    samples = [
        {"labels": f'{{alertname="Flockfork{name}"}}', "value": 1} for name in expected_alerts
    ]
    expression = 'count by (alertname) (ALERTS{alertstate="firing"})'
    case = {
        "interval": "1m",
        "input_series": [{"series": name, "values": values} for name, values in series.items()],
        "promql_expr_test": [{"expr": expression, "eval_time": "60m", "exp_samples": samples}],
    }
    test_path = tmp_path / "rules_test.yml"
    test_path.write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": [case]}))
    run_promtool("test", "rules", test_path)
