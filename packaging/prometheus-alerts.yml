# Alert rules for one pool. List this file under rule_files, and scrape each daemon's metrics_port
# in a job named flockfork.
groups:
  - name: flockfork
    rules:
      - alert: FlockforkHostDown
        expr: up{job="flockfork"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "flockforkd at {{ $labels.instance }} does not answer; see `flockfork hosts`"
      - alert: FlockforkManyHostsDown
        expr: avg(up{job="flockfork"}) <= 0.75
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "At least a quarter of the daemons do not answer; see `flockfork hosts`"
      - alert: FlockforkJobsFail
        expr: sum(increase(flockfork_finished_jobs_total{state=~"failed|unknown"}[30m])) >= 3
        labels: {severity: warning}
        annotations:
          summary: "Several jobs have failed within 30 minutes; see `flockfork jobs`"
      - alert: FlockforkQueueStalled
        expr: sum(flockfork_queued_jobs) > 0 and sum(flockfork_running_clones) == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Jobs are queued, and no clone runs; see `flockfork inspect JOB_ID`"
      - alert: FlockforkLongJobWait
        expr: max(flockfork_longest_job_wait_seconds) > 4 * 3600
        labels: {severity: warning}
        annotations:
          summary: "A job has been queued for more than 4 hours; see `flockfork jobs`"
      - alert: FlockforkLeasesExpire
        expr: increase(flockfork_lease_expiries_total[15m]) >= 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps losing its lease; check its link to etcd"
      - alert: FlockforkCorruptReplicas
        expr: increase(flockfork_corrupt_replicas_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A replica on {{ $labels.instance }} has failed its checksum; check its disk"
