#!/bin/bash
# Defect: the attempt fails if a fork(2) child reads unfetched pages that another thread unmapped during that call.
# Expected: the child reads the pages. This script has no control.
# Symptom: discarded or remapped address
# Race: the unmap must overlap a fork.
state_directory=$(realpath "$(dirname "$0")/../../state")
. "$(dirname "$0")/../setup.sh" --hosts 2
cc -D_GNU_SOURCE -pthread -I"$state_directory" "$state_directory/memory/fork_beside_discard.c" -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
actual=$(timeout 240 flockfork run -- ./guest munmap) || exit 2
check_equal "failure reason" "" "$actual"
exit "$exit_status"
