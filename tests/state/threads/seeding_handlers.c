/* A fork handler that seeds a generator either runs, or the fork is refused. */
#include <sys/random.h>

#include "state.h"

int start_generator(void);

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pid_t seed;
static const char* volatile command_name = "srand"; /* libtcl has this constant too. */

static void lock_generator(void) { pthread_mutex_lock(&mutex); }
static void unlock_generator(void) { pthread_mutex_unlock(&mutex); }
static void reset_lock(void) { pthread_mutex_init(&mutex, NULL); }
static void read_random_seed(void) { EXPECT(getrandom(&seed, sizeof seed, 0) == sizeof seed); }
static __attribute__((noinline)) void read_process_id(void) { seed = getpid(); }

static void reset_generator(void) {
  read_process_id();
  unlock_generator();
}

static void* wait_for_signal(void* argument) { return pause() == 0 ? argument : NULL; }
static void verify_seed(bool is_clone) { EXPECT(seed == (is_clone ? getpid() : 0)); }

static void ignore_clone(uint32_t clone_id, void* context) { (void)clone_id, (void)context; }

static void expect_refusal(const char* text) {
  EXPECT(ff_check_fork() == -ENOTSUP && strstr(ff_get_last_error(), text) != NULL);
  EXPECT(ff_register_clone_hook(ignore_clone, NULL) == 0 && ff_check_fork() >= 0);
}

static void seed_from_process_id(void) {
  pthread_atfork(lock_generator, unlock_generator, reset_generator);
  fork_and_verify(verify_seed);
  start_thread(wait_for_signal, NULL);
  expect_refusal("seeding_handlers may reseed");
}

static void seed_from_kernel(void) {
  pthread_atfork(NULL, NULL, read_random_seed);
  start_thread(wait_for_signal, NULL);
  expect_refusal("seeding_handlers may reseed");
}

static void seed_in_library(void) {
  EXPECT(start_generator() == 0);
  expect_refusal("libseeded_generator.so may reseed");
}

int main(void) {
  EXPECT(run_in_child(seed_from_process_id) == 0);
  EXPECT(run_in_child(seed_from_kernel) == 0);
  EXPECT(run_in_child(seed_in_library) == 0);
  /* Neither the imports and constants of a module nor a cached process ID cause a refusal. */
  start_thread(wait_for_signal, NULL);
  pthread_atfork(lock_generator, unlock_generator, reset_lock);
  pthread_atfork(NULL, NULL, read_process_id);
  EXPECT(ff_check_fork() >= 0 && strcmp(command_name, "srand") == 0);
}
