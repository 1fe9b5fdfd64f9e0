#!/bin/bash
# Defect: a clone forks while another thread is inside the vDSO's clock_gettime. In the nested clone,
#   that call adds the new time namespace's offset to the old host time, so CLOCK_MONOTONIC goes back.
# Expected: monotonic clocks never go back, and vDSO calls in progress finish correctly.
# CONTROL=1 makes the same fork from the first parent.
. "$(dirname "$0")/../setup.sh" --hosts 3
. "$helper_directory/guests.sh"
build_guest <<'EOF'
#include <semaphore.h>
#include <signal.h>
// Each thread waits in a signal handler at a random instruction, as in a garbage collector's pause.
// Threads that just run show the defect too, in about one of eight forks.
enum { THREAD_COUNT = 300 };
static atomic_long max_step_back_ns;
static atomic_int is_released;
static sem_t parked, released;
static void wait_for_release(int signal_number) { sem_post(&parked), sem_wait(&released); }
static void* read_clock(void* argument) {
  timer_t timer;
  timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGUSR1, ._sigev_un._tid = gettid()}, &timer);
  timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, 300000}}, NULL);
  for (long previous_ns = 0, now_ns; !is_released; previous_ns = now_ns) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    now_ns = now.tv_sec * 1000000000L + now.tv_nsec;
    if (previous_ns - now_ns > max_step_back_ns) max_step_back_ns = previous_ns - now_ns;
  }
  timer_delete(timer);
  return argument;
}
static long fork_beside_clock_reads(void) {
  pthread_t threads[THREAD_COUNT];
  is_released = 0;
  for (int index = 0; index < THREAD_COUNT; ++index) {
    if (pthread_create(&threads[index], NULL, read_clock, NULL) != 0) exit(2);
    sem_wait(&parked);
  }
  ff_cluster* cluster;
  int id = fork_or_exit(1, 0, &cluster);
  is_released = 1;
  for (int index = 0; index < THREAD_COUNT; ++index) sem_post(&released);
  for (int index = 0; index < THREAD_COUNT; ++index) pthread_join(threads[index], NULL);
  long step_back_ns = max_step_back_ns;
  if (id > 0) commit_and_exit(cluster, &step_back_ns, sizeof step_back_ns);
  read_result_or_exit(cluster, 1, &step_back_ns, sizeof step_back_ns);
  ff_close_cluster(cluster);
  return step_back_ns;
}
int main(int argument_count, char** arguments) {
  ff_cluster *outer = NULL;
  long step_back_ns = 0;
  if (atoi(arguments[1]) == 0 && fork_or_exit(1, 0, &outer) == 0) {
    read_result_or_exit(outer, 1, &step_back_ns, sizeof step_back_ns);
  } else {
    signal(SIGUSR1, wait_for_release);
    for (int round = 0; round < 8 && step_back_ns == 0; ++round) step_back_ns = fork_beside_clock_reads();
    if (outer != NULL) commit_and_exit(outer, &step_back_ns, sizeof step_back_ns);
  }
  printf("largest backward step of CLOCK_MONOTONIC: %ld ns\n", step_back_ns);
  return step_back_ns != 0;
}
EOF
run_guest "${CONTROL:-0}"
