/* With FF_FORK_CALLING_THREAD, a clone has neither the other threads nor their C library locks. */
#include <semaphore.h>
#include <stdio_ext.h>

#include "state.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static sem_t is_stdout_locked;
static atomic_bool should_stop;
static atomic_int worker_tid;
static pid_t handler_pid;

static void lock_mutex(void) { pthread_mutex_lock(&mutex); }
static void unlock_mutex(void) { pthread_mutex_unlock(&mutex); }
static void record_pid(void) { handler_pid = getpid(); }

static void* hold_locks(void* argument) {
  worker_tid = gettid();
  flockfile(stdout);
  fputs(" ", stdout);
  sem_post(&is_stdout_locked);
  while (!should_stop) {
    lock_mutex();
    void* volatile block = malloc(kPageSize);
    free(block);
    unlock_mutex();
    sched_yield();
  }
  funlockfile(stdout);
  return argument;
}

static int fork_with_function(uint32_t flags, pid_t (*function)(void), ff_cluster** cluster) {
  const ff_fork_options options = {
      .clone_count = kCloneCount, .max_attempts = 1, .timeout_ms = 60000};
  const ff_fork_attributes attributes = {.flags = FF_FORK_CALLING_THREAD | flags,
                                         .fork_function = function};
  return ff_fork_with_attributes(&options, &attributes, cluster);
}

static void* verify_fork(void* flags_pointer) {
  const uint32_t flags = *(uint32_t*)flags_pointer;
  int pipe_fds[2];
  EXPECT(pipe(pipe_fds) == 0);
  ff_cluster* cluster = NULL;
  const int member_id = fork_with_function(flags, NULL, &cluster);
  EXPECT(member_id >= 0);
  if (member_id > 0) {
    EXPECT(tgkill(getpid(), worker_tid, 0) != 0 || worker_tid == getpid());
    EXPECT(pthread_mutex_trylock(&mutex) == 0 && handler_pid == getpid());
    EXPECT(ftrylockfile(stdout) == 0 && __fpending(stdout) == 0);
    EXPECT(write(pipe_fds[1], "x", 1) == (flags == FF_FORK_DETACH_DESCRIPTORS ? -1 : 1));
    exit(0);
  }
  dprintf(STDOUT_FILENO, "%s\n", ff_get_fork_id(cluster)); /* stdout is locked. */
  EXPECT(ff_join_clones(cluster, -1) == kCloneCount);
  EXPECT(wait(NULL) == -1 && errno == ECHILD);
  ff_close_cluster(cluster);
  return NULL;
}

static pid_t fail_fork(void) {
  errno = ENOMEM;
  return -1;
}

static pid_t fork_and_kill_child(void) {
  const pid_t pid = fork();
  if (pid == 0) raise(SIGKILL);
  return pid;
}

int main(void) {
  pthread_atfork(lock_mutex, unlock_mutex, unlock_mutex);
  pthread_atfork(NULL, NULL, record_pid);
  sem_init(&is_stdout_locked, 0, 0);
  const pthread_t worker = start_thread(hold_locks, NULL);
  sem_wait(&is_stdout_locked);
  verify_fork(&(uint32_t){0});
  pthread_join(start_thread(verify_fork, &(uint32_t){FF_FORK_DETACH_DESCRIPTORS}), NULL);
  should_stop = true;
  pthread_join(worker, NULL);

  ff_cluster* cluster = NULL;
  EXPECT(fork_with_function(0, fail_fork, &cluster) == -ENOMEM);
  EXPECT(fork_with_function(0, fork_and_kill_child, &cluster) == -ECHILD);
  EXPECT(creat("output", 0600) >= 0 && fork_with_function(0, NULL, &cluster) == -ENOTSUP);
  EXPECT(wait(NULL) == -1 && errno == ECHILD);
}
