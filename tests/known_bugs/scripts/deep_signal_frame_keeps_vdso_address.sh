#!/bin/bash
# Defect: the frame of a signal handler that uses over 64 KiB of stack keeps an address in the vDSO at which another CPU model starts no instruction.
# Expected: the clone's frame has another address. The control uses 1 KiB.
state_directory=$(realpath "$(dirname "$0")/../../state")
. "$(dirname "$0")/../setup.sh" --hosts 3
cat >guest.c <<'C'
#define main verify_shallow_handler
#include "interrupted_vdso.c"
#undef main
static void wait_on_deep_stack(int number, siginfo_t* information, void* context) {
  volatile char padding[getenv("CONTROL") ? 1 << 10 : 128 << 10];
  padding[0] = 0;
  wait_in_handler(number, information, context);
}
int main(void) {
  interrupted_address = find_patched_instruction();
  EXPECT(interrupted_address != 0);
  sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = wait_on_deep_stack, .sa_flags = SA_SIGINFO}, NULL);
  start_thread(raise_signal, NULL);
  while (saved_address == NULL) sched_yield();
  ff_cluster* cluster;
  if (fork_clones(1, &cluster) > 0) _exit(*saved_address == interrupted_address);
  printf("%d\n", ff_join_clones(cluster, -1));
}
C
cc -D_GNU_SOURCE -pthread -I"$state_directory" guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
actual=$(timeout 240 flockfork run -- ./guest) || exit 2
check_equal "succeeded clones" 1 "$actual"
exit "$exit_status"
