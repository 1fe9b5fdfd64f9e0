#!/bin/bash
# Defect: clones that keep their process ID reseed only the default library context of OpenSSL 3.
#   RAND_bytes_ex with an OSSL_LIB_CTX of the program gives the parent and all clones the same bytes.
# Expected: different bytes in each member, or -ENOTSUP that names OpenSSL.
# CONTROL=1 forks without a second thread.
. "$(dirname "$0")/../setup.sh" --hosts 4
. "$helper_directory/guests.sh"
build_guest -lcrypto <<'EOF'
#include <openssl/crypto.h>
#include <openssl/rand.h>
static void* wait_forever(void* argument) { for (;;) pause(); }
int main(int argument_count, char** arguments) {
  pthread_t thread;
  if (atoi(arguments[1]) == 0) pthread_create(&thread, NULL, wait_forever, NULL);
  OSSL_LIB_CTX* context = OSSL_LIB_CTX_new();
  uint64_t values[4];
  if (RAND_bytes_ex(context, (void*)values, 8, 0) != 1) return 2;
  ff_cluster* cluster;
  int id = ff_fork(&(ff_fork_options){.clone_count = 3, .timeout_ms = 30000}, &cluster);
  if (id < 0) return puts(ff_get_last_error()), id == -ENOTSUP && strstr(ff_get_last_error(), "OpenSSL") ? 0 : 2;
  if (RAND_bytes_ex(context, (void*)values, 8, 0) != 1) return 2;
  if (id > 0) commit_and_exit(cluster, values, 8);
  int has_duplicate = 0;
  for (int member = 0; member <= 3; ++member) {
    if (member > 0) read_result_or_exit(cluster, member, &values[member], 8);
    printf("member %d: %016lx\n", member, values[member]);
    for (int other = 0; other < member; ++other) has_duplicate |= values[other] == values[member];
  }
  return has_duplicate;
}
EOF
run_guest "${CONTROL:-0}"
