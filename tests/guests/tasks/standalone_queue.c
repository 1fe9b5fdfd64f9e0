/* Checks how a standalone queue treats its forks.
 * Usage: standalone_queue
 * late_claim|second_fork|unrelated_fork|failed_fork|redundant_run|queued|kill|
 * exit_before_receipt|fail_last|close|nested|started|no_claim|dismissal|submit_first|
 * slow_commit|background_writer|two_timeouts */
#include <errno.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>

#include "expect.h"

static ff_cluster* queue;
static ff_task_queue_address address;

/* Clone 2 claims only after a message. */
static ff_cluster* fork_workers(uint32_t clone_count, uint32_t flags, uint64_t queue_timeout_ms) {
  const ff_fork_options options = {.clone_count = clone_count, .timeout_ms = 60000};
  const ff_fork_attributes attributes = {
      .flags = flags, .queue_timeout_ms = queue_timeout_ms, .task_queue = &address};
  ff_cluster* cluster = NULL;
  const int member_id = ff_fork_with_attributes(&options, &attributes, &cluster);
  EXPECT(member_id >= 0);
  if (member_id == 0) return cluster;
  if (member_id == 2) EXPECT(ff_receive_unfenced_message(cluster, NULL, NULL, 0, -1) == 0);
  ff_task task;
  int result = 0;
  while ((result = ff_claim_task(cluster, &task, -1)) == 1)
    ff_complete_task(cluster, task.id, "", 0);
  _exit(-result);
}

static int receive_output(void) {
  ff_task task;
  const int result = ff_receive_task_output(queue, &task, -1);
  free(task.data);
  return result;
}

/* Its clone exits after a message. */
static ff_cluster* occupy_host(void) {
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) _exit(ff_receive_message(cluster, NULL, NULL, 0, -1) != 0);
  return cluster;
}

static void check_late_claim(void) {
  ff_cluster* cluster = fork_workers(2, 0, 0);
  EXPECT(receive_output() == 1);
  ff_close_cluster(queue);
  EXPECT(ff_send_message(cluster, 2, "", 0) == 0);
  expect_clones_succeed(cluster);
}

/* Needs a pool with room for one clone. */
static void check_second_fork(void) {
  ff_cluster* occupant = occupy_host();
  EXPECT(ff_receive_message(fork_workers(1, FF_FORK_ELASTIC, 100), NULL, NULL, 0, -1) ==
         -EHOSTDOWN);
  EXPECT(receive_output() == -EAGAIN);
  ff_member parent;
  ff_cluster* queued = fork_workers(1, FF_FORK_ELASTIC, 0);
  EXPECT(ff_join_clones(queued, 0) == -ETIMEDOUT && ff_get_member(queued, 0, &parent) == 0);
  EXPECT(parent.state == FF_MEMBER_RUNNING);
  ff_task task;
  EXPECT(ff_receive_task_output(queue, &task, 500) == -ETIMEDOUT);
  EXPECT(ff_send_message(occupant, 1, "", 0) == 0 && receive_output() == 1);
}

/* Prints the ID of a fork that has failed before another one completes the queue. */
static void replace_failed_fork(void) {
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  ff_cluster* failed = NULL;
  if (ff_fork_for_task_queue(&options, 0, &address, &failed) != 0) _exit(1);
  EXPECT(ff_join_clones(failed, -1) == 0);
  ff_cluster* cluster = fork_workers(1, 0, 0);
  EXPECT(receive_output() == 1 && ff_join_clones(cluster, -1) == 1);
  puts(ff_get_fork_id(failed));
}

/* Prints the fork's ID. Clone 1 never finishes the task, and clone 2 repeats it. */
static void end_redundant_run(void) {
  const ff_fork_options options = {.clone_count = 2, .timeout_ms = 60000};
  ff_cluster* cluster = NULL;
  ff_task task;
  const int member_id = ff_fork_for_task_queue(&options, 0, &address, &cluster);
  if (member_id == 2) EXPECT(ff_receive_message(cluster, NULL, NULL, 0, -1) == 0);
  if (member_id != 0) EXPECT(ff_claim_task(cluster, &task, -1) == 1);
  if (member_id == 1) _exit(ff_send_message(cluster, 2, "", 0) != 0 || pause());
  if (member_id == 2) {
    _exit(ff_complete_task(cluster, task.id, "", 0) != 0 || ff_claim_task(cluster, &task, -1) != 0);
  }
  EXPECT(receive_output() == 1 && ff_join_clones(cluster, -1) == 1);
  puts(ff_get_fork_id(cluster));
}

/* Prints a line once the fork has returned, and then the error that ends it. */
static void report_failed_start(void) {
  const ff_fork_options options = {.clone_count = 1, .timeout_ms = 10000};
  ff_cluster* cluster = NULL;
  EXPECT(ff_fork_for_task_queue(&options, FF_FORK_ELASTIC, &address, &cluster) == 0);
  dprintf(STDOUT_FILENO, "queued\n");
  EXPECT(receive_output() < 0);
  puts(ff_get_last_error());
}

