/* Actions, masks, alternate stacks and pending signals survive. */
#include "state.h"

static char signal_stacks[2][65536];
static _Thread_local char* expected_stack;
static _Thread_local volatile sig_atomic_t received_value;
static pthread_barrier_t barrier;
static pthread_t thread;

static void record_signal(int signal_number, siginfo_t* information, void* context) {
  EXPECT((size_t)((char*)&context - expected_stack) < sizeof signal_stacks[0]);
  received_value = received_value * 10 + information->si_value.sival_int;
  (void)signal_number;
}

static void change_mask(int how, int signal_number) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, signal_number);
  EXPECT(pthread_sigmask(how, &signals, NULL) == 0);
}

static void install_stack(char* stack) {
  expected_stack = stack;
  EXPECT(sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = sizeof signal_stacks[0]}, NULL) == 0);
}

static void* receive_signal(void* argument) {
  install_stack(signal_stacks[1]);
  pthread_barrier_wait(&barrier);
  pthread_barrier_wait(&barrier);
  EXPECT(received_value == 0);
  change_mask(SIG_UNBLOCK, SIGTRAP);
  EXPECT(received_value == 3);
  return argument;
}

static void verify(bool is_clone) {
  (void)is_clone;
  struct sigaction action;
  EXPECT(sigaction(SIGPIPE, NULL, &action) == 0 && action.sa_handler == SIG_DFL);
  EXPECT(raise(SIGTERM) == 0 && received_value == 0);
  change_mask(SIG_UNBLOCK, SIGTRAP);
  change_mask(SIG_UNBLOCK, SIGRTMIN);
  EXPECT(received_value == 12);
  pthread_barrier_wait(&barrier);
  EXPECT(pthread_join(thread, NULL) == 0);
}

int main(void) {
  const struct sigaction action = {.sa_sigaction = record_signal,
                                   .sa_flags = SA_SIGINFO | SA_ONSTACK};
  EXPECT(sigaction(SIGRTMIN, &action, NULL) == 0 && sigaction(SIGTRAP, &action, NULL) == 0);
  signal(SIGTERM, SIG_IGN);
  signal(SIGPIPE, SIG_DFL);
  install_stack(signal_stacks[0]);
  change_mask(SIG_BLOCK, SIGRTMIN);
  change_mask(SIG_BLOCK, SIGTRAP);
  pthread_barrier_init(&barrier, NULL, 2);
  thread = start_thread(receive_signal, NULL);
  pthread_barrier_wait(&barrier);
  EXPECT(sigqueue(getpid(), SIGRTMIN, (union sigval){1}) == 0);
  EXPECT(sigqueue(getpid(), SIGRTMIN, (union sigval){2}) == 0);
  EXPECT(pthread_sigqueue(thread, SIGTRAP, (union sigval){3}) == 0);
  fork_and_verify(verify);
}
