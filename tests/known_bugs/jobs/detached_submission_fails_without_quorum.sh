#!/bin/bash
# Defect: etcd loses its quorum for 15 s while `map --detach -- PROGRAM` loads its index. The command exits 1 and the load is lost.
# Expected: without a quorum, new jobs wait, up to --queue-timeout-seconds, which has no default limit.
# CONTROL=1 runs the same job attached, under the same outage.
. "$(dirname "$0")/../setup.sh" --hosts 4
. "$helper_directory/jobs.sh"
build_aligner 0
generate_reads 1000 reads.fq
mkfifo slow_index  # The program loads its index until this script writes it.
[ -n "$CONTROL" ] || detach_option=--detach
timeout 100 flockfork map ${detach_option:+"$detach_option"} --clones 2 --input reads.fq --output out.sam \
  -- "${aligner[0]}" slow_index "${aligner[@]:2}" >/dev/null 2>map.log &
map_pid=$!
timeout 30 bash -c 'exec 3>slow_index && flockfork local fault store0,store1 pause && echo v1 >&3' || fail_setup "the program did not start: $(cat map.log)"
sleep 15
flockfork local fault store0,store1 resume || exit 2
wait $map_pid
check_equal "status of map" 0 $?
cat map.log
flockfork wait "$(list_job_ids)" --timeout 60
check_equal "records" 1000 "$(grep -vc '^@' out.sam)"
exit "$exit_status"