static void check_unrelated_fork(void) {
  ff_cluster* occupant = occupy_host();
  EXPECT(ff_attach_fork(queue, ff_get_fork_id(occupant)) == -EINVAL);
  ff_cluster* other_queue = NULL;
  EXPECT(ff_open_task_queue(&(ff_task_queue_options){.flags = 4}, &address, &other_queue) ==
         -EINVAL);
  ff_close_cluster(queue);
  EXPECT(ff_send_message(occupant, 1, "", 0) == 0);
  expect_clones_succeed(occupant);
}

/* Prints the fork's ID, and completes the job after a line of standard input. */
static void kill_after_last_output(void) {
  ff_cluster* cluster = fork_workers(1, 0, 0);
  dprintf(STDOUT_FILENO, "%s\n", ff_get_fork_id(cluster));
  EXPECT(getchar() != EOF && receive_output() == 1 && ff_kill_clones(cluster) == 0);
}

/* Its clone completes the task, and then exits with status 1 if `should_exit`, or else never.
 * Prints the fork's ID, and receives the output and closes the queue after a line of standard
 * input. */
static void close_after_last_output(int should_exit) {
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  ff_cluster* cluster = NULL;
  if (ff_fork_for_task_queue(&options, 0, &address, &cluster) != 0) {
    ff_task task;
    EXPECT(ff_claim_task(cluster, &task, -1) == 1);
    EXPECT(ff_complete_task(cluster, task.id, "", 0) == 0);
    EXPECT(ff_send_message(cluster, 0, "", 0) == 0);
    _exit(should_exit || pause());
  }
  EXPECT(ff_receive_message(cluster, NULL, NULL, 0, -1) == 0);
  dprintf(STDOUT_FILENO, "%s\n", ff_get_fork_id(cluster));
  EXPECT(getchar() != EOF && receive_output() == 1);
  ff_close_cluster(queue);
}

static void fail_right_after_last_task(void) {
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  ff_cluster* cluster = NULL;
  ff_task task;
  if (ff_fork_for_task_queue(&options, 0, &address, &cluster) != 0) {
    EXPECT(ff_claim_task(cluster, &task, -1) == 1);
    ff_complete_task(cluster, task.id, "", 0);
    _exit(1);
  }
  EXPECT(ff_join_clones(cluster, -1) == 0);
  dprintf(STDOUT_FILENO, "%s\n", ff_get_fork_id(cluster));
  EXPECT(receive_output() == 1);
  EXPECT(receive_output() == 0);
}

/* Needs a pool with room for two clones. */
static void fork_workers_from_exiting_clones(void) {
  ff_cluster* cluster = NULL;
  if (fork_clones(2, &cluster) > 0) _exit(fork_workers(1, FF_FORK_ELASTIC, 0) == NULL);
  expect_clones_succeed(cluster);
  ff_task task;
  EXPECT(ff_receive_task_output(queue, &task, 60000) == 1);
  free(task.data);
}

/* Needs a pool with room for one clone, which never claims. Prints a line once that has started,
 * and receives after a line of standard input. */
static void receive_after_queue_timeout(void) {
  ff_cluster* occupant = occupy_host();
  const ff_fork_options options = {.clone_count = 1, .timeout_ms = 60000};
  const ff_fork_attributes attributes = {
      .flags = FF_FORK_ELASTIC, .queue_timeout_ms = 12000, .task_queue = &address};
  ff_cluster* cluster = NULL;
  if (ff_fork_with_attributes(&options, &attributes, &cluster) != 0)
    _exit(ff_send_message(cluster, 0, "", 0) != 0 || pause());
  ff_task task;
  EXPECT(ff_receive_task_output(queue, &task, 0) == -ETIMEDOUT);
  EXPECT(ff_send_message(occupant, 1, "", 0) == 0);
  EXPECT(ff_receive_message(cluster, NULL, NULL, 0, -1) == 0);
  dprintf(STDOUT_FILENO, "started\n");
  EXPECT(getchar() != EOF && ff_receive_task_output(queue, &task, 12000) == -ETIMEDOUT);
}

static void end_clone_without_claim(void) {
  ff_cluster* cluster = fork_workers(2, 0, 0);
  EXPECT(receive_output() == 1 && ff_join_clones(cluster, 60000) == 1);
}

/* Needs a pool with room for two clones. The task's output stays unreceived, so both are idle. */
static void dismiss_clone_of_second_fork(void) {
  EXPECT(ff_kill_clones(fork_workers(1, 0, 0)) == 0);
  ff_cluster* cluster = fork_workers(2, FF_FORK_ELASTIC, 0);
  while (ff_get_clone_ids(cluster, NULL, 0) == 0) usleep(50000);
  EXPECT(ff_send_message(cluster, 2, "", 0) == 0);
  EXPECT(ff_kill_clones(occupy_host()) == 0);
}

static void* submit_and_receive_large_tasks(void* argument) {
  enum { kTaskCount = 24 };
  for (int index = 0; index < kTaskCount; ++index)
    EXPECT(ff_submit_task(queue, "x", 1, -1) == index);
  for (int index = 0; index < kTaskCount; ++index) EXPECT(receive_output() == 1);
  return argument;
}

