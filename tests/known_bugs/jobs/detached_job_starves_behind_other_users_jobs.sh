#!/bin/bash
# Defect: a detached job that needs two cores never gets a controller while another user's later one-core jobs bypass it.
# Expected: a user's first queued job does not starve. The control submits all jobs as the same user.
. "$(dirname "$0")/../setup.sh" --hosts 4 --set core_count=2
chmod 777 . || exit 2
# A task sleeps for the number of seconds in its first record's name.
cat >copy_reads.py <<'PYTHON'
import sys, time
text = open(sys.argv[1]).read()
time.sleep(float(text.split()[0][1:]))
sys.stdout.write(text)
PYTHON
for seconds in 0 3 6; do printf '>%s\nACGT\n' "$seconds" >"$seconds.fa"; done
run_as_user() {  # Arguments: user ID, arguments of flockfork.
  flockfork local exec host0 -- setpriv --reuid "$1" --regid "$1" --clear-groups env -u FLOCKFORK_POOL flockfork "${@:2}"
}
submit_job() {  # Arguments: user ID, cores, seconds, output.
  run_as_user "$1" map --detach --parent copy --clone-hosts host1 --clones 1 --cores "$2" --input "$3.fa" --output "$4"
}
first_uid=61001
second_uid=61002
[ "${CONTROL:-0}" != 1 ] || second_uid=$first_uid
for uid in $(printf '%s\n' "$first_uid" "$second_uid" | uniq); do
  run_as_user "$uid" serve copy --detach -- /usr/bin/python3 copy_reads.py {} >/dev/null || exit 2
done

# The two cores of host1 become free alternately, every 3 s.
submit_job "$first_uid" 1 3 small0.fa >/dev/null && submit_job "$first_uid" 1 6 small1.fa >/dev/null || exit 2
job_id=$(submit_job "$second_uid" 2 0 large.fa) || exit 2
for index in $(seq 2 15); do submit_job "$first_uid" 1 6 "small$index.fa" >/dev/null || exit 2; done
flockfork wait "$job_id" --timeout 30
check_equal "status of wait for the two-core job" 0 $?
echo "finished one-core jobs: $(find . -maxdepth 1 -name 'small*.fa' | wc -l)"
exit "$exit_status"
