#!/bin/bash
# Promise: map-programs.md#pipeline-recipes: bowtie2's --un* and --no-unal work behind a script; ordinary use.
# The script resolves ./b_1.fq with realpath. Shim::Shim asks for a policy only if the command line contains the input as it was spelled, so
# bowtie2's wrapper keeps its options and its pipe. A link to the input does the same. STAR with --outTmpDir then restarts too late, and exits
# with status 102. CONTROL=1 passes the path unchanged.
# Symptom: status of map: expected 0, actual 1
. "$(dirname "$0")/../setup.sh" --hosts 3
unset FLOCKFORK_ASSUME_INDEPENDENT
generate_lanes
bowtie2-build ref.fa ref &>/dev/null || fail_setup "bowtie2-build failed"
cat >align.sh <<'SCRIPT'
reads=$(realpath "$1")
[ "${CONTROL:-0}" != 1 ] || reads=$1
bowtie2 -x ref -U "$reads" --no-unal
SCRIPT
bash align.sh ./b_1.fq &>/dev/null || fail_setup "the plain run has failed"
timeout 240 flockfork map --clones 2 --input ./b_1.fq --output out.sam -- bash align.sh {} 2>map.log
check_equal "status of map" 0 $?
grep '^flockfork' map.log
exit "$exit_status"
