/* random_generators GENERATOR THREAD_COUNT appends one token of a generator that is safe after
 * fork(2) to the file "tokens" from each process: both attempts of the clones of two forks, their
 * nested clones, the fork(2) children of all those, and the parent. */
#include <dlfcn.h>
#include <inttypes.h>
#include <openssl/rand.h>
#include <sys/random.h>

#include "state.h"

typedef struct {
  uint64_t counter; /* 0 until it is seeded. */
  pid_t pid;
} generator_state;
static generator_state* state;
static uint64_t (*generate_token)(void);

static uint64_t advance_counter(void) {
  if (state->counter == 0) EXPECT(getrandom(&state->counter, sizeof state->counter, 0) > 0);
  return ++state->counter;
}

static void clear_counter(void) { state->counter = 0; }

static uint64_t generate_with_pid_check(void) {
  if (state->pid != getpid()) *state = (generator_state){.pid = getpid()};
  return advance_counter();
}

static uint64_t generate_with_openssl(void) {
  uint64_t token = 0;
  EXPECT(RAND_bytes((unsigned char*)&token, sizeof token) == 1);
  return token;
}

/* As getrandom of glibc 2.41, which makes the system call if the vDSO lacks the function. */
static uint64_t generate_with_vdso(void) {
  static struct { uint32_t state_bytes, protection, flags, reserved[13]; } parameters;
  static void* vdso_state;
  ssize_t (*get_random)(void*, size_t, unsigned, void*, size_t) =
      dlsym(dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD), "__vdso_getrandom");
  uint64_t token = 0;
  if (get_random == NULL) {
    EXPECT(getrandom(&token, sizeof token, 0) == sizeof token);
    return token;
  }
  if (vdso_state == NULL) {
    EXPECT(get_random(NULL, 0, 0, &parameters, SIZE_MAX) == 0);
    vdso_state = mmap(NULL, kPageSize, (int)parameters.protection, (int)parameters.flags, -1, 0);
  }
  EXPECT(get_random(&token, sizeof token, 0, vdso_state, parameters.state_bytes) == sizeof token);
  return token;
}

static void append_token(void) {
  const int fd = open("tokens", O_WRONLY | O_CREAT | O_APPEND, 0644);
  EXPECT(dprintf(fd, "%" PRIx64 "\n", generate_token()) > 0 && close(fd) == 0);
}

static void append_tokens(bool is_clone) {
  (void)is_clone;
  EXPECT(run_in_child(append_token) == 0);
  append_token();
}

static void fork_with_second_attempts(void) {
  const ff_fork_options options = {
      .clone_count = kCloneCount, .max_attempts = 2, .timeout_ms = 60000};
  ff_cluster* cluster = NULL;
  const int member_id = ff_fork(&options, &cluster);
  EXPECT(member_id >= 0);
  if (member_id == 0) {
    expect_clones_succeed(cluster);
    return;
  }
  ff_member member;
  EXPECT(ff_get_member(cluster, member_id, &member) == 0);
  append_tokens(true);
  if (member.attempt == 1) _exit(1);
  fork_and_verify(append_tokens);
  _exit(0);
}

static void* join_main_thread(void* thread) {
  pthread_join(*(pthread_t*)thread, NULL);
  return NULL;
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 3);
  const char* name = arguments[1];
  state = map_memory(kPageSize, MAP_PRIVATE, -1);
  generate_token = advance_counter;
  if (strcmp(name, "atfork") == 0) pthread_atfork(NULL, NULL, clear_counter);
  if (strcmp(name, "wipeonfork") == 0) EXPECT(madvise(state, kPageSize, MADV_WIPEONFORK) == 0);
  if (strcmp(name, "getpid") == 0) generate_token = generate_with_pid_check;
  if (strcmp(name, "openssl") == 0) generate_token = generate_with_openssl;
  if (strcmp(name, "vdso") == 0) generate_token = generate_with_vdso;
  pthread_t main_thread = pthread_self();
  if (strcmp(arguments[2], "2") == 0) start_thread(join_main_thread, &main_thread);
  append_token();
  fork_with_second_attempts();
  fork_with_second_attempts();
  append_token();
}
