#!/usr/bin/env bash
# The emulated stage: runs the tests that depend on the kernel on Debian's own, with swap space,
# once for each mode of transparent huge pages. Needs a finished build.
#
# Usage: scripts/emulator/run-tests.sh long|short|parallel [MODE...]
#
# The long tests occupy a few cores for minutes each, and the short ones all cores. The clock of both
# counts instructions, whereas the parallel tests need idle cores. The default modes are always and
# madvise. Each emulator's output is kept in build/emulated.
set -euo pipefail
cd "$(dirname "$0")/../.."
source scripts/job-count.sh

readonly UNIT_TEST_NAMES=(paging_test checkpoint_test delta_test restore_test)
readonly PYTEST=(/usr/bin/python3 -B -m pytest -p no:cacheprovider -p no:xdist)
readonly EMULATOR_MEMORY_KIB=3000000
readonly LOG_DIRECTORY=build/emulated/${1-}

if [[ ${1-} != long && ${1-} != short && ${1-} != parallel ]]; then
  echo "usage: $0 long|short|parallel [MODE...]" >&2
  exit 2
fi
huge_page_modes=("${@:2}")
((${#huge_page_modes[@]} > 0)) || huge_page_modes=(always madvise)

emulator_count=$(($(awk '/^MemTotal:/ { print $2 }' /proc/meminfo) / EMULATOR_MEMORY_KIB))
((emulator_count <= FLOCKFORK_JOB_COUNT)) || emulator_count=$FLOCKFORK_JOB_COUNT
((emulator_count > 0)) || emulator_count=1

# Waits until at most $1 emulators run.
wait_for_job_count() {
  while (($(jobs -pr | wc --lines) > $1)); do wait -n || true; done
}

# Waits for a free emulator, and runs a script that uses it in the background. $1 is the mode of huge
# pages, and $2 names the log, whose suffix becomes .passed or .failed.
start_script() {
  local log_path=$LOG_DIRECTORY/$1-$2
  wait_for_job_count $((emulator_count - 1))
  (
    SECONDS=0 outcome=passed
    "${@:3}" &>"$log_path" || outcome=failed
    mv "$log_path" "$log_path.$outcome"
    echo "$2 with huge pages at $1: $outcome in $SECONDS s"
  ) &
}

# The same for a command in the emulator.
start_job() { start_script "$1" "$2" scripts/emulator/run.sh --huge-pages "$1" "${@:3}"; }

# Prints the IDs of the tests that match the marker expression $1.
list_tests() {
  local output
  output=$(FLOCKFORK_EMULATED=1 "${PYTEST[@]}" --collect-only --quiet -m "$1") ||
    { echo "$output" >&2 && return 1; }
  grep :: <<<"$output"
}

start_long_tests() {
  local test_ids shard_ids
  test_ids=$(list_tests emulated_systemd)
  mapfile -t shard_ids <<<"$test_ids"
  start_job "${huge_page_modes[0]}" systemd --service-manager systemd --memory-mib 1536 \
    "${PYTEST[@]}" --verbose --durations 5 "${shard_ids[@]}"
  test_ids=$(list_tests emulated_long)
  for mode in "${huge_page_modes[@]}"; do
    while read -r test_id; do
      start_job "$mode" "${test_id##*::}" "${PYTEST[@]}" --verbose "$test_id"
    done <<<"$test_ids"
  done
  start_script always kernel-upgrade scripts/emulator/run-kernel-upgrade.sh
}

start_short_tests() {
  local test_ids shard_ids
  # The unit tests end early, and the last shards take over their emulators.
  local shard_count=$((emulator_count / ${#huge_page_modes[@]} - 1))
  # Fewer shards could each exceed the emulator's timeout.
  ((shard_count >= 4)) || shard_count=4
  for mode in "${huge_page_modes[@]}"; do
    for name in "${UNIT_TEST_NAMES[@]}"; do start_job "$mode" "$name" "build/tests/$name"; done
  done
  test_ids=$(list_tests "(emulated or emulated_only) and not (emulated_systemd or emulated_long)")
  for mode in "${huge_page_modes[@]}"; do
    for ((shard_number = 1; shard_number <= shard_count; ++shard_number)); do
      mapfile -t shard_ids < <(sed --quiet "$shard_number~${shard_count}p" <<<"$test_ids")
      ((${#shard_ids[@]} > 0)) || break
      start_job "$mode" "shard$shard_number" "${PYTEST[@]}" --verbose --durations 5 "${shard_ids[@]}"
    done
  done
}

start_parallel_tests() {
  local test_ids shard_ids
  test_ids=$(list_tests emulated_parallel)
  mapfile -t shard_ids <<<"$test_ids"
  local core_count=$((FLOCKFORK_JOB_COUNT < 4 ? FLOCKFORK_JOB_COUNT : 4))
  for mode in "${huge_page_modes[@]}"; do
    # This clock does not count instructions, so each emulated core needs a real one.
    wait_for_job_count $((FLOCKFORK_JOB_COUNT > 2 * core_count ? FLOCKFORK_JOB_COUNT - 2 * core_count : 0))
    start_job "$mode" parallel --cores "$core_count" "${PYTEST[@]}" --verbose "${shard_ids[@]}"
  done
}

scripts/emulator/run.sh uname --kernel-name --kernel-release --kernel-version
scripts/emulator/run.sh build/tests/guests/compare_exchange_flags
rm -rf "$LOG_DIRECTORY"
mkdir -p "$LOG_DIRECTORY"
"start_$1_tests"
wait

mapfile -t failed_logs < <(find "$LOG_DIRECTORY" -type f -not -name '*.passed')
if ((${#failed_logs[@]} > 0)); then
  tail --verbose --lines=+1 "${failed_logs[@]}"
  echo "$0: failed: ${failed_logs[*]}" >&2
  exit 1
fi
