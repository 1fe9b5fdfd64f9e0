#!/bin/bash
# Defect: FASTA in several gzip members that is truncated where a member and a line end together gives status 0.
# Expected: the job fails. The control is truncated inside the second member.
. "$(dirname "$0")/../setup.sh" --hosts 2
printf '>read\nACGT\n' | gzip >reads.fa.gz
[ -z "$CONTROL" ] || printf 'ACGT\n' | gzip | head -c 12 >>reads.fa.gz
timeout 240 flockfork map --clones 1 --input reads.fa.gz --output out.fa -- cat {}
map_status=$?
[ $map_status -le 1 ] || exit 2
check_equal "status of map" 1 $map_status
exit "$exit_status"
