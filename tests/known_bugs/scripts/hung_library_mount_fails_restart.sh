#!/bin/bash
# Defect: no clone can restart while the server of a loaded library hangs, if the type of its shared file system is not known
#   to have the same inode numbers on all hosts.
# Expected: the clone restarts, since it opens no file. The control leaves the server running.
# Symptom: no host could restart the clone
[ -n "$HAS_MOUNT_NAMESPACE" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount bash "$0" "$@"
mount_directory=$(mktemp -d) && mkdir "$mount_directory"/{export,software,private} || exit 2
echo 'int get_value(void) { return 42; }' | cc -shared -fPIC -xc - -o "$mount_directory/export/libvalue.so" || exit 2
sed 's/attr_timeout=0/attr_timeout=0, subtype="sshfs"/' "$(dirname "$0")/../../files/mirror_file_system.py" |
  sed 's/allow_other=True/allow_other=True, foreground=True/' >"$mount_directory/server.py"
/usr/bin/python3 "$mount_directory/server.py" "$mount_directory/export" "$mount_directory/software" &
server_pid=$! && disown
for _ in $(seq 100); do [ -e "$mount_directory/software/libvalue.so" ] && break; sleep 0.1; done
. "$(dirname "$0")/../setup.sh" --hosts 4 --host-directory "$mount_directory/private" --set restart_timeout_seconds=8
trap 'kill -CONT "$server_pid"; flockfork local down >/dev/null; kill -KILL "$server_pid"; umount -l "$mount_directory/software"; rm -rf "$work_directory" "$mount_directory"' EXIT
. "$helper_directory/guests.sh"
build_guest -ldl <<'C'
#include <dlfcn.h>
int main(int argument_count, char** arguments) {
  int (*get_value)(void) = dlsym(dlopen(arguments[1], RTLD_NOW), "get_value");
  ff_cluster* cluster;
  int id = ff_fork(&(ff_fork_options){.clone_count = 1, .timeout_ms = 20000}, &cluster);
  if (id < 0) return fprintf(stderr, "%s\n", ff_get_last_error()), 2;
  if (id == 0) return puts(ff_get_fork_id(cluster)) < 0;
  while (ff_get_attempt(cluster) == 1) pause();
  int value = get_value();
  commit_and_exit(cluster, &value, sizeof value);
}
C
fork_id=$(flockfork local exec host0 -- ./guest "$mount_directory/software/libvalue.so") || fail_setup "ff_fork failed"
sleep 2  # The standby completes its copy.
[ "${CONTROL:-0}" = 1 ] || kill -STOP "$server_pid"
flockfork local fault "$(flockfork inspect "$fork_id" --json | jq -r '.members[0].host')" restart >/dev/null
flockfork wait "$fork_id" --timeout 40
check_equal "exit status of wait" 0 $?
flockfork inspect "$fork_id" --json | jq -r '.members[0].failure_reason'
exit "$exit_status"
