/* A single thread has a new ID in a clone, and still owns each lock that records the ID. */
#include <dlfcn.h>
#include <link.h>
#include <threads.h>

#include "state.h"

enum { kRecursive, kErrorChecking, kInheriting, kMutexCount };
typedef struct {
  pthread_mutex_t mutexes[kMutexCount];
  pthread_rwlock_t rwlock;
  mtx_t standard_mutex;
} lock_set;

static lock_set* sets; /* A clone leaves the second untouched until its nested fork. */
static pid_t parent_pid;
static atomic_int waiter_tid;
static int (*volatile unlock_function)(pthread_rwlock_t*) = pthread_rwlock_unlock;

static void acquire_locks(lock_set* set) {
  for (int index = 0; index < kMutexCount; ++index) {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    if (index == kRecursive) pthread_mutexattr_settype(&attributes, PTHREAD_MUTEX_RECURSIVE);
    if (index == kErrorChecking) pthread_mutexattr_settype(&attributes, PTHREAD_MUTEX_ERRORCHECK);
    if (index == kInheriting) pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
    pthread_mutex_init(&set->mutexes[index], &attributes);
    EXPECT(pthread_mutex_lock(&set->mutexes[index]) == 0);
  }
  EXPECT(pthread_rwlock_init(&set->rwlock, NULL) == 0 && pthread_rwlock_wrlock(&set->rwlock) == 0);
  EXPECT(mtx_init(&set->standard_mutex, mtx_plain | mtx_recursive) == thrd_success);
  EXPECT(mtx_lock(&set->standard_mutex) == thrd_success);
}

static void* wait_for_mutex(void* argument) {
  lock_set* set = argument;
  EXPECT(pthread_mutex_unlock(&set->mutexes[kRecursive]) == EPERM);
  waiter_tid = gettid();
  EXPECT(pthread_mutex_lock(&set->mutexes[kInheriting]) == 0);
  EXPECT(pthread_mutex_unlock(&set->mutexes[kInheriting]) == 0);
  return NULL;
}

static void verify_locks(lock_set* set) {
  waiter_tid = 0;
  const pthread_t waiter = start_thread(wait_for_mutex, set);
  wait_until_thread_sleeps(&waiter_tid);
  pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
  EXPECT(pthread_cond_timedwait(&condition, &set->mutexes[kErrorChecking], &(struct timespec){0}) ==
         ETIMEDOUT);
  EXPECT(pthread_mutex_trylock(&set->mutexes[kRecursive]) == 0);
  EXPECT(pthread_mutex_unlock(&set->mutexes[kRecursive]) == 0);
  for (int index = 0; index < kMutexCount; ++index) {
    EXPECT(pthread_mutex_unlock(&set->mutexes[index]) == 0);
  }
  EXPECT(pthread_join(waiter, NULL) == 0);
  EXPECT(unlock_function(&set->rwlock) == 0 && pthread_rwlock_trywrlock(&set->rwlock) == 0);
  EXPECT(mtx_unlock(&set->standard_mutex) == thrd_success);
}

static void verify_second_set(bool is_clone) {
  (void)is_clone;
  verify_locks(&sets[1]);
}

static void verify(bool is_clone) {
  EXPECT((getpid() != parent_pid) == is_clone);
  verify_locks(&sets[0]);
  if (is_clone) fork_and_verify(verify_second_set);
}

static int fork_in_callback(struct dl_phdr_info* module, size_t size, void* cluster) {
  (void)module, (void)size;
  return fork_clones(1, cluster) + 1;
}

int main(void) {
  parent_pid = getpid();
  sets = calloc(2, sizeof *sets);
  acquire_locks(&sets[0]);
  acquire_locks(&sets[1]);
  fork_and_verify(verify);

  ff_cluster* cluster = NULL;
  const ff_fork_options options = {.clone_count = 1};
  const uint32_t flags = FF_FORK_CALLING_THREAD | FF_FORK_KEEP_PROCESS_ID;
  EXPECT(ff_fork_with_flags(&options, flags, &cluster) == -EINVAL);

  /* Each of the dynamic linker's locks is held during one fork, and then needed again. */
  alarm(120);
  const bool is_parent = dl_iterate_phdr(fork_in_callback, &cluster) == 1;
  if (is_parent) expect_clones_succeed(cluster);
  EXPECT(dlopen(is_parent ? FORKING_CONSTRUCTOR_PATH : "libutil.so.1", RTLD_NOW) != NULL);
}
