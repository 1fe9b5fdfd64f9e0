#!/bin/bash
# Defect: after the fork, a new file without the permission to execute replaces tool.sh, which starts with #!.
# The clone gets EACCES, and commits.
# Expected: the program of the fork instant, or a failed attempt, as after chmod -x (docs/files.md).
# Symptom: expected old, actual .*Permission denied
. "$(dirname "$0")/../setup.sh" --hosts 2 --host-directory local
. "$helper_directory/changes.sh"
actual=$(evaluate_after_change "printf '#!/bin/sh\necho old\n' | tee template >tool.sh; chmod 755 tool.sh" \
  "install -m 644 template tool.sh" "subprocess.getoutput('./tool.sh')") || exit 2
[[ $actual != *"has changed on the parent's host"* ]] || exit 0
check_equal "output" old "$actual"
exit "$exit_status"
