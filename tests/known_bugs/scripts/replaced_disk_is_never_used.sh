#!/bin/bash
# An empty disk is mounted at data_directory while the daemon runs, as after a hot swap. The host stays `ready`, but refuses every clone until its daemon restarts.
# Expected (FORK-18): once faults end, every host regains its capacity. The control restarts the daemon.
[ -n "$HAS_MOUNT_NAMESPACE" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0"
. "$(dirname "$0")/../setup.sh" --hosts 2
trap 'umount -l "$FLOCKFORK_POOL/host1/data"; flockfork local down >/dev/null; rm -rf "$work_directory"' EXIT

mkdir new_disk && mount --bind new_disk "$FLOCKFORK_POOL/host1/data" || exit 2
[ -z "$CONTROL" ] || flockfork local fault host1 restart || exit 2
sleep 20
# As Restart=always does, if the daemon has exited by itself.
[ "$(flockfork local status | awk '$1 == "host1" {print $3}')" != 0 ] || flockfork local fault host1 restart || exit 2
flockfork hosts | grep host1 | cut -c1-14
timeout 30 flockfork run -- /usr/bin/python3 -c '
import flockfork
with flockfork.fork(1, timeout=10):
    pass' 2>run.log
check_equal "exit status of the parent" 0 $?
tail -1 run.log
exit "${exit_status:?}"
