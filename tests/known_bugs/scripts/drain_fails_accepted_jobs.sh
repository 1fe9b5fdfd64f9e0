#!/bin/bash
# Defect: on a draining host, a `map` job that has already forked fails at a restart of the daemon, and every new job of a resident parent on that host fails, from any host.
# Expected: a job that has forked survives a restart of its daemon, and a drain is not among the causes of a job's failure. The control omits the drain.
. "$(dirname "$0")/../setup.sh" --hosts 3 --set max_clone_count=1
generate_lanes
cat >occupy.py <<'PYTHON'
import flockfork, os, time
with flockfork.fork(1, timeout=120) as cluster:
    open("occupied", "w").close()
    while not os.path.exists("release_host"):
        time.sleep(0.05)
PYTHON
timeout 550 flockfork serve index --host host0 -- minimap2 -t 1 -ax sr ref.fa {} >serve.log 2>/dev/null &
timeout 240 flockfork run --host host1 --clone-hosts host2 -- /usr/bin/python3 occupy.py &
timeout 240 sh -c 'until [ -e occupied ] && grep -q ready serve.log; do sleep 0.1; done' || exit 2
timeout 240 flockfork map --host host0 --clones 1 --clone-hosts host2 --input a_1.fq --output plain.sam -- minimap2 -t 1 -ax sr ref.fa {} 2>plain.log &
plain_pid=$!
timeout 240 sh -c 'until [ "$(flockfork forks | grep -c queued)" = 1 ]; do sleep 0.2; done' && sleep 1 || { flockfork forks; cat ./*.log; exit 2; }
[ -n "$CONTROL" ] || flockfork drain host0 --no-wait || exit 2
flockfork local fault host0 restart && sleep 3 || exit 2
touch release_host
wait $plain_pid
check_equal "exit status of the job that forked before the drain" 0 $?
timeout 240 flockfork map --host host1 --parent index --clones 1 --clone-hosts host2 --input a_1.fq --output later.sam 2>later.log
check_equal "exit status of a job that host1 submits to the resident parent" 0 $?
grep draining ./*.log
exit "$exit_status"
