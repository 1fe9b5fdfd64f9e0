#!/bin/bash
# map exits 0 with other lines than a plain run if only records beyond its sample show the dependence.
# Expected: the lines of a plain run, or a refusal.
. "$(dirname "$0")/../setup.sh" --hosts 3
python3 - <<'PYTHON'
import os, random
generator = random.Random(1)
with open("reads.fq", "w") as reads_file:
    for index in range(20000):
        name = index if os.environ.get("CONTROL") else index % 10000
        reads_file.write(f"@read{name}\n{''.join(generator.choices('ACGT', k=100))}\n+\n{'I' * 100}\n")
PYTHON
echo 'NR % 4 == 1 && !seen[$1]++' >deduplicate.awk
echo "NR % 4 == 1 && NR <= ${CONTROL:+1}40000" >limit.awk
for script in deduplicate.awk limit.awk; do
  flockfork map --clones 2 --input reads.fq --output out.txt -- awk -f $script {} || continue
  check_equal "line count of $script" "$(awk -f $script reads.fq | wc -l)" "$(wc -l <out.txt)"
done
exit "$exit_status"
