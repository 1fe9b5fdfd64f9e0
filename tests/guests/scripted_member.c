/* A fork whose members run commands: the parent from its standard input, and each clone from the
 * messages that it receives. Each command yields one line, "RETURN_VALUE TEXT", which the parent
 * prints and a clone sends to the parent.
 *
 * Usage: scripted_member CLONE_COUNT MIN_CLONE_COUNT MAX_ATTEMPTS TIMEOUT_MS IMAGE_MIB */
#include <flockfork.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kLineCapacity = 2048, kLargeMessageBytes = 16 << 20 };

static ff_cluster* cluster;
static uint64_t* image;
static size_t word_count;

static uint64_t get_expected_word(size_t index) {
  const uint64_t mixed = (index + 1) * UINT64_C(0x9e3779b97f4a7c15);
  return (mixed ^ (mixed >> 29)) * UINT64_C(0xbf58476d1ce4e5b9);
}

/* Waits until `path` exists, reads the whole image, and commits whether it is intact. */
static long verify_image(const char* path) {
  while (access(path, F_OK) != 0) usleep(10000);
  size_t index = 0;
  while (index < word_count && image[index] == get_expected_word(index)) ++index;
  const char* verdict = index == word_count ? "intact" : "corrupt";
  const int error = ff_commit_result(cluster, verdict, strlen(verdict));
  _exit(error == 0 ? 0 : 1);
}

static long commit_in_child(void) {
  const pid_t child_pid = fork();
  if (child_pid == 0) _exit(-ff_commit_result(cluster, "child", 5));
  int status = 0;
  waitpid(child_pid, &status, 0);
  return -WEXITSTATUS(status);
}

/* Sends `count` messages of the largest size to the parent, each filled with its index. */
static long send_large_messages(int count) {
  static char message[kLargeMessageBytes];
  for (int index = 0; index < count; ++index) {
    memset(message, index, sizeof message);
    const int error = ff_send_message(cluster, 0, message, sizeof message);
    if (error != 0) return error;
  }
  return count;
}

/* Returns the index of the next large message, or -1 if it is damaged. */
static long receive_large_message(void) {
  static char message[kLargeMessageBytes];
  const ssize_t size = ff_receive_message(cluster, NULL, message, sizeof message, -1);
  if (size < 0) return size;
  const int is_uniform = memcmp(message, message + 1, sizeof message - 1) == 0;
  return size == sizeof message && is_uniform ? message[0] : -1;
}

static long describe_member(uint32_t member_id, char* text) {
  ff_member member;
  const int error = ff_get_member(cluster, member_id, &member);
  if (error != 0) return error;
  snprintf(text, kLineCapacity, "%" PRIu32 " %s %s", member.attempt, member.host_name,
           member.failure_reason);
  return member.state;
}

/* Makes a call that stores a task, and describes that task as "ID BYTES". */
static long describe_task(int (*call)(ff_cluster*, ff_task*, int), int timeout_ms, char* text) {
  ff_task task;
  const int result = call(cluster, &task, timeout_ms);
  if (result != 1) return result;
  snprintf(text, kLineCapacity, "%" PRIu64 " %.*s", task.id, (int)task.size, (char*)task.data);
  free(task.data);
  return result;
}

/* Claims a task and completes it with the output "ID BYTES", without a message in between. */
static long echo_task(int timeout_ms, char* text) {
  const long result = describe_task(ff_claim_task, timeout_ms, text);
  if (result != 1) return result;
  return ff_complete_task(cluster, strtoull(text, NULL, 10), text, strlen(text));
}

