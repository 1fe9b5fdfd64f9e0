#!/bin/bash
# Defect: while another thread runs a slow constructor in dlopen, ff_fork waits for the dynamic linker's lock
#   before it starts its timeout. With timeout_ms=2000 it returns after 10 s.
# Expected: ff_fork returns within its timeout and the documented 2 s.
# CONTROL=1 makes that thread sleep outside dlopen.
. "$(dirname "$0")/../setup.sh" --hosts 2
. "$helper_directory/guests.sh"
build_guest -shared -fPIC <<'EOF'
__attribute__((constructor)) static void load_index(void) { sleep(11); }
EOF
mv guest plugin.so
build_guest <<'EOF'
#include <dlfcn.h>
static void* load_plugin(void* is_control) { return is_control ? sleep(11), NULL : dlopen("./plugin.so", RTLD_NOW); }
int main(int argument_count, char** arguments) {
  pthread_t thread;
  pthread_create(&thread, NULL, load_plugin, (void*)atol(arguments[1]));
  sleep(1);
  ff_cluster* cluster;
  time_t start_time = time(NULL);
  int id = ff_fork(&(ff_fork_options){.clone_count = 1, .timeout_ms = 2000}, &cluster);
  if (id > 0) _exit(0);
  printf("ff_fork returned %d after %ld s\n", id, time(NULL) - start_time), fflush(stdout);
  _exit(time(NULL) - start_time > 6 ? 1 : id == 0 || id == -ETIMEDOUT ? 0 : 2);
}
EOF
run_guest "${CONTROL:-0}"
