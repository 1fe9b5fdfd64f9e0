#!/bin/bash
# Defect: a job that reads a pipe ends its idle fork for a queued writer, and cannot fork again once its attached parent has ended.
# Expected: it succeeds, as a running job does without its parent. In the control, the parent stays.
# Symptom: status of the reader: expected 0, actual 1
. "$(dirname "$0")/../setup.sh" --hosts 2 --set max_clone_count=1
python3 -c 'for index in range(2000): print(f">read{index}\n" + "ACGT" * 250)' >reads.fa
flockfork serve copy -- cat '{}' >serve.log &
parent_pid=$!
trap 'kill "$parent_pid" 2>/dev/null; flockfork local down >/dev/null; rm -rf "$work_directory"' EXIT
wait_until 120 grep -q ready serve.log || fail_setup "the parent is not ready"
# shellcheck disable=SC2317
has_running_job() { flockfork jobs --json --state running | grep -q job_id; }
{
  cat reads.fa
  wait_until 120 has_running_job || exit 2
  [ -n "$CONTROL" ] || kill "$parent_pid"
  timeout 240 flockfork map --clones 1 --input reads.fa --output - -- cat '{}'
} | timeout 240 flockfork map --clones 1 --parent copy --input - --output copy.fa
check_equal "status of the reader" 0 $?
exit "$exit_status"
