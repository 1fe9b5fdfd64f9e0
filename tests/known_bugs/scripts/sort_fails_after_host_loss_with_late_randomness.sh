#!/bin/bash
# Defect: map --sort into a FIFO fails if a host is lost during the merge, and a program without a profile aligns at random only beyond the split check's sample.
# Expected: a fault of another host only delays a job.
# Symptom: differently when it ran again
# Race: the host must be lost during the merge.
. "$(dirname "$0")/../setup.sh" --hosts 3
seq -f $'>read%g\nACGT' 40000 >reads.fa
cat >align.py <<'PYTHON'
import random, sys
names = open(sys.argv[1]).read().split()[::2]
print("@SQ\tSN:ref\tLN:100000")
for name in names:
    generator = random.Random(None if len(name) == 10 and not name.endswith("1") else name)
    position = 1 + generator.getrandbits(16)
    print(name[1:], 0, "ref", position, 60, "4M", "*", 0, 0, "ACGT", "*", "XR:Z:" + generator.randbytes(400).hex(), sep="\t")
PYTHON
mkfifo out.bam
timeout 240 flockfork map --clones 2 --input reads.fa --sort --output out.bam -- python3 align.py {} 2>map.log &
map_pid=$!
timeout 240 sh -c 'exec <out.bam
  head -c 100000
  [ "${CONTROL:-0}" = 1 ] || flockfork local fault host2 kill >/dev/null
  cat' >actual.bam
wait $map_pid
check_equal "status of map" 0 $?
grep '^flockfork' map.log | tail -n 1
check_equal "primary record count" 40000 "$(samtools view -F 0x900 actual.bam 2>/dev/null | wc -l)"
exit "$exit_status"
