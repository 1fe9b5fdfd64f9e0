#!/bin/bash
# Defect: a library's constructor calls ff_fork during dlopen, in a process with one thread. The clone gets a new
#   thread ID, and the dynamic linker's lock keeps the old owner. The clone hangs in exit, or its next dlopen.
# Expected: the clone exits, as a fork(2) child does, whose C library resets that lock.
# CONTROL=1 calls the same function after dlopen has returned.
. "$(dirname "$0")/../setup.sh" --hosts 2
. "$helper_directory/guests.sh"
build_guest -shared -fPIC <<'EOF'
void run_fork(void) {
  ff_cluster* cluster;
  int id = ff_fork(&(ff_fork_options){.clone_count = 1, .timeout_ms = 30000}, &cluster);
  if (id > 0) return;
  if (id < 0) puts(ff_get_last_error()), exit(id == -ENOTSUP && strstr(ff_get_last_error(), "dlopen") ? 0 : 2);
  int success_count = ff_join_clones(cluster, 20000);
  printf("ff_join_clones: %d\n", success_count);
  exit(success_count == 1 ? 0 : success_count == -ETIMEDOUT ? 1 : 2);
}
__attribute__((constructor)) static void initialize_plugin(void) {
  if (atoi(getenv("CONTROL")) == 0) run_fork();
}
EOF
mv guest plugin.so
build_guest <<'EOF'
#include <dlfcn.h>
int main(void) {
  void* plugin = dlopen("./plugin.so", RTLD_NOW);
  if (plugin == NULL) return 2;
  if (atoi(getenv("CONTROL")) != 0) ((void (*)(void))dlsym(plugin, "run_fork"))();
  return 0;
}
EOF
export CONTROL=${CONTROL:-0}
run_guest
