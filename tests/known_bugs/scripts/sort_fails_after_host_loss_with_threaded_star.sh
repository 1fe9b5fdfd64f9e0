#!/bin/bash
# Defect: map --sort of a vouched STAR command with threads and a fixed seed fails if a host is lost during the merge, with the advice to fix the seed.
# Expected: a fault of another host only delays a job.
. "$(dirname "$0")/../setup.sh" --hosts 3
# Without FLOCKFORK_POOL, the command uses only its own daemon, as on separate machines.
flockfork_on_host0=(timeout 240 flockfork local exec host0 -- env -u FLOCKFORK_POOL flockfork)
python3 - <<'PYTHON' || exit 2
import random
generator = random.Random(1)
generate_bases = lambda count: "".join(generator.choices("ACGT", k=count))
repeat = generate_bases(20000)
open("ref.fa", "w").write(">ref\n" + "".join(generate_bases(8000) + repeat for _ in range(4)) + "\n")
with open("reads.fq", "w") as reads:
    for index in range(40000):
        qualities = "".join(generator.choices("0123456789ABCDEFGHI", k=100))
        reads.write(f"@read{index}\n{repeat[generator.randrange(19900):][:100]}\n+\n{qualities}\n")
PYTHON
STAR --runMode genomeGenerate --genomeDir star --genomeFastaFiles ref.fa --genomeSAindexNbases 7 &>/dev/null || exit 2
mkfifo out.bam
# The small input buffer spreads each of these small tasks over several threads.
"${flockfork_on_host0[@]}" map --clones 2 --input reads.fq --sort --output out.bam -- STAR --runThreadN 3 --runRNGseed 1 \
  --outMultimapperOrder Random --limitIObufferSize 150000 50000000 --genomeDir star --outStd SAM --readFilesIn {} 2>map.log &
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
