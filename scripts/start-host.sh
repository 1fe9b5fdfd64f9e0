#!/usr/bin/env bash
# Starts this machine's part of a test pool from a bundle (see make-bundle.sh): an etcd member if
# this machine is one of --store, and flockforkd. Returns once the host is ready, so run it on all
# machines at the same time. Running it again restarts whatever has ended.
#
# Usage: BUNDLE/bin/start-host.sh OPTION... [KEY=VALUE...]
#
#   --name NAME            This machine's name; it must resolve to the address that others use.
#   --store NAME,...       The machines that run etcd.
#   --data-directory DIR   Where data, certificates, settings and PID files go.
#   --log-directory DIR    Default: the data directory.
#   --new-pool             Found a new etcd cluster. Without it, a member without data rejoins.
#   --daemon-count N       Default 1. With 0, only etcd runs. Further daemons are named NAME-1,
#                          NAME-2, ..., and have their sockets in /run/flockfork/1, ...
#   KEY=VALUE              A setting of flockforkd.
set -euo pipefail

readonly READY_TIMEOUT_SECONDS=120
readonly FIRST_PORT=7500

bundle=$(realpath "$(dirname "$0")/..")
PATH=$bundle/bin:$PATH
unset FLOCKFORK_POOL

name="" store_names="" data_directory="" log_directory="" is_new_pool=false daemon_count=1
settings=()
while (($# > 0)); do
  case $1 in
    --name) name=$2 && shift ;;
    --store) store_names=$2 && shift ;;
    --data-directory) data_directory=$(realpath --canonicalize-missing "$2") && shift ;;
    --log-directory) log_directory=$2 && shift ;;
    --daemon-count) daemon_count=$2 && shift ;;
    --new-pool) is_new_pool=true ;;
    [!-]*=*) settings+=("--set=$1") ;;
    *) echo "$0: unknown argument \"$1\"" >&2 && exit 2 ;;
  esac
  shift
done
: "${name:?--name is required}" "${store_names:?--store is required}"
: "${data_directory:?--data-directory is required}" "${log_directory:=$data_directory}"

resolve_address() {
  getent ahostsv4 "$1" | awk '$1 !~ /^127\./ && !count++ { print $1 } END { exit !count }' ||
    { echo "$0: \"$1\" resolves to no IPv4 address outside 127.0.0.0/8" >&2 && return 1; }
}

# Writes the files of host $1 with the further arguments of `flockfork certificates`.
write_host_files() {
  local host_name=$1
  shift
  flockfork certificates --output-directory "$data_directory" --store "$store_addresses" \
    --set data_directory=data "$@" "${settings[@]}" "$host_name=$address"
}

# Starts the command after $1 in the background, unless its previous run still holds the lock. The
# command leads a session, whose CPU weight an etcd member raises.
start_service() {
  local service_name=$1
  shift
  # shellcheck disable=SC2016  # The inner shell expands these.
  setsid --fork flock --nonblock --close "$data_directory/$service_name.lock" \
    setsid sh -c 'echo $$ >"$0" && exec "$@"' "$data_directory/$service_name.pid" "$@" \
    </dev/null >>"$log_directory/$service_name.log" 2>&1
}

start_store() {
  local config_path=$data_directory/store/flockforkd.toml
  write_host_files store
  if $is_new_pool && [[ ! -d $data_directory/store/data/etcd/member ]]; then
    flockfork store init --config "$config_path"
  fi
  start_service store flockfork-store run --config "$config_path"
}

start_daemon() {
  local index=$1 host_name=$name
  if ((index == 0)); then
    write_host_files "$host_name"
  else
    host_name=$name-$index
    write_host_files "$host_name" --set "runtime_directory=/run/flockfork/$index" \
      --set "control_port=$((FIRST_PORT + index))" --set "page_port=$((FIRST_PORT + index))"
  fi
  start_service "$host_name" flockforkd --config "$data_directory/$host_name/flockforkd.toml"
}

count_ready_daemons() {
  flockfork hosts 2>/dev/null | grep --count --extended-regexp "^$name(-[0-9]+)? +ready" || true
}

address=$(resolve_address "$name")
store_addresses=""
for store_name in ${store_names//,/ }; do
  store_addresses+=${store_addresses:+,}$(resolve_address "$store_name")
done
mkdir -p "$data_directory" "$log_directory"
install --mode=600 "$bundle"/authority/ca.* "$data_directory"

if [[ ,$store_addresses, == *,$address,* ]]; then start_store; fi
for ((index = 0; index < daemon_count; ++index)); do start_daemon "$index"; done

until (($(count_ready_daemons) >= daemon_count)); do
  if ((SECONDS > READY_TIMEOUT_SECONDS)); then
    echo "$0: $name is not ready after $READY_TIMEOUT_SECONDS s; its log ends with:" >&2
    tail --lines=5 "$log_directory/$name.log" >&2
    exit 1
  fi
  sleep 0.5
done
