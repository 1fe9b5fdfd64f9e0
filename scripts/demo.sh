#!/usr/bin/env bash
# Runs on a local pool, at a size that fits this machine. Times a fork of a process that holds a
# minimap2 index. Then aligns gzip reads through a resident minimap2 to a sorted, indexed CRAM with
# marked duplicates, and compares the result with that of minimap2 and samtools alone.
#
# Usage: scripts/demo.sh [--no-build]
set -euo pipefail
cd "$(dirname "$0")/.."

print_step() { printf '\n== %s\n' "$*"; }

exec_verbosely() {
  echo "\$ $*" >&2
  exec "$@"
}

# The caller builds, so that the files in the checkout do not belong to root.
if [[ ${1-} != --no-build ]]; then
  print_step "Installing dependencies and building"
  scripts/build.sh demo_programs
fi
if ((EUID != 0)); then
  echo "The local pool needs root for its network namespaces; continuing with sudo." >&2
  exec sudo "$PWD/scripts/demo.sh" --no-build
fi
export PATH=$PWD/build/bin:$PATH PYTHONDONTWRITEBYTECODE=1

clamp_value() {
  local value=$1 minimum=$2 maximum=$3
  echo $((value < minimum ? minimum : value > maximum ? maximum : value))
}

# Every host keeps its own copy of the index, which takes up to 8 MB per megabase. The clones, the
# standby and the reuse cache together get half of the available memory.
core_count=$(nproc)
available_mb=$(awk '/^MemAvailable:/ { print int($2 / 1000) }' /proc/meminfo)
clone_count=$(clamp_value $((core_count / 2)) 4 64)
megabase_count=$(clamp_value $((available_mb / 2 / (2 * clone_count + 2) / 8)) 1 $((core_count * 20)))
megabase_count=$(clamp_value "$megabase_count" 1 80)
link_mbit=$(clamp_value $((core_count * 125)) 250 1000)
slice_read_count=50000
pair_count=$((clone_count * slice_read_count / 2))

work_directory=$(mktemp -d /tmp/flockfork-demo.XXXXXX)
export FLOCKFORK_POOL=$work_directory/pool
stop_demo() {
  if [[ -v serve_pid ]] && kill "$serve_pid" 2>/dev/null; then wait "$serve_pid" || true; fi
  flockfork local down
  rm -rf "$work_directory"
}
trap stop_demo EXIT
source_directory=$PWD
cd "$work_directory"

print_step "Generating a genome of $megabase_count Mbp, its index, and $pair_count read pairs"
generate_genome --megabases "$megabase_count" >genome.fa
minimap2 -v 1 -x sr -t "$core_count" -d genome.mmi genome.fa
for mate in 1 2; do
  simulate_sample genome.fa 1 1 0 "$pair_count" "$mate" | gzip --fast >"r$mate.fq.gz"
done

print_step "Starting $((clone_count + 1)) hosts with $link_mbit Mbit/s links"
flockfork local up --hosts $((clone_count + 1)) --link-mbit "$link_mbit"

print_step "Timing a fork of the aligner onto $clone_count hosts that have never seen the index"
figures=$("$source_directory/bench/fork_benchmark.py" --existing-pool --link-mbit "$link_mbit" \
  --clones "$clone_count" --workload align --reference "$PWD/genome.mmi" \
  --slice-reads "$slice_read_count" --summary)

print_step "Loading the index once, into unmodified minimap2"
aligner=(minimap2 -v 1 -ax sr genome.mmi)
exec {ready_fd}< <(exec_verbosely flockfork serve genome -- "${aligner[@]}" '{1}' '{2}')
serve_pid=$!
read -r -u "$ready_fd"

print_step "Aligning gzip reads to a sorted, marked and indexed CRAM on $clone_count hosts"
(exec_verbosely flockfork map --parent genome --clones "$clone_count" \
  --input r1.fq.gz --input r2.fq.gz --sort --mark-duplicates \
  --reference genome.fa --output sample.cram --flagstat sample.flagstat)

print_step "Checking the result against minimap2 and samtools alone"
"${aligner[@]}" -t "$core_count" r1.fq.gz r2.fq.gz | samtools view -1 -o plain.bam
samtools sort --reference genome.fa --write-index -o plain.cram plain.bam
# Prints the records of the file $1, or of its region $2, without what the marking has added.
print_alignments() {
  samtools view --reference genome.fa --remove-flags DUP --remove-tag MC,MQ "$@"
}
cmp <(print_alignments plain.cram) <(print_alignments sample.cram)
# A region query reads the index.
region=contig1:250000-750000
cmp <(print_alignments plain.cram "$region") <(print_alignments sample.cram "$region")
cmp <(samtools flagstat sample.cram) sample.flagstat
record_count=$(samtools view --count sample.cram)

# samtools breaks ties differently, so only the counts are equal. The tests compare with Picard.
count_duplicates() {
  samtools view --count --require-flags DUP --exclude-flags UNMAP,SECONDARY,SUPPLEMENTARY "$1"
}
duplicate_count=$(count_duplicates sample.cram)
expected_count=$(samtools fixmate -m -u plain.bam - | samtools sort -u | samtools markdup -u - - |
  count_duplicates -)
if ((duplicate_count != expected_count)); then
  echo "sample.cram has $duplicate_count duplicates, but samtools marks $expected_count" >&2
  exit 1
fi

print_step "Result"
echo "$figures"
printf '%-15s%s\n' "Marked CRAM" "$record_count records, equal to a plain run's in content and order"
printf '%-15s%s\n' "Duplicates" "$duplicate_count reads, as many as samtools markdup finds"
