#!/bin/bash
# Promise: map.md#failures: "In each case that ends the job, ... no output file appears".
# STAR creates its result files before the fork point. OpenMergedFileInParent replaces only files that exist, so a failed job leaves an empty
# Aligned.out.bam and an empty, and so valid, Unmapped.out.mate1 at their final paths. CONTROL=1 has STAR write neither.
# Symptom: result files after the failed job: expected 0, actual 2
. "$(dirname "$0")/../setup.sh" --hosts 3
unset FLOCKFORK_ASSUME_INDEPENDENT
generate_lanes
mkdir star
STAR --runMode genomeGenerate --genomeDir star --genomeFastaFiles ref.fa --genomeSAindexNbases 6 &>/dev/null || fail_setup "STAR failed"
head -c -50 b_1.fq >truncated.fq
file_options=(--outSAMtype BAM Unsorted --outReadsUnmapped Fastx)
[ "${CONTROL:-0}" != 1 ] || file_options=()
timeout 240 flockfork map --clones 2 --input truncated.fq --output out.sam -- \
  STAR --genomeDir star --outStd SAM "${file_options[@]}" --readFilesIn {} 2>map.log && fail_setup "the job has succeeded"
grep truncated map.log || fail_setup "$(cat map.log)"
check_equal "result files after the failed job" 0 "$(find . -maxdepth 1 -name 'Aligned.*' -o -name 'Unmapped.*' | wc -l)"
exit "$exit_status"
