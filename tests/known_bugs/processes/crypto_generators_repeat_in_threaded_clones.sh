#!/bin/bash
# Defect: a clone of a parent with a second thread keeps the process ID and runs no fork handler, so
#   the nonce generator of libgcrypt, which is safe after fork(2), gives all members the same bytes.
# Expected: different bytes in each member, as in 0.5.0, or -ENOTSUP that names the library.
# CONTROL=1 forks without a second thread.
. "$(dirname "$0")/../setup.sh" --hosts 3
. "$helper_directory/guests.sh"
build_guest <<'EOF'
#include <dlfcn.h>
static void* wait_forever(void* argument) { for (;;) pause(); }
int main(int argument_count, char** arguments) {
  pthread_t thread;
  if (atoi(arguments[1]) == 0) pthread_create(&thread, NULL, wait_forever, NULL);
  void* library = dlopen("libgcrypt.so.20", RTLD_NOW);
  if (library == NULL) return 2;
  ((char* (*)(char*))dlsym(library, "gcry_check_version"))(NULL);
  void (*create_nonce)(void*, size_t) = dlsym(library, "gcry_create_nonce");
  unsigned long values[3];
  create_nonce(values, 8);
  ff_cluster* cluster;
  int id = ff_fork(&(ff_fork_options){.clone_count = 2, .timeout_ms = 30000}, &cluster);
  if (id < 0) return puts(ff_get_last_error()), id == -ENOTSUP && strstr(ff_get_last_error(), "gcrypt") ? 0 : 2;
  create_nonce(values, 8);
  if (id > 0) commit_and_exit(cluster, values, 8);
  for (int member = 1; member <= 2; ++member) read_result_or_exit(cluster, member, &values[member], 8);
  printf("%016lx %016lx %016lx\n", values[0], values[1], values[2]);
  return values[0] == values[1] || values[0] == values[2] || values[1] == values[2];
}
EOF
run_guest "${CONTROL:-0}"
