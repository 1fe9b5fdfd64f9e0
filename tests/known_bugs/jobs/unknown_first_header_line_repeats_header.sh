#!/bin/bash
# Defect: if the first line of a SAM header has an unknown tag, every task's header appears among the records.
# Expected: the job fails, or has each @SQ line once. In the control, that line follows the @SQ line.
# Symptom: the job has failed or has one @SQ line: expected yes, actual no
. "$(dirname "$0")/../setup.sh" --hosts 3
generate_lanes
wgsim -S 3 -N 12000 -1 100 -2 100 ref.fa reads.fq /dev/null &>/dev/null && bwa index ref.fa 2>/dev/null || exit 2
printf '@comment\n@SQ\tSN:ref\tLN:200000\n' | if [ "${CONTROL:-0}" = 1 ]; then tac; else cat; fi >header.txt
timeout 100 flockfork map --clones 2 --input reads.fq --output out.sam -- bwa mem -v 1 -K 100000 -H header.txt ref.fa '{}'
status=$?
echo "status $status, @SQ lines: $(grep -c '^@SQ' out.sam)"
check_equal "the job has failed or has one @SQ line" yes "$([ "$status" = 1 ] || [ "$(grep -c '^@SQ' out.sam)" = 1 ] && echo yes || echo no)"
exit "$exit_status"
