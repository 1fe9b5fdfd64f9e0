#!/bin/bash
# Defect: after the fork, another user's process replaces its private state file, which the parent could never
# read. A clone that only calls stat on the directory's entries fails. So it does after sed -i of a file with #!
# that has no extension, and was never executable.
# Expected: the scan succeeds, as after the replacement of a readable file.
# Symptom: expected 2, actual .* has changed on the parent's host
. "$(dirname "$0")/../setup.sh" --hosts 2 --host-directory local
. "$helper_directory/changes.sh"
actual=$(evaluate_after_change "echo a >input.txt; umask 77; echo a >state.json" "sed -i s/a/b/ state.json" \
  "len([os.stat(name) for name in os.listdir()])") || exit 2
check_equal "entry count" 2 "$actual"
exit "$exit_status"
