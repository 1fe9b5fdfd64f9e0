/* The capture stops each thread with SIGURG. The program's own are neither lost nor duplicated. */
#include "state.h"

static _Thread_local volatile sig_atomic_t received_value;
static pthread_barrier_t barrier;
static pthread_t threads[2];

static void record_signal(int signal_number, siginfo_t* information, void* context) {
  (void)signal_number, (void)context;
  received_value = received_value * 10 + (information->si_code == SI_QUEUE ? 1 : 2);
}

static void change_mask(int how) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGURG);
  EXPECT(pthread_sigmask(how, &signals, NULL) == 0);
}

static void* count_signals(void* argument) {
  (void)argument;
  pthread_barrier_wait(&barrier);
  change_mask(SIG_UNBLOCK);
  return (void*)(intptr_t)received_value; /* NOLINT(performance-no-int-to-ptr) */
}

static void verify(bool is_clone) {
  (void)is_clone;
  change_mask(SIG_UNBLOCK);
  EXPECT(received_value == 1);
  pthread_barrier_wait(&barrier);
  for (intptr_t index = 0; index < 2; ++index) {
    void* value = NULL;
    EXPECT(pthread_join(threads[index], &value) == 0 && (intptr_t)value == index);
  }
}

int main(void) {
  const struct sigaction action = {.sa_sigaction = record_signal, .sa_flags = SA_SIGINFO};
  EXPECT(sigaction(SIGURG, &action, NULL) == 0);
  change_mask(SIG_BLOCK);
  pthread_barrier_init(&barrier, NULL, 3);
  for (int index = 0; index < 2; ++index) threads[index] = start_thread(count_signals, NULL);
  EXPECT(pthread_sigqueue(threads[1], SIGURG, (union sigval){0}) == 0);
  EXPECT(sigqueue(getpid(), SIGURG, (union sigval){0}) == 0);
  fork_and_verify(verify);
}
