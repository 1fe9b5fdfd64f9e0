/* The clone of a single thread has a new process ID, unless that thread holds a robust mutex. It
 * then keeps the ID and all its locks. */
#include <dirent.h>
#include <net/if.h>

#include "state.h"

enum { kUser = 54321 };
static pid_t parent_pid;
static pthread_t main_thread;
static pthread_mutex_t mutexes[2];
static pthread_rwlock_t rwlock = PTHREAD_RWLOCK_INITIALIZER;
static atomic_int signalled_tid;

static void record_signal(int signal_number) {
  (void)signal_number;
  signalled_tid = gettid();
}

static void expect_signal_in_main_thread(void) {
  while (signalled_tid == 0) sched_yield();
  EXPECT(atomic_exchange(&signalled_tid, 0) == getpid());
}

static void* signal_main_thread(void* argument) {
  EXPECT(pthread_kill(main_thread, SIGUSR1) == 0);
  return argument;
}

static void verify_identity(bool is_clone) {
  (void)is_clone;
  EXPECT(getpid() == parent_pid && gettid() == parent_pid);
  EXPECT(pthread_mutex_unlock(&mutexes[0]) == 0 && pthread_mutex_unlock(&mutexes[1]) == 0);
  EXPECT(pthread_rwlock_unlock(&rwlock) == 0 && pthread_rwlock_trywrlock(&rwlock) == 0);
  EXPECT(kill(getpid(), SIGUSR1) == 0);
  expect_signal_in_main_thread();
}

static void verify_new_identity(bool is_clone) {
  EXPECT((getpid() != parent_pid) == is_clone && gettid() == getpid());
  EXPECT(pthread_join(start_thread(signal_main_thread, NULL), NULL) == 0);
  expect_signal_in_main_thread();
}

static void verify_user_change(bool is_clone) {
  if (!is_clone) return;
  EXPECT(setuid(kUser) == 0);
  DIR* directory = opendir("/proc/self/task");
  int thread_count = 0;
  for (const struct dirent* entry = NULL; (entry = readdir(directory)) != NULL;) {
    if (entry->d_name[0] == '.') continue;
    char path[300];
    char status[8192];
    snprintf(path, sizeof path, "/proc/self/task/%s/status", entry->d_name);
    read_text_file(path, status, sizeof status);
    EXPECT(strstr(status, "Uid:\t54321\t54321\t54321\t54321\n") != NULL);
    ++thread_count;
  }
  EXPECT(closedir(directory) == 0 && thread_count == 1);
}

static void verify_user_change_in_nested_fork(bool is_clone) {
  if (is_clone) fork_and_verify(verify_user_change);
  verify_user_change(is_clone);
}

static void verify_network_is_absent(bool is_clone) {
  (void)is_clone;
  EXPECT(if_nametoindex("eth0") == 0);
}

static void fork_from_network_namespace(bool is_clone) {
  if (!is_clone) return;
  EXPECT(if_nametoindex("eth0") != 0);
  EXPECT(unshare(CLONE_NEWNET) == 0 && setuid(kUser) == 0);
  fork_and_verify(verify_network_is_absent);
}

static void* outlive_main_thread(void* argument) {
  char text[64];
  EXPECT(pthread_join(main_thread, NULL) == 0);
  EXPECT(read_text_file("/proc/thread-self/maps", text, sizeof text) > 0);
  return argument;
}

static void exit_all_threads(bool is_clone) {
  if (!is_clone) return;
  start_thread(outlive_main_thread, NULL);
  pthread_exit(NULL);
}

int main(void) {
  parent_pid = getpid();
  main_thread = pthread_self();
  signal(SIGUSR1, record_signal);
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_settype(&attributes, PTHREAD_MUTEX_ERRORCHECK);
  pthread_mutex_init(&mutexes[0], &attributes);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
  pthread_mutex_init(&mutexes[1], &attributes);
  EXPECT(pthread_mutex_lock(&mutexes[0]) == 0 && pthread_mutex_lock(&mutexes[1]) == 0);
  EXPECT(pthread_rwlock_wrlock(&rwlock) == 0);
  fork_and_verify(verify_identity);
  fork_and_verify(verify_new_identity);
  fork_and_verify(verify_user_change_in_nested_fork);
  fork_and_verify(fork_from_network_namespace);
  fork_and_verify(exit_all_threads);
}
