#!/usr/bin/env bash
# Installs missing dependencies, builds, and runs the linters and all tests.
#
# Usage: scripts/test.sh [STAGE...]
#
# The stages are unit, pool, sanitize, threads, fuzz, emulated and lint; the default is all of them.
# Every selected stage runs even if an earlier one fails. The tests need root, and use sudo otherwise.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/job-count.sh

readonly ALL_STAGES=(unit pool sanitize threads fuzz emulated lint)
readonly FUZZ_SECONDS=10
# Each worker of pytest runs a pool of several daemons, whose leases expire if they wait for a core.
readonly POOL_COUNT=$(((FLOCKFORK_JOB_COUNT * 3 + 7) / 8))
# Debian's modules belong to /usr/bin/python3, which need not be the python3 in PATH. Root must
# leave no cache files in the user's checkout. Tests interrupt programs, which would inherit an
# ignored SIGINT if this script ran in the background.
readonly PYTEST_COMMAND=(env --default-signal PYTHONDONTWRITEBYTECODE=1 /usr/bin/python3
  -m pytest -p no:cacheprovider --numprocesses "$POOL_COUNT" --durations 10)
readonly CTEST_COMMAND=(ctest --timeout 900 --output-on-failure --no-tests=error)
readonly THREAD_SANITIZER_POOL_TESTS=(
  tests/pool/test_failover.py::test_clone_of_a_lost_host_restarts_elsewhere
  tests/pool/test_failover.py::test_fork_survives_two_successive_memory_servers
  tests/pool/test_guest_api.py::test_two_threads_fork_at_once
  tests/map/test_map.py::test_input_of_several_blocks_reaches_program_normalized
  tests/map/test_map.py::test_tasks_equal_standalone_runs_after_host_is_killed
  tests/pool/test_membership.py
  tests/pool/test_results.py::test_corrupt_replica_is_never_returned_and_is_restored
  tests/pool/test_reuse.py::test_clone_that_exits_right_after_delivery_leaves_its_host_warm
  tests/pool/test_tasks.py
  # It bounds the daemon's memory, to which the sanitizer adds. The pool stage runs it.
  --deselect tests/pool/test_tasks.py::test_unreceived_outputs_wait_on_disk
  tests/promises/test_random_faults.py
)

# Runs a command as root, and gives the files that it leaves in build directory $1 to the caller.
run_as_root() {
  local directory=$1 exit_status=0
  shift
  if ((EUID == 0)); then
    "$@"
    return
  fi
  sudo "$@" || exit_status=$?
  sudo chown --recursive "$(id --user):$(id --group)" "$directory"
  return "$exit_status"
}

# Runs the tests of build directory $1 except those that match $2. Further arguments are a command
# that wraps CTest.
run_unit_tests() {
  run_as_root "$1" "${@:3}" "${CTEST_COMMAND[@]}" --test-dir "$1" --exclude-regex "$2" \
    --parallel "$FLOCKFORK_JOB_COUNT"
}

# Runs job $1, a part of a stage that does not depend on the real clock. The remaining arguments are
# its command. The stage reports the outcome.
run_job() {
  local TIMEFORMAT="--- $1: the job took %0R s, %0U s of user and %0S s of system time"
  rm -f "build/$1.passed"
  if { time env --default-signal=INT "${@:2}"; } &>"build/$1.log"; then touch "build/$1.passed"; fi
}

report_job() {
  cat "build/$1.log"
  [[ -e build/$1.passed ]]
}

has_stage() { [[ " ${stages[*]} " == *" $1 "* ]]; }

# Compilers and emulators would take the cores, the memory and the disk from the tests that depend on
# the real clock, so all jobs end before the first such test. Those that use all cores run one at a
# time, on the cores that the long ones leave idle.
run_jobs() {
  if has_stage emulated; then run_job emulated-long scripts/emulator/run-tests.sh long & fi
  if has_stage sanitize; then
    run_job sanitize nice scripts/build-instrumented.sh sanitize
    # The simulator's tests take minutes under sanitizers.
    run_job simulator "${CTEST_COMMAND[@]}" --test-dir build-sanitize/tests/simulator \
      --parallel $(((FLOCKFORK_JOB_COUNT + 3) / 4)) &
  fi
  for stage in fuzz threads; do
    if has_stage "$stage"; then run_job "$stage" nice scripts/build-instrumented.sh "$stage"; fi
  done
  if has_stage emulated; then run_job emulated-short nice scripts/emulator/run-tests.sh short & fi
  if has_stage lint; then run_job lint nice -n 19 scripts/lint.sh; fi
  wait
}

run_lint_stage() { report_job lint; }

run_unit_stage() { run_unit_tests build '^$'; }

run_sanitize_stage() {
  report_job sanitize
  run_unit_tests build-sanitize ^simulator
}

run_simulator_stage() { report_job simulator; }

run_fuzz_stage() {
  report_job fuzz
  local -A fuzzer_pids
  for fuzzer in build-fuzz/fuzzers/*_fuzzer; do
    "$fuzzer" -max_total_time="$FUZZ_SECONDS" -verbosity=0 -print_final_stats=1 -print_funcs=0 \
      -artifact_prefix=build-fuzz/ >"$fuzzer.log" 2>&1 &
    fuzzer_pids[$fuzzer]=$!
  done
  for fuzzer in "${!fuzzer_pids[@]}"; do
    echo "--- $fuzzer"
    wait "${fuzzer_pids[$fuzzer]}" || { cat "$fuzzer.log" && false; }
    grep number_of_executed_units "$fuzzer.log"
  done
}

run_pool_stage() { run_as_root build "${PYTEST_COMMAND[@]}"; }

run_threads_stage() {
  report_job threads
  run_unit_tests build-threads '^$' scripts/thread-sanitizer/run.sh
  run_as_root build-threads scripts/thread-sanitizer/run.sh "${PYTEST_COMMAND[@]}" \
    "${THREAD_SANITIZER_POOL_TESTS[@]}"
}

run_emulated_stage() {
  local exit_status=0
  scripts/emulator/run-tests.sh parallel || exit_status=$?
  report_job emulated-short || exit_status=$?
  report_job emulated-long
  return "$exit_status"
}

stages=("$@")
((${#stages[@]} > 0)) || stages=("${ALL_STAGES[@]}")
for stage in "${stages[@]}"; do
  if [[ " ${ALL_STAGES[*]} " != *" $stage "* ]]; then
    echo "$0: unknown stage \"$stage\"; the stages are: ${ALL_STAGES[*]}" >&2
    exit 2
  fi
done

echo "=== dependencies: started at $SECONDS s"
scripts/install-dependencies.sh
echo "=== build: started at $SECONDS s"
scripts/build.sh all
echo "=== build: passed at $SECONDS s"

echo "=== jobs: started at $SECONDS s"
run_jobs
if has_stage sanitize; then stages+=(simulator); fi

failed_stages=()
for stage in "${stages[@]}"; do
  echo "=== $stage: started at $SECONDS s"
  # As part of a condition, the stage would run with errexit ignored.
  set +o errexit
  (set -o errexit && "run_${stage}_stage")
  exit_status=$?
  set -o errexit
  if ((exit_status == 0)); then
    echo "=== $stage: passed at $SECONDS s"
  else
    echo "=== $stage: FAILED at $SECONDS s with exit status $exit_status"
    failed_stages+=("$stage")
  fi
done

if ((${#failed_stages[@]} > 0)); then
  echo "$0: failed after $SECONDS s: ${failed_stages[*]}" >&2
  exit 1
fi
echo "All stages passed in $SECONDS s."
