#!/bin/bash
# Defect: after the fork, a file is truncated, and only its modification time is set back. The kernel reports
# that as FAN_MODIFY, not FAN_ATTRIB. The clone finds the file empty, and commits.
# Expected: the bytes of the fork instant, or a failed attempt.
# Symptom: expected \['a'\], actual \[\]
. "$(dirname "$0")/../setup.sh" --hosts 2 --host-directory local
. "$helper_directory/changes.sh"
actual=$(evaluate_after_change "echo a >input.txt; touch template.txt" ": >input.txt; touch -m -r template.txt input.txt" \
  "subprocess.getoutput('test -s input.txt && cat input.txt').split()") || exit 2
[[ $actual != *"has changed on the parent's host"* ]] || exit 0
check_equal "content" "['a']" "$actual"
exit "$exit_status"
