#!/bin/bash
# Defect: a wrapper script truncates the input after the program, and then fails. The job discards its output, so neither remains.
# Expected: one of them remains, as in a plain run with a redirection. In the control, the script succeeds.
# Symptom: the input or the output exists: expected yes, actual no
. "$(dirname "$0")/../setup.sh" --hosts 2
printf '>read\nACGT\n' >reads.fa
# shellcheck disable=SC2016
timeout 240 flockfork map --clones 1 --input reads.fa --output out.txt -- sh -ec 'cat "$1"; : >"$1"; [ -n "$CONTROL" ]' sh '{}'
[ $? -le 1 ] || exit 2
check_equal "the input or the output exists" yes "$([ -s reads.fa ] || [ -s out.txt ] && echo yes || echo no)"
exit "$exit_status"
