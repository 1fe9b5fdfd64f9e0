#!/bin/bash
# Defect: the input is below another user's directory of mode 711. After the fork only that directory's change time moves, as by
#   `cp -a` into it or a repeated chmod. The lookup of the unchanged input fails the attempt.
# Expected: the clone reads the input.
# Symptom: actual .*has changed on the parent's host
. "$(dirname "$0")/../setup.sh" --hosts 2 --host-directory local
. "$helper_directory/changes.sh"
actual=$(evaluate_after_change "mkdir -p projects/own; echo a >projects/own/input; chmod 711 projects" "chmod 711 projects" \
  "open('projects/own/input').read().strip()") || exit 2
check_equal "content" a "$actual"
exit "$exit_status"
