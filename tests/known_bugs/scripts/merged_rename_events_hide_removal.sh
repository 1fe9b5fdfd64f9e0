#!/bin/bash
# Defect: after the fork, one process exchanges a served file for an empty one. The clone finds it empty, and commits.
#   Likewise for a file that it renames away and back, or replaces after a hard link, and that is then deleted or empty.
# Expected: the file of the fork instant, or a failed attempt.
# Symptom: expected \['a'\], actual \[\]
. "$(dirname "$0")/../setup.sh" --hosts 2 --host-directory local
. "$helper_directory/changes.sh"
exchange="import ctypes; assert not ctypes.CDLL(None).renameat2(-100, b'new', -100, b'input', 2)"
actual=$(evaluate_after_change "echo a >input" ": >new; /usr/bin/python3 -c \"$exchange\"" \
  "subprocess.getoutput('test -s input && cat input').split()") || exit 2
[[ $actual != *"has changed on the parent's host"* ]] || exit 0
check_equal "content" "['a']" "$actual"
exit "$exit_status"
