/* Forks one clone that uses CPU time, memory or processes.
 *
 * Usage: consume_resources MODE AMOUNT [MEMORY_MIB [IMAGE_MIB [CORE_COUNT]]]
 *
 * The clone first reads an image of IMAGE_MIB. MEMORY_MIB and CORE_COUNT are what the fork states.
 * The parent prints the fork ID, and exits with status 0 if the clone succeeds.
 */
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>

#include "expect.h"

enum { kMebibyte = 1 << 20, kPageBytes = 4096, kWorkingSetMib = 32 };

static volatile char* allocate_memory(size_t size_mib) {
  if (size_mib == 0) return NULL;
  volatile char* memory =
      mmap(NULL, size_mib * kMebibyte, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  EXPECT(memory != MAP_FAILED);
  for (size_t offset = 0; offset < size_mib * kMebibyte; offset += kPageBytes) memory[offset] = 1;
  return memory;
}

static void wait_forever(void) {
  while (1) pause();
}

static void use_cpu_time(size_t duration_ms) {
  allocate_memory(kWorkingSetMib);
  while ((size_t)clock() < duration_ms * (CLOCKS_PER_SEC / 1000)) {
  }
}

static void compute_checksum(size_t million_step_count) {
  allocate_memory(kWorkingSetMib);
  volatile uint64_t checksum = 0;
  for (size_t step = 0; step < million_step_count * 1000000; ++step) checksum = checksum * 3 + step;
}

static int run_task_process(ff_cluster* cluster) {
  const int process_fd = ff_start_process(cluster, STDOUT_FILENO, STDERR_FILENO);
  EXPECT(process_fd >= 0);
  const int error = ff_wait_process(process_fd, NULL, -1);
  close(process_fd);
  return error;
}

/* A child that is never waited for, the clone and a further process each use `duration_ms`. */
static void run_three_processes(ff_cluster* cluster, size_t duration_ms) {
  int ready_pipe[2];
  char byte = 0;
  EXPECT(pipe(ready_pipe) == 0);
  const pid_t child_pid = fork();
  use_cpu_time(duration_ms);
  if (child_pid == 0 && write(ready_pipe[1], &byte, 1) == 1) wait_forever();
  EXPECT(read(ready_pipe[0], &byte, 1) == 1 && run_task_process(cluster) == 0);
}

static void run_unbounded_mode(const char* mode, size_t amount) {
  EXPECT(getenv("FLOCKFORK_EMULATED") != NULL); /* Without limits, these exhaust the machine. */
  if (strcmp(mode, "spin") == 0) {
    int start_pipe[2]; /* Its end signals that all processes exist. */
    EXPECT(pipe(start_pipe) == 0);
    while (--amount > 0 && fork() != 0) {
    }
    EXPECT(close(start_pipe[1]) == 0 && read(start_pipe[0], &amount, 1) == 0);
    for (volatile size_t step = 0;; step = step + 1) {
    }
  }
  while (strcmp(mode, "allocate") == 0) allocate_memory(amount);
  /* The daemon takes part in each fork of inherited memory. */
  while (strcmp(mode, "fork-inherited") == 0) fork();
  while (strcmp(mode, "fork-and-wait") == 0) {
    if (fork() == 0) _exit(0);
    wait(NULL);
  }
  /* Paging itself limits the descendants that have not called execve. */
  EXPECT(strcmp(mode, "fork") == 0);
  char amount_text[32];
  snprintf(amount_text, sizeof amount_text, "%zu", amount);
  EXPECT(execl("/proc/self/exe", "fork-forever", amount_text, NULL) == 0);
}

/* Each process takes `size_mib`, and retries when fork fails. */
static void fork_forever(size_t size_mib) {
  while (1) {
    if (fork() == 0) allocate_memory(size_mib);
  }
}

static void* poll_for_messages(void* cluster) {
  while (1) {
    EXPECT(ff_receive_message(cluster, NULL, NULL, 0, 0) < 0);
  }
}

static void* poll_for_tasks(void* cluster) {
  while (1) {
    ff_task task;
    EXPECT(ff_claim_task(cluster, &task, 0) < 0);
  }
}

static void run_clone(ff_cluster* cluster, const char* mode, size_t amount) {
  if (ff_get_process_channel(cluster) >= 0) {
    if (strcmp(mode, "three-processes") == 0) use_cpu_time(amount);
    if (strcmp(mode, "large-process") == 0) allocate_memory(amount);
  } else if (strcmp(mode, "three-processes") == 0) {
    run_three_processes(cluster, amount);
  } else if (strcmp(mode, "large-process") == 0) {
    EXPECT(run_task_process(cluster) != 0 && puts(ff_get_last_error()) >= 0);
  } else if (strcmp(mode, "start-processes") == 0) {
    while (amount-- > 0) EXPECT(run_task_process(cluster) == 0);
  } else if (strcmp(mode, "compute") == 0) {
    compute_checksum(amount);
  } else if (strcmp(mode, "unlinked-file") == 0) {
    return;
  } else if (strcmp(mode, "call") == 0 || strcmp(mode, "claim") == 0) {
    void* (*make_calls)(void*) = strcmp(mode, "call") == 0 ? poll_for_messages : poll_for_tasks;
    pthread_t thread;
    while (--amount > 0) EXPECT(pthread_create(&thread, NULL, make_calls, cluster) == 0);
    make_calls(cluster);
  } else if (strcmp(mode, "hold") == 0) {
    allocate_memory(amount);
    wait_forever();
  } else {
    run_unbounded_mode(mode, amount);
  }
}

static size_t parse_argument(int argc, char** argv, int index) {
  return index < argc ? strtoul(argv[index], NULL, 10) : 0;
}

int main(int argc, char** argv) {
  if (strcmp(argv[0], "fork-forever") == 0) fork_forever(parse_argument(argc, argv, 1));
  EXPECT(argc >= 3);
  const size_t image_mib = parse_argument(argc, argv, 4);
  const volatile char* image = allocate_memory(image_mib);
  if (strcmp(argv[1], "unlinked-file") == 0) {
    EXPECT(ftruncate(fileno(tmpfile()), (off_t)parse_argument(argc, argv, 2) * kMebibyte) == 0);
  }
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  const ff_fork_attributes attributes = {.core_count = parse_argument(argc, argv, 5),
                                         .memory_bytes = parse_argument(argc, argv, 3) * kMebibyte};
  ff_cluster* cluster = NULL;
  const int member_id = ff_fork_with_attributes(&options, &attributes, &cluster);
  EXPECT(member_id >= 0);
  if (member_id == 0) {
    expect_clones_succeed(cluster);
    return 0;
  }
  for (size_t offset = 0; offset < image_mib * kMebibyte; offset += kPageBytes) {
    EXPECT(image[offset] == 1);
  }
  run_clone(cluster, argv[1], parse_argument(argc, argv, 2));
  return 0;
}
