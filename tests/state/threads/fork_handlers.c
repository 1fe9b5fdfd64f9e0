/* Clones run the handlers of pthread_atfork in the order of fork(2), and the parent runs none.
 * While other threads exist, a clone runs none either. */
#include "state.h"

enum { kCounterHandlerCount = 100 }; /* Above the C library's preallocated capacity. */
static char calls[16];
static const char* expected_calls;
static int child_call_count;

static void prepare_first(void) { strcat(calls, "A"); }
static void prepare_second(void) { strcat(calls, "B"); }
static void prepare_third(void) { strcat(calls, "C"); }
static void finish_third(void) { strcat(calls, "c"); }
static void finish_first(void) { strcat(calls, "a"); }
static void finish_second(void) { strcat(calls, "b"); }
static void finish_in_parent(void) { strcat(calls, "p"); }
static void record_any_step(void) { strcat(calls, "x"); }
static void prepare_without_child(void) { strcat(calls, "D"); }
static void finish_without_child(void) { strcat(calls, "d"); }
static void count_child_call(void) { ++child_call_count; }

static void verify(bool is_clone) {
  EXPECT(strcmp(calls, is_clone ? expected_calls : "") == 0);
  EXPECT(child_call_count == (calls[0] != '\0' ? kCounterHandlerCount : 0));
}

static void* wait_for_signal(void* argument) { return pause() == 0 ? argument : NULL; }

static void verify_calls(bool is_clone) { EXPECT(strcmp(calls, is_clone ? "DDda" : "") == 0); }

/* The parent handler replaces an absent child handler, or a lock would stay locked. */
static void fork_without_child_handlers(void) {
  pthread_atfork(prepare_without_child, finish_without_child, NULL);
  pthread_atfork(prepare_without_child, NULL, NULL);
  pthread_atfork(NULL, NULL, finish_first);
  fork_and_verify(verify_calls);
}

int main(void) {
  EXPECT(run_in_child(fork_without_child_handlers) == 0);
  pthread_atfork(prepare_first, finish_in_parent, finish_first);
  pthread_atfork(prepare_second, finish_in_parent, finish_second);
  pthread_atfork(record_any_step, record_any_step, record_any_step);
  pthread_atfork(prepare_third, finish_third, finish_third);
  for (int index = 0; index < kCounterHandlerCount; ++index) {
    pthread_atfork(NULL, NULL, count_child_call);
  }
  expected_calls = "CxBAabxc";
  fork_and_verify(verify);
  start_thread(wait_for_signal, NULL);
  expected_calls = "";
  fork_and_verify(verify);
}
