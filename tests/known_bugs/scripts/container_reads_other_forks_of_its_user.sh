#!/bin/bash
# Defect: a container that can run `flockfork map` can also read the results of its user's other forks.
# Expected: it cannot. The control binds only the guest socket.
. "$(dirname "$0")/../setup.sh" --hosts 2
fork_id=$(timeout 240 flockfork run -- /usr/bin/python3 -c '
import flockfork
with flockfork.fork(1, timeout=120) as cluster:
    if cluster.is_clone:
        cluster.commit_result(b"value")
print(cluster.fork_id)') || exit 2
bound_path=$FLOCKFORK_POOL/host0${CONTROL:+/guest.sock}
run_in_container() {
  bwrap --unshare-all --ro-bind / / --proc /proc --dev /dev --tmpfs "$PWD" --bind "$bound_path" "$bound_path" \
    --unsetenv FLOCKFORK_POOL --setenv FLOCKFORK_SOCKET "$FLOCKFORK_POOL/host0/guest.sock" "$@"
}
run_in_container flockfork --version >/dev/null || exit 2
actual=$(run_in_container sh -c "flockfork results $fork_id --output-directory results >&2 && cat results/*")
check_equal "result in the container" "" "$actual"
exit "$exit_status"
