#!/bin/bash
# Defect: with a BAM input, `minimap2 -y` writes PAF without the reads' tags, and map exits 0 without a warning.
# Expected: the tags, or a message that names them. The control converts the input with `samtools fastq -T`.
. "$(dirname "$0")/../setup.sh" --hosts 2
generate_lanes
sed '1~4s/$/\tRX:Z:ACGT/' a_1.fq | samtools import -T RX -o reads.bam -0 - || exit 2
samtools view -h reads.bam | awk -v OFS='\t' '!/^@/ { $2 = 4 } 1' | samtools view -b -o input || exit 2
[ "$CONTROL" != 1 ] || samtools fastq -T RX reads.bam >input || exit 2
timeout 120 flockfork map --clones 1 --input input --output actual.paf -- minimap2 -y -x sr ref.fa {} 2>error.txt
map_status=$?
grep '^flockfork.*tags' error.txt && exit 0
[ $map_status = 0 ] && [ -s actual.paf ] || exit 2
check_equal "rows without an RX tag" 0 "$(grep -vc RX:Z: actual.paf)"
exit "$exit_status"
