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
# Debian's modules belong to /usr/bin/python3, which need not be the python3 in PATH. Each worker
# runs a pool of several daemons. Root must leave no cache files in the user's checkout. Tests
# interrupt programs, which would inherit an ignored SIGINT if this script ran in the background.
readonly PYTEST_COMMAND=(env --default-signal PYTHONDONTWRITEBYTECODE=1 /usr/bin/python3
  -m pytest -p no:cacheprovider --numprocesses $((FLOCKFORK_JOB_COUNT / 2)) --durations 10)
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

# Starts job $1, a part of a stage that does not depend on the real clock, once job $2 (if not empty)
# has ended. The remaining arguments are its command.
start_background_job() {
  local TIMEFORMAT="--- $1: the background job took %0R s, %0U s of user and %0S s of system time"
  rm -f "build/$1.passed"
  : >"build/$1.log"
  {
    [[ -z $2 ]] || tail --follow --pid="${background_pids[$2]}" /dev/null
    time env --default-signal=INT "${@:3}"
  } &>"build/$1.log" && touch "build/$1.passed" &
  background_pids[$1]=$!
}

# Jobs that use all cores run one at a time, on the cores that the tests leave idle.
enqueue_batch_job() {
  start_background_job "$1" "$last_batch_job" chrt --idle 0 "${@:2}"
  last_batch_job=$1
}

# A stage is a subshell, so it cannot use `wait`.
wait_for_background_job() {
  tail --lines=+1 --follow --pid="${background_pids[$1]}" "build/$1.log"
  [[ -e build/$1.passed ]]
}

run_lint_stage() { wait_for_background_job lint; }

run_unit_stage() { run_unit_tests build '^$'; }

run_sanitize_stage() {
  wait_for_background_job sanitize
  run_unit_tests build-sanitize ^simulator
}

run_simulator_stage() { wait_for_background_job simulator; }

run_fuzz_stage() {
  wait_for_background_job fuzz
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
  wait_for_background_job threads
  run_unit_tests build-threads '^$' scripts/thread-sanitizer/run.sh
  run_as_root build-threads scripts/thread-sanitizer/run.sh "${PYTEST_COMMAND[@]}" \
    "${THREAD_SANITIZER_POOL_TESTS[@]}"
}

run_emulated_stage() {
  local exit_status=0
  scripts/emulator/run-tests.sh parallel || exit_status=$?
  wait_for_background_job emulated-short || exit_status=$?
  wait_for_background_job emulated-long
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

declare -A background_pids
last_batch_job=""
for stage in "${stages[@]}"; do
  case $stage in
    lint) enqueue_batch_job lint scripts/lint.sh ;;
    fuzz | threads) enqueue_batch_job "$stage" scripts/build-instrumented.sh "$stage" ;;
    sanitize)
      enqueue_batch_job sanitize scripts/build-instrumented.sh sanitize
      # The simulator's tests take minutes under sanitizers, so their result is reported last.
      start_background_job simulator sanitize nice "${CTEST_COMMAND[@]}" \
        --test-dir build-sanitize/tests/simulator --parallel $(((FLOCKFORK_JOB_COUNT + 3) / 4))
      stages+=(simulator)
      ;;
    emulated)
      start_background_job emulated-long "" scripts/emulator/run-tests.sh long
      # The shards end at different times, so later batch jobs do not wait for them.
      start_background_job emulated-short "$last_batch_job" \
        nice -n 19 scripts/emulator/run-tests.sh short
      ;;
  esac
done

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
