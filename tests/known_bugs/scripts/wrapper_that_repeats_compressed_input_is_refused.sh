#!/bin/bash
# Defect: a wrapper passes its .gz input to the program twice. The job is refused for a derived path, although none is derived.
# Expected: the same output as for the uncompressed input.
# Symptom: gets the input more often than the command names it
. "$(dirname "$0")/../setup.sh" --hosts 3
generate_lanes
gzip -k a_1.fq || exit 2
input_path=a_1.fq.gz
[ "$CONTROL" = 1 ] && input_path=a_1.fq
printf '#!/bin/sh\npaste "$1" "$1"\n' >wrapper.sh && chmod +x wrapper.sh
timeout 240 flockfork map --clones 2 --input $input_path --output forked.txt -- ./wrapper.sh {}
check_equal "exit status of map" 0 $?
exit "$exit_status"
