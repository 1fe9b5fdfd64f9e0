#!/usr/bin/env bash
# Runs scale cases, in order, on one new local pool, and prints one JSON line for each step.
#
# Usage: bench/pool_scale.sh CASE...
#
#   touch      touches 90% of the available memory once. In a new virtual machine, the first touch of
#              a page costs as much as the rest of its delivery
#   idle       the resources of idle daemons, after the disk audits that follow a start
#   sizes      lone forks of 64 and of 256 clones, alternately, from one host
#   rate       FORK_COUNT (500) forks of 64 clones at 3,000 per hour
#   indexes    the same with three images of Zipf popularity. With UP_FLAGS="--set cache.enabled=true"
#              and IMAGE_MIB=64, hosts keep and list them, and placement prefers the warm hosts
#   burst      1,000 Python jobs at once, and further ones whose submitters die in the queue. Needs
#              UP_FLAGS="--set max_clone_count=1". BURST_FLAGS are passed to queue_burst.py
#   lone       forks of 64 clones, one at a time
#   overlap    FORK_COUNT (40) forks of 64 clones at 300 per hour that run for 180 s, so 15 at once;
#              SPEEDUP (1) multiplies the rate and divides the duration
#   faults     overlap, while hosts and the etcd leader fail, with the promise checker beside it
#   endurance  FORK_COUNT (2,000) skewed forks at SPEEDUP times 6,000 per hour, with the resources
#              after each quarter
#
# HOST_COUNT (1000) and IMAGE_MIB (32) set the scale, and SEED fixes the arrivals. All hosts share
# this machine's CPUs and memory, so reuse caches and the collapse into huge pages are off; UP_FLAGS
# can override that. They would also share one disk with etcd, so the pool's files are on a tmpfs.
# FLOCKFORK_BUILD_DIRECTORY (build) can be that of another release.
set -euo pipefail
cd "$(dirname "$0")/.."

FLOCKFORK_POOL=$(mktemp --directory --tmpdir=/dev/shm)
binary_directory=$(realpath "${FLOCKFORK_BUILD_DIRECTORY:-build}/bin")
export FLOCKFORK_POOL PATH=$binary_directory:$PATH
trap 'flockfork local down && rm -r "$FLOCKFORK_POOL"' EXIT

# Prints the output of the benchmark after $1 and its costs on one line, labelled with $1.
run_step() { bench/measure_costs.py "$@" --binary-directory "$binary_directory" || exit_status=1; }

run_load() {
  run_step "$1" bench/load_generator.py --image-mib "${IMAGE_MIB:-32}" ${SEED:+--seed "$SEED"} "${@:2}"
}

run_checker() { PYTHONPATH=tests python3 -m promises "$@"; }

touch_memory() {
  local size_bytes
  size_bytes=$(awk '$1 == "MemAvailable:" { printf "%.0f", $2 * 1024 * 0.9 }' /proc/meminfo)
  python3 -c "import mmap
memory = mmap.mmap(-1, $size_bytes, mmap.MAP_PRIVATE)
memory.madvise(mmap.MADV_HUGEPAGE)
memory.madvise(23)  # MADV_POPULATE_WRITE"
}

run_case() {
  local speedup=${SPEEDUP:-1}
  local overlap_flags=(--forks "${FORK_COUNT:-40}" --forks-per-hour $((300 * speedup))
    --duration-seconds $((180 / speedup)))
  case $1 in
    touch) touch_memory ;;
    idle) sleep $((SECONDS < 80 ? 80 - SECONDS : 0)) && run_step idle bench/pool_resources.py --seconds 15 ;;
    sizes)
      for clone_count in 64 256 64 256 64 256; do
        run_load "clones_$clone_count" --clones "$clone_count" --forks 3 --forks-per-hour 0 \
          --parents host0
      done
      ;;
    rate) run_load rate --forks "${FORK_COUNT:-500}" --forks-per-hour 3000 ;;
    indexes) run_load indexes --forks "${FORK_COUNT:-500}" --forks-per-hour 3000 --indexes 3 ;;
    burst)
      read -ra burst_flags <<<"${BURST_FLAGS-}"
      run_step burst bench/queue_burst.py "${burst_flags[@]}"
      ;;
    lone) run_load lone --forks 10 --forks-per-hour 0 ;;
    overlap) run_load overlap "${overlap_flags[@]}" ;;
    faults)
      local history=$FLOCKFORK_POOL/history
      run_checker load "$history" --parent-hosts host0 --jobs 2 \
        --seconds $((${FORK_COUNT:-40} * 12 / speedup)) &
      run_load faults "${overlap_flags[@]}" --faults
      wait $!
      run_checker audit "$history"
      run_checker check "$history" --external-faults || exit_status=1
      ;;
    endurance)
      for quarter in 1 2 3 4; do
        run_load "quarter_$quarter" --forks $((${FORK_COUNT:-2000} / 4)) \
          --forks-per-hour $((6000 * speedup)) --skewed --clones 2 --duration-seconds 0.2
        sleep 80  # Until idle connections are closed and free memory is released.
        run_step "resources_$quarter" bench/pool_resources.py --seconds 10
      done
      ;;
    *) echo "$0: unknown case \"$1\"" >&2 && exit 2 ;;
  esac
}

exit_status=0
read -ra up_flags <<<"${UP_FLAGS-}"
flockfork local up --hosts "${HOST_COUNT:-1000}" --set cache.enabled=false \
  --set paging.huge_pages=false "${up_flags[@]}"
echo "{\"cold_start_seconds\": $SECONDS}"
for case_name in "$@"; do run_case "$case_name"; done
exit "$exit_status"
