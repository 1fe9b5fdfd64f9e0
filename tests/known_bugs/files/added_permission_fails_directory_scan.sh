#!/bin/bash
# Defect: after the fork, another process adds a permission to a file without an extension. That can have been the loss of the
#   permission to execute, so a stat of it fails the attempt. So does a touch of another user's private file or directory.
# Expected: the clone finds the unchanged input.
# Symptom: actual .*has changed on the parent's host
. "$(dirname "$0")/../setup.sh" --hosts 2 --host-directory local
. "$helper_directory/changes.sh"
actual=$(evaluate_after_change "echo a | tee README >a.fq" "chmod g+w README" \
  "[path.name for path in Path().iterdir() if path.is_file() and path.suffix == '.fq']") || exit 2
check_equal "names" "['a.fq']" "$actual"
exit "$exit_status"
