/* Runs a job of tasks, checks that each yields exactly one correct output, and prints its figures
 * as JSON. Arguments are NAME=NUMBER; see `settings`. Also used by bench/task_benchmark.py. */
#include <errno.h>
#include <inttypes.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "expect.h"

static struct {
  uint64_t clone_count, thread_count, task_count, input_bytes, output_bytes, task_us;
  uint64_t window_bytes;   /* Selects a standalone queue with ordered delivery. */
  uint64_t crash_interval; /* Each task whose ID is a multiple of this crashes its clone. */
  uint64_t pause_index;    /* Before this output, prints a line and waits for one. */
} settings = {.clone_count = 2, .thread_count = 1, .pause_index = UINT64_MAX};

static ff_cluster* cluster;
static ff_cluster* queue;

static void parse_setting(const char* argument) {
  const char* value = strchr(argument, '=');
  EXPECT(value != NULL);
  const char* const names[] = {
      "clone_count=", "thread_count=", "task_count=",     "input_bytes=", "output_bytes=",
      "task_us=",     "window_bytes=", "crash_interval=", "pause_index="};
  size_t index = 0;
  while (strncmp(argument, names[index], strlen(names[index])) != 0) {
    EXPECT(++index < sizeof names / sizeof *names);
  }
  const uint64_t number = strtoull(value + 1, NULL, 10);
  memcpy((char*)&settings + index * sizeof number, &number, sizeof number);
}

static double get_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

static void fill_words(uint64_t* words, size_t size_bytes, uint64_t seed) {
  for (size_t index = 0; index < size_bytes / sizeof *words; ++index)
    words[index] = seed << 32 | index;
}

static void check_words(const uint64_t* words, size_t size_bytes, uint64_t seed) {
  uint64_t difference = 0;
  for (size_t index = 0; index < size_bytes / sizeof *words; ++index) {
    difference |= words[index] ^ (seed << 32 | index);
  }
  EXPECT(difference == 0);
}

static void* execute_tasks(void* unused) {
  uint64_t* output = calloc(1, settings.output_bytes + 1);
  ff_task task;
  int result = 0;
  while ((result = ff_claim_task(cluster, &task, -1)) == 1) {
    EXPECT(task.size == settings.input_bytes);
    check_words(task.data, task.size, task.id);
    free(task.data);
    if (settings.task_us > 0) usleep(settings.task_us);
    if (settings.crash_interval > 0 && task.id % settings.crash_interval == 0) raise(SIGKILL);
    fill_words(output, settings.output_bytes, ~task.id);
    EXPECT(ff_complete_task(cluster, task.id, output, settings.output_bytes) == 0);
  }
  EXPECT(result == 0);
  free(output);
  return unused;
}

static void* submit_tasks(void* unused) {
  uint64_t* input = calloc(1, settings.input_bytes + 1);
  const size_t half_bytes = settings.input_bytes / 2;
  const struct iovec parts[] = {{input, half_bytes},
                                {(char*)input + half_bytes, settings.input_bytes - half_bytes}};
  for (uint64_t task_id = 0; task_id < settings.task_count; ++task_id) {
    fill_words(input, settings.input_bytes, task_id);
    EXPECT(ff_submit_task_parts(queue, parts, 2, -1) == (int64_t)task_id);
  }
  EXPECT(ff_close_tasks(queue) == 0);
  free(input);
  return unused;
}

static void receive_outputs(double start_seconds) {
  char* is_received = calloc(1, settings.task_count + 1);
  uint64_t cancelled_count = 0;
  uint64_t run_count = 0;
  ff_task task = {0};
  size_t capacity = 0;
  ff_task_run run;
  for (uint64_t index = 0; index < settings.task_count; ++index) {
    if (index == settings.pause_index) EXPECT(puts("paused") >= 0 && getchar() == '\n');
    const int result = ff_receive_task_run(queue, &task, &capacity, &run, -1);
    const int has_crashed = settings.crash_interval > 0 && task.id % settings.crash_interval == 0;
    EXPECT(result == (has_crashed ? -ECANCELED : 1));
    EXPECT(task.id < settings.task_count && !is_received[task.id]);
    EXPECT(settings.window_bytes == 0 || task.id == index);
    EXPECT(task.size == (has_crashed ? 0 : settings.output_bytes));
    check_words(task.data, task.size, ~task.id);
    is_received[task.id] = 1;
    cancelled_count += has_crashed;
    run_count += run.run_count;
  }
  EXPECT(ff_receive_task_run(queue, &task, &capacity, &run, -1) == 0);
  printf("{\"fork_id\": \"%s\", \"seconds\": %.4f, \"run_count\": %" PRIu64
         ", \"cancelled_count\": %" PRIu64 "}\n",
         ff_get_fork_id(cluster), get_seconds() - start_seconds, run_count, cancelled_count);
  free(task.data);
  free(is_received);
}

static int start_clones(void) {
  const ff_fork_options options = {.clone_count = settings.clone_count, .timeout_ms = 60000};
  if (settings.window_bytes == 0) return ff_fork(&options, &cluster);
  ff_task_queue_address address;
  const ff_task_queue_options queue_options = {.ordered_window_bytes = settings.window_bytes};
  EXPECT(ff_open_task_queue(&queue_options, &address, &queue) == 0);
  return ff_fork_for_task_queue(&options, 0, &address, &cluster);
}

int main(int argument_count, char** arguments) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  for (int index = 1; index < argument_count; ++index) parse_setting(arguments[index]);
  const int member_id = start_clones();
  EXPECT(member_id >= 0);
  pthread_t thread = 0;
  if (member_id > 0) {
    for (uint64_t index = 1; index < settings.thread_count; ++index) {
      EXPECT(pthread_create(&thread, NULL, execute_tasks, NULL) == 0);
    }
    execute_tasks(NULL);
    _exit(0);
  }

  const double start_seconds = get_seconds();
  if (queue == NULL) {
    queue = cluster;
    submit_tasks(NULL);
  } else {
    EXPECT(pthread_create(&thread, NULL, submit_tasks, NULL) == 0);
  }
  receive_outputs(start_seconds);
  if (queue != cluster) pthread_join(thread, NULL);
  return 0;
}
