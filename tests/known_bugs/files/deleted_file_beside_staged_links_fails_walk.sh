#!/bin/bash
# Defect: the inputs are links to files, as Nextflow stages them. After the fork, another process
#   deletes a regular file with their extension. os.walk, which reads only names, fails the attempt.
# Expected: the names of the fork instant.
# Symptom: actual .*has changed on the parent's host
. "$(dirname "$0")/../setup.sh" --hosts 2 --host-directory local
. "$helper_directory/changes.sh"
actual=$(evaluate_after_change "echo a | tee ../reads >trimmed.fq; ln -s ../reads a.fq" "rm trimmed.fq" \
  "sorted(name for _, _, names in os.walk('.') for name in names)") || exit 2
check_equal "names" "['a.fq', 'trimmed.fq']" "$actual"
exit "$exit_status"
