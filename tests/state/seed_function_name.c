/* A module with a pthread_atfork handler is not refused for a string constant "srand", which libtcl
 * has too. */
#include "state.h"

static const char* volatile command_name = "srand";

static atomic_bool is_locked;
static void acquire_lock(void) { is_locked = true; }
static void reset_lock(void) { is_locked = false; }

static void* wait_for_signal(void* argument) {
  pause();
  return argument;
}

static void verify_command_name(bool is_clone) {
  (void)is_clone;
  EXPECT(strcmp(command_name, "srand") == 0);
}

int main(void) {
  EXPECT(pthread_atfork(acquire_lock, NULL, reset_lock) == 0);
  start_thread(wait_for_signal, NULL);
  fork_and_verify(verify_command_name);
}
