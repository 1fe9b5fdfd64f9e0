#!/bin/bash
# Promise: map-output.md#merged-files: a wrapper script finds the merged files when it continues.
# With --file-prefix they go to other paths, but the job is accepted, and the script continues. At its own path it finds an earlier
# sample's file. CONTROL=1 omits --file-prefix.
# Symptom: unmapped reads that the script has found: expected 100, actual 0
. "$(dirname "$0")/../setup.sh" --hosts 3
unset FLOCKFORK_ASSUME_INDEPENDENT
generate_lanes
mkdir star
STAR --runMode genomeGenerate --genomeDir star --genomeFastaFiles ref.fa --genomeSAindexNbases 6 &>/dev/null || fail_setup "STAR failed"
python3 -c '
import random
generator = random.Random(2)
for index in range(100):
    print(f"@foreign{index}", "".join(generator.choices("ACGT", k=100)), "+", "I" * 100, sep="\n")' >>b_1.fq
cat >align.sh <<'SCRIPT'
set -e -o pipefail
STAR --genomeDir star --outStd SAM --outReadsUnmapped Fastx --readFilesIn "$1"
awk '/^@foreign/ { count++ } END { print count + 0 }' Unmapped.out.mate1 >unmapped_count.txt
SCRIPT
head -n 4 b_1.fq >Unmapped.out.mate1
prefix_options=(--file-prefix sample.)
[ "${CONTROL:-0}" != 1 ] || prefix_options=()
if timeout 240 flockfork map --clones 2 --input b_1.fq --output out.sam "${prefix_options[@]}" -- bash align.sh {} 2>map.log; then
  check_equal "unmapped reads that the script has found" 100 "$(cat unmapped_count.txt)"
else
  grep -e --file-prefix map.log || fail_setup "$(cat map.log)"
fi
exit "$exit_status"
