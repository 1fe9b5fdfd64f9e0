#!/bin/bash
# Defect: no process of a wrapper script reaches a fork point, so the script runs to its end, and truncates the input.
#   The job is refused and discards the script's standard output, so neither remains.
# Expected: one of them remains. In the control, --fork-in names the program.
# Symptom: a file has the read: expected yes, actual no
. "$(dirname "$0")/../setup.sh" --hosts 2
mkdir job && cd job && printf '>read\nACGT\n' >reads.fa || exit 2
name=absent
[ "${CONTROL:-0}" != 1 ] || name='cat'
# shellcheck disable=SC2016
timeout 240 flockfork map --clones 1 --fork-in "$name" --input reads.fa --output out.txt -- sh -ec 'cat "$1"; : >"$1"' sh '{}'
[ $? -le 1 ] || exit 2
check_equal "a file has the read" yes "$(grep -qr ACGT . && echo yes || echo no)"
exit "$exit_status"
