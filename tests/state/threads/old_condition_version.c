/* The oldest version of the condition functions, which has another layout, works after a fork. */
#include "state.h"

__asm__(".symver pthread_cond_wait, pthread_cond_wait@GLIBC_2.2.5");
__asm__(".symver pthread_cond_signal, pthread_cond_signal@GLIBC_2.2.5");

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
static bool is_signalled;

static void* signal_condition(void* argument) {
  pthread_mutex_lock(&mutex);
  is_signalled = true;
  pthread_cond_signal(&condition);
  pthread_mutex_unlock(&mutex);
  return argument;
}

static void wait_for_thread(bool is_clone) {
  (void)is_clone;
  pthread_mutex_lock(&mutex);
  const pthread_t thread = start_thread(signal_condition, NULL);
  while (!is_signalled) pthread_cond_wait(&condition, &mutex);
  pthread_mutex_unlock(&mutex);
  EXPECT(pthread_join(thread, NULL) == 0);
}

int main(void) { fork_and_verify(wait_for_thread); }
