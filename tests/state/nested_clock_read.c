/* A clone forks while a signal has interrupted clock_gettime at each of its instructions. In the
 * nested clone, every such call returns a time between its start and its end. */
#include <semaphore.h>
#include <ucontext.h>

#include "state.h"

enum { kThreadCount = 160, kTrapFlag = 0x100 };
static const clockid_t kClocks[] = {CLOCK_MONOTONIC, CLOCK_MONOTONIC_COARSE};
static _Thread_local int remaining_step_count;
static sem_t has_stopped, may_continue;
static pthread_t threads[kThreadCount];

static void count_step(int number, siginfo_t* information, void* context) {
  (void)number, (void)information;
  if (remaining_step_count-- > 0) return;
  ((ucontext_t*)context)->uc_mcontext.gregs[REG_EFL] &= ~kTrapFlag;
  sem_post(&has_stopped);
  while (sem_wait(&may_continue) != 0) continue;
}

static int64_t read_clock(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1000000000 + now.tv_nsec;
}

static void* read_clock_in_steps(void* argument) {
  const int index = (int)((pthread_t*)argument - threads);
  /* The coarse clock has the shorter code. */
  const bool is_coarse = index >= kThreadCount * 3 / 4;
  remaining_step_count = is_coarse ? (index - kThreadCount * 3 / 4) * 2 : index;
  const int64_t start_ns = read_clock(kClocks[is_coarse]);
  __builtin_ia32_writeeflags_u64(__builtin_ia32_readeflags_u64() | kTrapFlag);
  const int64_t time_ns = read_clock(kClocks[is_coarse]);
  while (remaining_step_count >= 0) __asm__ volatile("" ::: "memory");
  EXPECT(start_ns <= time_ns && time_ns <= read_clock(kClocks[is_coarse]));
  return NULL;
}

static void finish_reads(bool is_clone) {
  (void)is_clone;
  for (int index = 0; index < kThreadCount; ++index) sem_post(&may_continue);
  for (int index = 0; index < kThreadCount; ++index) pthread_join(threads[index], NULL);
}

static void fork_beside_reads(void) {
  sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = count_step, .sa_flags = SA_SIGINFO}, NULL);
  for (int index = 0; index < kThreadCount; ++index) {
    threads[index] = start_thread(read_clock_in_steps, &threads[index]);
    while (sem_wait(&has_stopped) != 0) continue;
  }
  /* A restarted clone gets the clocks of the fork instant, so its offsets differ by the delay. */
  ff_cluster* cluster = NULL;
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 2, .timeout_ms = 60000};
  const int member_id = ff_fork(&options, &cluster);
  EXPECT(member_id >= 0);
  if (member_id > 0 && ff_get_attempt(cluster) == 1) usleep(300000), _exit(1);
  finish_reads(member_id > 0);
  if (member_id == 0) expect_clones_succeed(cluster);
}

int main(void) {
  EXPECT(sem_init(&has_stopped, 0, 0) == 0 && sem_init(&may_continue, 0, 0) == 0);
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) {
    fork_beside_reads();
  } else {
    expect_clones_succeed(cluster);
  }
}