/* The outputs exceed the backlog at which no task starts, and the other thread is idle. */
static void submit_all_before_receiving(void) {
  static char output[4 << 20];
  ff_close_cluster(queue);
  const ff_task_queue_options queue_options = {.max_input_bytes = 2, .ordered_window_bytes = 1};
  EXPECT(ff_open_task_queue(&queue_options, &address, &queue) == 0);
  const ff_fork_options options = {.clone_count = 1, .timeout_ms = 60000};
  ff_cluster* cluster = NULL;
  const int member_id = ff_fork_for_task_queue(&options, 0, &address, &cluster);
  EXPECT(member_id >= 0);
  for (ff_task task; member_id > 0;) {
    if (ff_claim_task(cluster, &task, -1) != 1) _exit(0);
    EXPECT(ff_complete_task(cluster, task.id, output, sizeof output) == 0);
  }
  alarm(120);
  pthread_t thread;
  EXPECT(pthread_create(&thread, NULL, submit_and_receive_large_tasks, NULL) == 0);
  EXPECT(pthread_join(thread, NULL) == 0);
}

/* Prints the number of clones that have committed their standard output. The clone exits after the
 * last task, while its output of 3 MiB is being stored or a child keeps the pipe open. */
static void exit_before_commit(int has_background_writer) {
  const ff_fork_options options = {.clone_count = 1, .timeout_ms = 60000};
  ff_cluster* cluster = NULL;
  const int member_id =
      ff_fork_for_task_queue(&options, FF_FORK_STDOUT_IS_RESULT, &address, &cluster);
  EXPECT(member_id >= 0);
  if (member_id > 0) {
    static char output[3 << 20];
    EXPECT(getrandom(output, sizeof output, 0) == sizeof output);
    for (ff_task task; ff_claim_task(cluster, &task, -1) == 1;) {
      EXPECT(ff_complete_task(cluster, task.id, "", 0) == 0);
      EXPECT(ff_send_message(cluster, 0, "", 0) == 0);
    }
    EXPECT(write(STDOUT_FILENO, output, sizeof output) == sizeof output);
    _exit(has_background_writer && fork() == 0 && pause());
  }
  EXPECT(ff_receive_message(cluster, NULL, NULL, 0, -1) == 0);
  dprintf(STDOUT_FILENO, "started\n");
  EXPECT(getchar() != EOF && receive_output() == 1);
  printf("%d\n", ff_join_clones(cluster, -1));
}

/* Needs a pool with room for one clone. Only the first of two queued forks has a queue timeout.
 * Frees the host after a line of standard input. */
static void outlast_timeout_of_other_fork(void) {
  ff_cluster* occupant = occupy_host();
  fork_workers(1, FF_FORK_ELASTIC, 3000);
  fork_workers(1, FF_FORK_ELASTIC, 0);
  ff_task task;
  EXPECT(ff_receive_task_output(queue, &task, 500) == -ETIMEDOUT);
  dprintf(STDOUT_FILENO, "queued\n");
  dprintf(STDOUT_FILENO, "%d\n", ff_receive_task_output(queue, &task, 5000));
  EXPECT(getchar() != EOF && ff_send_message(occupant, 1, "", 0) == 0 && receive_output() == 1);
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 2);
  EXPECT(ff_open_task_queue(&(ff_task_queue_options){0}, &address, &queue) == 0);
  EXPECT(ff_submit_task(queue, "", 0, -1) == 0 && ff_close_tasks(queue) == 0);
  if (strcmp(arguments[1], "late_claim") == 0) check_late_claim();
  if (strcmp(arguments[1], "second_fork") == 0) check_second_fork();
  if (strcmp(arguments[1], "unrelated_fork") == 0) check_unrelated_fork();
  if (strcmp(arguments[1], "failed_fork") == 0) replace_failed_fork();
  if (strcmp(arguments[1], "redundant_run") == 0) end_redundant_run();
  if (strcmp(arguments[1], "queued") == 0) report_failed_start();
  if (strcmp(arguments[1], "kill") == 0) kill_after_last_output();
  if (strcmp(arguments[1], "exit_before_receipt") == 0) close_after_last_output(1);
  if (strcmp(arguments[1], "fail_last") == 0) fail_right_after_last_task();
  if (strcmp(arguments[1], "close") == 0) close_after_last_output(0);
  if (strcmp(arguments[1], "nested") == 0) fork_workers_from_exiting_clones();
  if (strcmp(arguments[1], "started") == 0) receive_after_queue_timeout();
  if (strcmp(arguments[1], "no_claim") == 0) end_clone_without_claim();
  if (strcmp(arguments[1], "dismissal") == 0) dismiss_clone_of_second_fork();
  if (strcmp(arguments[1], "slow_commit") == 0) exit_before_commit(0);
  if (strcmp(arguments[1], "background_writer") == 0) exit_before_commit(1);
  if (strcmp(arguments[1], "two_timeouts") == 0) outlast_timeout_of_other_fork();
  if (strcmp(arguments[1], "submit_first") == 0) submit_all_before_receiving();
  return 0;
}
