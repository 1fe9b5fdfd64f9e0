#!/bin/bash
# Promise: map-programs.md#logs-and-cleanup: the parent deletes what a task has deleted after the commit; ordinary use.
# `map --detach -- PROGRAM` ends its parent once the image is stored, so a successful job leaves STAR's --outTmpDir. STAR refuses a directory
# that exists, so the next sample fails, unlike in plain runs. CONTROL=1 runs attached jobs.
# Symptom: status of the job for b_1.fq: expected 0, actual 1
. "$(dirname "$0")/../setup.sh" --hosts 3
unset FLOCKFORK_ASSUME_INDEPENDENT
generate_lanes
mkdir star
STAR --runMode genomeGenerate --genomeDir star --genomeFastaFiles ref.fa --genomeSAindexNbases 6 &>/dev/null || fail_setup "STAR failed"
run_job() {
  local arguments=(--clones 2 --input "$1" --output "$1.sam" -- STAR --genomeDir star --outStd SAM --outTmpDir star_tmp --readFilesIn {})
  local job_id
  if [ "${CONTROL:-0}" = 1 ]; then
    timeout 240 flockfork map "${arguments[@]}"
  else
    job_id=$(flockfork map --detach "${arguments[@]}") && flockfork wait "$job_id" --timeout 240
  fi
}
run_job a_1.fq || fail_setup "the first job has failed"
run_job b_1.fq
check_equal "status of the job for b_1.fq" 0 $?
exit "$exit_status"
