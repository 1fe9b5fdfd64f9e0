#!/bin/bash
# Defect: after a new host_name on the host where a parent was detached, a task that needs a further file of that host fails.
# Expected: the job succeeds, since the host and the file are unchanged. The control keeps the name.
served_directory=$(mktemp -d) || exit 2
. "$(dirname "$0")/../setup.sh" --hosts 3 --host-directory "$served_directory" --set files.origin_timeout_seconds=5
trap 'flockfork local down >/dev/null; rm -rf "$work_directory" "$served_directory"' EXIT

program='
import sys
for line in open(sys.argv[1]):
    if line.startswith(">"):
        print(open(line[1:].strip()).read(), end="")'
flockfork local exec host0 -- env --chdir="$served_directory" sh -c 'mkdir data && echo content >data/file && exec "$@"' sh \
  flockfork serve files --detach -- /usr/bin/python3 -c "$program" {} || exit 2
flockfork local fault host0 kill-daemon || exit 2
until flockfork hosts | grep -q 'host0 .*down'; do sleep 0.5; done
[ "${CONTROL:-0}" = 1 ] || sed -i "s/^host_name = .*/host_name = 'renamed'/" "$FLOCKFORK_POOL/host0/flockforkd.toml"
flockfork local fault host0 restart || exit 2
output=$(printf '>data/file\nA\n' | timeout 240 flockfork map --host host1 --parent files --clones 1 --clone-hosts host2 \
  --allow-split-dependence --input - --output -)
check_equal output content "$output"
exit "$exit_status"
