# shellcheck shell=bash disable=SC2034  # The scripts read its variables.
# Runs commands on hosts that have their own files.

local_directory=$work_directory/local
chmod 755 "$work_directory"
trap 'jobs -p | xargs --no-run-if-empty kill; flockfork local down >/dev/null; rm -rf "$work_directory"' EXIT

is_control() { [ "${CONTROL:-0}" = 1 ]; }

run_on_host() {  # Arguments: host, command. Needs `--host-directory local`, and runs the command there.
  local host=$1; shift
  timeout 100 flockfork local exec "$host" -- env --chdir="$local_directory" "$@"
}

write_reference() {  # Arguments: sequence name, seed, path.
  /usr/bin/python3 -c '
import random, sys
print(f">{sys.argv[1]}\n" + "".join(random.Random(int(sys.argv[2])).choices("ACGT", k=200000)))' "$1" "$2" >"$3"
}

# Arguments: path of a command's standard error, extended regular expression. A failure is correct only if it names its cause.
accept_failure() {
  grep -Eq "$2" "$1" || fail_setup "unrelated failure: $(tail -5 "$1")"
  echo "failed, and names the cause: $(grep -Em1 "$2" "$1")"
  exit 0
}

start_parent() {  # Arguments: those of `flockfork serve`. Sets serve_pid.
  : >serve.out
  timeout 100 flockfork serve "$@" >serve.out 2>serve.err &
  serve_pid=$!
  wait_until 30 grep -q ready serve.out || fail_setup "serve: $(cat serve.err)"
}

get_daemon_pid() {  # Argument: host.
  [ ! -f "$work_directory/$1.pid" ] || { cat "$work_directory/$1.pid"; return; }
  flockfork local status --json | /usr/bin/python3 -c '
import json, sys
print(next(node["pid"] for node in json.load(sys.stdin) if node["host"] == sys.argv[1]))' "$1"
}

# Like run_on_host, but in the daemon's own mount namespace, as on a real host.
run_in_host_mounts() {
  local host=$1 pid; shift
  pid=$(get_daemon_pid "$host") || return
  timeout 110 flockfork local exec "$host" -- nsenter -t "$pid" -m env --chdir="$local_directory" "$@"
}

# Restarts each named host's daemon with a boot ID of its own, so that the hosts count as separate
# machines: the root directory is served, and each host uses its own /usr.
separate_machines() {
  local host
  for host; do
    flockfork local fault "$host" kill-daemon >/dev/null || return
    cat /proc/sys/kernel/random/uuid >"$work_directory/$host.boot_id"
    setsid --fork flockfork local exec "$host" -- unshare --mount --propagation slave sh -c \
      'mount --bind "$0.boot_id" /proc/sys/kernel/random/boot_id && echo $$ >"$0.pid" && exec flockforkd --config "$1"' \
      "$work_directory/$host" "$FLOCKFORK_POOL/$host/flockforkd.toml" &>>"$FLOCKFORK_POOL/$host/log" </dev/null
  done
  sleep 4  # The leases of the killed daemons expire.
  has_ready_hosts() { [ "$(flockfork hosts 2>/dev/null | grep -c ' ready ')" = "$1" ]; }
  wait_until 30 has_ready_hosts $#
}
