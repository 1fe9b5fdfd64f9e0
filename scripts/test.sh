#!/usr/bin/env bash
# Installs missing dependencies, builds, and runs the linters and all tests.
#
# Usage: scripts/test.sh [STAGE...]
#
# The stages are lint, unit, sanitize, fuzz and pool; the default is all of them. Every selected
# stage runs even if an earlier one fails. The pool stage needs root, and uses sudo otherwise.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly ALL_STAGES=(lint unit sanitize fuzz pool)
readonly FUZZ_SECONDS=10

# A compiler can take 1.5 GiB on a file that includes gRPC.
core_count=$(nproc)
memory_job_count=$(awk '/^MemTotal:/ { print int($2 / 1500000) + 1 }' /proc/meminfo)
job_count=${FLOCKFORK_JOB_COUNT:-$((core_count < memory_job_count ? core_count : memory_job_count))}
export FLOCKFORK_JOB_COUNT=$job_count

# Configures directory $1 with the CMake arguments after $2, and builds target $2.
build_target() {
  local directory=$1 target=$2
  shift 2
  [[ -f $directory/CMakeCache.txt ]] || set -- -G Ninja "$@"
  cmake -S . -B "$directory" --log-level=WARNING "$@"
  cmake --build "$directory" --parallel "$job_count" --target "$target"
}

run_unit_tests() {
  ctest --test-dir "$1" --parallel "$job_count" --timeout 900 --output-on-failure --no-tests=error
}

run_lint_stage() { scripts/lint.sh; }

run_unit_stage() { run_unit_tests build; }

run_sanitize_stage() {
  build_target build-sanitize unit_tests -DFLOCKFORK_SANITIZE=ON -DCMAKE_BUILD_TYPE=Debug \
    '-DCMAKE_C_FLAGS_DEBUG=-O1 -g1' '-DCMAKE_CXX_FLAGS_DEBUG=-O1 -g1'
  run_unit_tests build-sanitize
}

run_fuzz_stage() {
  build_target build-fuzz fuzzers -DFLOCKFORK_FUZZ=ON -DFLOCKFORK_SANITIZE=ON \
    -DCMAKE_BUILD_TYPE=Debug '-DCMAKE_CXX_FLAGS_DEBUG=-O1 -g1' \
    -DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++
  for fuzzer in build-fuzz/fuzzers/*_fuzzer; do
    echo "--- $fuzzer"
    "$fuzzer" -max_total_time="$FUZZ_SECONDS" -verbosity=0 -print_final_stats=1 -print_funcs=0 \
      -artifact_prefix=build-fuzz/ >"$fuzzer.log" 2>&1 || { cat "$fuzzer.log" && false; }
    grep number_of_executed_units "$fuzzer.log"
  done
}

run_pool_stage() {
  # Debian's modules belong to /usr/bin/python3, which need not be the python3 in PATH. Each worker
  # runs a pool of several daemons.
  local command=(/usr/bin/python3 -m pytest --numprocesses $((job_count / 6)) --durations 10)
  if ((EUID == 0)); then "${command[@]}"; else sudo "${command[@]}"; fi
}

stages=("$@")
((${#stages[@]} > 0)) || stages=("${ALL_STAGES[@]}")
for stage in "${stages[@]}"; do
  if [[ " ${ALL_STAGES[*]} " != *" $stage "* ]]; then
    echo "$0: unknown stage \"$stage\"; the stages are: ${ALL_STAGES[*]}" >&2
    exit 2
  fi
done

scripts/install-dependencies.sh
build_target build all

failed_stages=()
for stage in "${stages[@]}"; do
  echo "=== $stage (at $SECONDS s)"
  # As part of a condition, the stage would run with errexit ignored.
  set +o errexit
  (set -o errexit && "run_${stage}_stage")
  exit_status=$?
  set -o errexit
  ((exit_status == 0)) || failed_stages+=("$stage")
done

if ((${#failed_stages[@]} > 0)); then
  echo "$0: failed after $SECONDS s: ${failed_stages[*]}" >&2
  exit 1
fi
echo "All stages passed in $SECONDS s."
