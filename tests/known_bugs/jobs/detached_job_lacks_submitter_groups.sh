#!/bin/bash
# Defect: the workers of a detached job have the groups that `serve --detach` had, and must open the
#   input themselves. A user who has joined a project's group since then gets a job ID, and the job
#   fails with "Permission denied". The same job succeeds without --detach.
# Expected: the job succeeds, or `map --detach` refuses it and names the parent's credentials.
# CONTROL=1 gives `serve` the group too.
. "$(dirname "$0")/../setup.sh" --hosts 4
. "$helper_directory/jobs.sh"
generate_lanes
chmod 1777 . && mkdir project && mv a_1.fq project/ || exit 2
chown -R 54400:54500 project && chmod 2770 project && chmod 640 project/a_1.fq || exit 2
run_as_user() { timeout 60 setpriv --reuid 54321 --regid 54321 "$@"; }
serve_groups=--clear-groups
[ "$CONTROL" = 1 ] && serve_groups=--groups=54500
run_as_user $serve_groups flockfork serve genome --detach -- minimap2 -t1 -ax sr ref.fa {} &>serve.log ||
  fail_setup "serve: $(cat serve.log)"

options=(--parent genome --clones 2 --input project/a_1.fq)
run_as_user --groups=54500 flockfork map "${options[@]}" --output project/attached.bam 2>map.log ||
  fail_setup "attached job: $(cat map.log)"
if ! job_id=$(run_as_user --groups=54500 flockfork map --detach "${options[@]}" \
  --output project/detached.bam 2>map.log); then
  cat map.log
  grep -qi 'group\|credentials' map.log && exit 0
  exit 2
fi
flockfork wait "$job_id" --timeout 80
check_equal "status of wait" 0 $?
check_equal "records" 1000 "$(count_records project/detached.bam)"
exit "$exit_status"
