#!/bin/bash
# Defect: after the fork, one process renames a new, empty file twice, and then deletes another file. A stat of the first fails the attempt.
# Expected: the clone finds the unchanged input.
# Symptom: actual .*has changed on the parent's host
# Race: the kernel must merge the events of both renames before the daemon reads them.
. "$(dirname "$0")/../setup.sh" --hosts 2 --host-directory local
. "$helper_directory/changes.sh"
renames="import os; os.rename('t.part', 't.ready'); os.rename('t.ready', 't.done'); os.unlink('t.log')"
actual=$(evaluate_after_change "echo a >a.fq" "touch t.part t.log; /usr/bin/python3 -c \"$renames\"" \
  "[path.name for path in Path().iterdir() if path.is_file() and path.suffix == '.fq']") || exit 2
check_equal "names" "['a.fq']" "$actual"
exit "$exit_status"