/* `line` is "VERB NUMBER [ARGUMENT]". `text` is zeroed. */
static long run_command(const char* line, char* text) {
  char* argument = NULL;
  const size_t verb_length = strcspn(line, " ");
  const int number = (int)strtol(line + verb_length, &argument, 10);
  if (*argument == ' ') ++argument;
#define IS_VERB(verb) (verb_length == strlen(verb) && strncmp(line, verb, verb_length) == 0)
  if (IS_VERB("send")) return ff_send_message(cluster, number, argument, strlen(argument));
  if (IS_VERB("receive")) return ff_receive_message(cluster, NULL, text, kLineCapacity - 1, number);
  if (IS_VERB("send_large")) return send_large_messages(number);
  if (IS_VERB("receive_large")) return receive_large_message();
  if (IS_VERB("barrier")) return ff_wait_barrier(cluster, number);
  if (IS_VERB("commit")) return ff_commit_result(cluster, argument, strlen(argument));
  if (IS_VERB("commit_in_child")) return commit_in_child();
  if (IS_VERB("verify")) return verify_image(argument);
  if (IS_VERB("read")) return ff_read_result(cluster, number, 0, text, kLineCapacity - 1);
  if (IS_VERB("member")) return describe_member(number, text);
  if (IS_VERB("attempt")) return ff_get_attempt(cluster);
  if (IS_VERB("join")) return ff_join_clones(cluster, number);
  if (IS_VERB("kill")) return ff_kill_clones(cluster);
  if (IS_VERB("submit")) return ff_submit_task(cluster, argument, strlen(argument), number);
  if (IS_VERB("close_tasks")) return ff_close_tasks(cluster);
  if (IS_VERB("claim")) return describe_task(ff_claim_task, number, text);
  if (IS_VERB("echo_task")) return echo_task(number, text);
  if (IS_VERB("exit_after_claim")) _exit(describe_task(ff_claim_task, -1, text) != 0);
  if (IS_VERB("complete")) return ff_complete_task(cluster, number, argument, strlen(argument));
  if (IS_VERB("fail")) return ff_fail_task(cluster, number, argument[0] - '0', argument + 1);
  if (IS_VERB("wait_redundant")) return ff_wait_task_redundant(cluster, number, 60000);
  if (IS_VERB("output")) return describe_task(ff_receive_task_output, number, text);
  if (IS_VERB("log")) return dprintf(STDERR_FILENO, "%s\n", argument) < 0;
  if (IS_VERB("exec")) return execlp("sleep", "sleep", "infinity", NULL);
  _exit(IS_VERB("exit") ? number : 2);
}

static void answer_command(const char* line, int member_id) {
  char text[kLineCapacity] = "";
  char answer[kLineCapacity + 32];
  const long value = run_command(line, text);
  snprintf(answer, sizeof answer, "%ld %s", value, value < 0 ? ff_get_last_error() : text);
  if (member_id == 0) {
    puts(answer);
  } else {
    ff_send_message(cluster, 0, answer, strlen(answer));
  }
}

int main(int argument_count, char** arguments) {
  if (argument_count != 6) return 2;
  setvbuf(stdout, NULL, _IOLBF, 0);
  word_count = (strtoul(arguments[5], NULL, 10) << 20) / sizeof *image;
  image = malloc(word_count * sizeof *image);
  for (size_t index = 0; index < word_count; ++index) image[index] = get_expected_word(index);

  const ff_fork_options options = {.clone_count = strtoul(arguments[1], NULL, 10),
                                   .min_clone_count = strtoul(arguments[2], NULL, 10),
                                   .max_attempts = strtoul(arguments[3], NULL, 10),
                                   .timeout_ms = strtoul(arguments[4], NULL, 10)};
  const int member_id = ff_fork(&options, &cluster);
  if (member_id < 0) {
    printf("%d %s\n", member_id, ff_get_last_error());
    return 0;
  }

  char line[kLineCapacity];
  if (member_id == 0) {
    printf("%d %s\n", ff_get_clone_ids(cluster, NULL, 0), ff_get_fork_id(cluster));
    while (fgets(line, sizeof line, stdin) != NULL) {
      line[strcspn(line, "\n")] = '\0';
      answer_command(line, member_id);
    }
    return 0;
  }
  for (ssize_t size = 0;
       (size = ff_receive_message(cluster, NULL, line, sizeof line - 1, -1)) >= 0;) {
    line[size] = '\0';
    answer_command(line, member_id);
  }
  return 1;
}
