#!/bin/bash
# Defect: after the fork, one thread deletes a hard link of a served file, and at once replaces that file by an empty one.
#   The clone finds it empty, and commits.
# Expected: the file of the fork instant, or a failed attempt.
# Symptom: expected \['a'\], actual \[\]
# Race: the kernel must merge the events of both calls before the daemon reads them.
. "$(dirname "$0")/../setup.sh" --hosts 2 --host-directory local
. "$helper_directory/changes.sh"
calls="import os; os.unlink('backup'); os.rename('new', 'input')"
actual=$(evaluate_after_change "echo a >input; ln input backup" ": >new; /usr/bin/python3 -c \"$calls\"" \
  "subprocess.getoutput('test -s input && cat input').split()") || exit 2
[[ $actual != *"has changed on the parent's host"* ]] || exit 0
check_equal "content" "['a']" "$actual"
exit "$exit_status"
