#!/bin/bash
# Defect: STAR's tasks use files that it has created before its fork point, which a stored image gets only from its first job.
# Expected: that job succeeds without the parent's host. The control runs one job before the loss.
. "$(dirname "$0")/../setup.sh" --hosts 4 --set files.serve_all_mounts=true
generate_lanes
mkdir -p star
STAR --runMode genomeGenerate --genomeDir star --genomeFastaFiles ref.fa --genomeSAindexNbases 7 >/dev/null || exit 2
flockfork serve star --detach -- STAR --genomeDir "$PWD/star" --outStd SAM --readFilesIn '{}' || exit 2
run_job() { timeout 20 flockfork map --host host1 --parent star --clones 1 --input a_1.fq --output out.sam --file-prefix out.; }
[ -z "$CONTROL" ] || { run_job && sleep 3; } || exit 2
flockfork local fault host0 kill || exit 2
run_job
check_equal "exit status" 0 $?
exit "$exit_status"
