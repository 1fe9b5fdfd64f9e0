#!/bin/bash
# Defect: a container that has the daemon's sockets, but not a private directory, lists its user's resident parent outside
#   and runs a job on it. The output has the sequence names of a reference in that directory, and alignments to it.
#   CONTROL=1 omits admin.sock.
# Expected: the container gets nothing from the hidden directory. docs/containers.md permits such jobs, without this caveat.
. "$(dirname "$0")/../setup.sh" --hosts 3
. "$helper_directory/hosts.sh"
unset FLOCKFORK_ASSUME_INDEPENDENT

generate_lanes
mkdir private sandbox
write_reference private_assembly 1 private/genome.fa
cp a_1.fq sandbox/
start_parent genome --host host0 -- minimap2 -ax sr "$work_directory/private/genome.fa" {}
socket_directory=$FLOCKFORK_POOL/host1
sockets=(--bind "$socket_directory/guest.sock" /run/flockfork/guest.sock)
is_control || sockets+=(--bind "$socket_directory/admin.sock" /run/flockfork/admin.sock)
run_in_container() {
  timeout 50 flockfork local exec host1 -- env -u FLOCKFORK_POOL -u FLOCKFORK_SOCKET -u TMPDIR bwrap --unshare-all --ro-bind /usr /usr --symlink usr/bin /bin \
    --symlink usr/lib /lib --symlink usr/lib64 /lib64 --tmpfs /tmp --ro-bind "$PREFIX" "$PREFIX" --proc /proc --dev /dev \
    "${sockets[@]}" --bind "$work_directory/sandbox" /data --chdir /data "$@"
}
run_in_container test ! -e "$work_directory/private" || fail_setup "the container does not start, or sees the directory"
run_in_container flockfork parents
run_in_container flockfork map --parent genome --clones 2 --input a_1.fq --output output.sam 2>map.err
map_status=$?
kill "$serve_pid"; wait "$serve_pid"
is_control && refusal='listens on /run/flockfork/admin' || refusal='container (can|may)|in a container is|no resident parent'
[ $map_status = 0 ] || accept_failure map.err "$refusal"
check_equal "header lines with the hidden reference's name" 0 "$(grep -c '^@SQ.*private_assembly' sandbox/output.sam)"
exit "$exit_status"
