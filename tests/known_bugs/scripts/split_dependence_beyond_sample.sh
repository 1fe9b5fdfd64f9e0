#!/bin/bash
# Defect: map exits 0 with other lines than a plain run if only records beyond its sample show the dependence.
# Expected: the lines of a plain run, or a refusal. The control's limit exceeds the input.
. "$(dirname "$0")/../setup.sh" --hosts 3
seq -f $'>read%g\nACGT' 40000 >reads.fa
export LINE_LIMIT=${CONTROL:+1}40000
script='NR <= ENVIRON["LINE_LIMIT"]'
timeout 240 flockfork map --clones 2 --input reads.fa --output out.txt -- awk "$script" {} || exit 0
check_equal "line count" "$(awk "$script" reads.fa | wc -l)" "$(wc -l <out.txt)"
exit "$exit_status"
