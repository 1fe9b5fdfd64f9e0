#!/bin/bash
# Defect: after the fork, one thread links to an old file, and at once renames a new, empty one. That counts as a replacement,
#   so a stat of the new file fails the attempt. So do two renames of the new file before the deletion of an old one.
# Expected: the clone finds the unchanged input.
# Symptom: actual .*has changed on the parent's host
# Race: the daemon must read the events of both calls together.
. "$(dirname "$0")/../setup.sh" --hosts 2 --host-directory local
. "$helper_directory/changes.sh"
calls="import os; os.link('old.log', 'copy.log'); os.rename('t.part', 't.done')"
actual=$(evaluate_after_change "echo a | tee old.log >a.fq" "touch t.part; /usr/bin/python3 -c \"$calls\"" \
  "[path.name for path in Path().iterdir() if path.is_file() and path.suffix == '.fq']") || exit 2
check_equal "names" "['a.fq']" "$actual"
exit "$exit_status"
