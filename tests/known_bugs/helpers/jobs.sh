# shellcheck shell=bash disable=SC2034  # The scripts read its variables.
# Submits and inspects jobs.

stores=store0,store1,store2

get_job_field() { flockfork inspect "$1" --json | jq -r ".$2"; }  # Arguments: job ID, field.

has_job_state() { [ "$(get_job_field "$1" state)" = "$2" ]; }

count_records() { samtools view -c "$1" 2>/dev/null || echo none; }

serve_minimap2() {  # Starts the detached parent "genome" for one input. Arguments: options of serve.
  timeout 60 flockfork serve genome --detach "$@" -- minimap2 -t1 -ax sr ref.fa {} &>serve.log ||
    fail_setup "serve: $(cat serve.log)"
}

list_hosts() { flockfork hosts --json | jq -r '.[].host'; }

list_image_hosts() {  # Prints the hosts that have a replica of part 0 of a stored image.
  sed -n 's/.* stored on \(host[0-9]*\) and \(host[0-9]*\).*/\1\n\2/p' "$FLOCKFORK_POOL"/host*/log
}

cut_links_to_hosts() {  # Argument: a host. It keeps its links to etcd. Changes only its network namespace.
  local address
  for address in $(flockfork local status --json |
    jq -r --arg host "$1" '.[] | select(.host != $host and (.host | startswith("host"))) | .address'); do
    flockfork local exec "$1" -- ip route add blackhole "$address" || exit 2
  done
}

generate_reads() {  # Arguments: read count, path.
  awk -v count="$1" 'BEGIN { for (i = 0; i < 25; ++i) { b = b "ACGTAC"; q = q "IIIIII" }
    for (i = 0; i < count; ++i) printf "@r%d\n%s\n+\n%s\n", i, b, q }' >"$2"
}

build_aligner() {  # Sets `aligner`, a command that takes $1 microseconds for 100 reads.
  local program='open(INPUT, $ARGV[1]) or die; while (<INPUT>) { print; select(undef, undef, undef, $ARGV[0] / 1e6) if $. % 400 == 0 }'
  aligner=(perl -e "$program" "$1" '{}')
}

list_job_ids() { timeout 60 flockfork jobs "$@" | awk '/^j/ { print $1 }'; }

has_running_job() { [ -n "$(list_job_ids --state running)" ]; }

serve_detached_parent() {  # Stores minimap2 as "genome". Further arguments are options of serve.
  [ -e ref.fa ] || generate_lanes
  timeout 60 flockfork serve genome --detach "$@" -- minimap2 -ax sr ref.fa {} &>serve.log || exit 2
}

submit_job() {  # Arguments: the job's key, and further options. Prints the job's ID.
  timeout 60 flockfork map --detach --job-key "$1" --parent genome --clones 1 --input a_1.fq \
    --output "$1.sam" "${@:2}"
}
