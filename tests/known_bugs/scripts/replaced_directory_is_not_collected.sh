#!/bin/bash
# Defect: a file that a directory's rename moves over a deleted one of equal size and modification time counts as an
# unchanged copy. It is not collected, and the parent deletes the original.
# Expected: the file is collected.
. "$(dirname "$0")/../setup.sh" --hosts 2
printf '>read\nACGT\n' >reads.fa
mkdir results
echo original >results/table.txt
timeout 240 flockfork map --clones 1 --input reads.fa --output out.txt --collect-directory parts -- python3 -c 'import os, sys
print(open(sys.argv[1]).read())
assert os.system("cp -a results staging && rm -r results && mv staging results") == 0' '{}' || exit 2
check_equal "collected file" original "$(cat parts/000000/table.txt)"
exit "$exit_status"
