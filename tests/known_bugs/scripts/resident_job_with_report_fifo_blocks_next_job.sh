#!/bin/bash
# Defect: a resident parent's job keeps its idle clones until its report FIFO is read, so a queued job cannot get their hosts.
# Expected: they end after 5 s. The control's report is a regular file.
. "$(dirname "$0")/../setup.sh" --hosts 2
printf '>read\nACGT\n' >reads.fa
timeout 400 flockfork serve index -- cat '{}' >serve.log &
serve_pid=$!
timeout 240 sh -c 'until grep -qs ready serve.log; do sleep 0.1; done' || exit 2
[ -n "$CONTROL" ] || mkfifo report
timeout 300 flockfork map --parent index --clones 1 --fork-timeout-ms 60000 --input reads.fa --output - --report report >out.fa &
timeout 240 sh -c 'until [ -s out.fa ]; do sleep 0.1; done' || exit 2
sleep 10
check_equal "finished forks" 1 "$(flockfork inspect "$(flockfork forks | awk 'END { print $1 }')" | grep -c '^phase.*finished')"
timeout 60 cat report >/dev/null
kill $serve_pid
wait
exit "$exit_status"
