#!/bin/bash
# Defect: on a host that lacks the working directory, os.path.exists and glob find nothing in an item of Python's map.
# Expected: the parent's results, or an exception. The control shares the directory.
. "$(dirname "$0")/../setup.sh" --hosts 2
mkdir -p job/sample && touch job/sample/file.txt || exit 2
script='import flockfork, glob, os
def find_file(_): return os.path.exists("file.txt"), glob.glob("*.txt")
try: print(list(flockfork.map(find_file, [0], clone_count=1)) == [find_file(0)])
except OSError: print("error")'
result=$(run_in_private_directory flockfork run -- python3 -c "$script") || exit 2
[ "$result" = error ] && [ "${CONTROL:-0}" != 1 ] && exit 0
check_equal "results equal the parent's" True "$result"
exit "$exit_status"
