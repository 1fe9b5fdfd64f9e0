#!/bin/bash
# Defect: FASTA in several gzip members that is truncated where a member and a line end together gives status 0.
# Expected: the job fails. The control is truncated inside the second member.
. "$(dirname "$0")/../setup.sh" --hosts 2
printf '>read\nACGT\n' | gzip | tee reads.fa.gz >other_complete_input.fa.gz
printf 'ACGT\n' | gzip >>reads.fa.gz
truncate --reference other_complete_input.fa.gz --size "+${CONTROL:+1}0" reads.fa.gz
[ -n "$CONTROL" ] || cmp reads.fa.gz other_complete_input.fa.gz || exit 2
timeout 240 flockfork map --clones 1 --input reads.fa.gz --output out.fa -- cat {}
map_status=$?
[ $map_status -le 1 ] || exit 2
check_equal "status of map" 1 $map_status
exit "$exit_status"
