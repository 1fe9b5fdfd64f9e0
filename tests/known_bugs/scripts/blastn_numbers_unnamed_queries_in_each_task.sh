#!/bin/bash
# Defect: blastn calls a query without a name Query_N, and each task counts N from 1, so map exits 0 with other names.
# Expected: the names of a plain run, or a refusal. The control names every query.
. "$(dirname "$0")/../setup.sh" --hosts 2
unset FLOCKFORK_ASSUME_INDEPENDENT
generate_lanes
seqtk seq -A a_1.fq >queries.fa || exit 2
[ "$CONTROL" = 1 ] || sed -i '199~200s/.*/>/' queries.fa
blastn -subject ref.fa -query queries.fa -outfmt 6 >expected.tsv || exit 2
timeout 120 flockfork map --clones 1 --input queries.fa --output actual.tsv -- blastn -subject ref.fa -query {} -outfmt 6
map_status=$?
[ $map_status = 1 ] && [ "$CONTROL" != 1 ] && exit 0
[ $map_status = 0 ] || exit 2
check_equal "differing rows" 0 "$(diff expected.tsv actual.tsv | grep -c '^>')"
exit "$exit_status"
