/* Prints "ROLE PROBE RESULT" for each argument "KIND:TARGET", in a parent, its clone, a restarted
 * clone and a nested clone. With "--input PATH" first, it prints them for each task of `map`. */
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/utsname.h>

#include "expect.h"

static char** probes;

static int connect_socket(const void* address, size_t size) {
  const int fd = socket(*(const sa_family_t*)address, SOCK_STREAM, 0);
  const int result = connect(fd, address, size);
  close(fd);
  return result;
}

/* A `path` that starts with '@' is abstract. */
static int connect_unix_socket(const char* path) {
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  snprintf(address.sun_path, sizeof address.sun_path, "%s", path);
  if (path[0] == '@') address.sun_path[0] = '\0';
  return connect_socket(&address, sizeof address.sun_family + strlen(path));
}

/* Prints the words of the lines of `path` that start with `prefix`. */
static int print_lines(FILE* report, const char* path, const char* prefix) {
  FILE* file = fopen(path, "r");
  if (file == NULL) return -1;
  for (char line[256]; fgets(line, sizeof line, file) != NULL;) {
    if (strncmp(line, prefix, strlen(prefix)) != 0) continue;
    char* rest = line + strlen(prefix);
    for (const char* word = NULL; (word = strtok_r(rest, ": \t\n", &rest)) != NULL;) {
      fprintf(report, "%s ", word);
    }
  }
  return fclose(file);
}

static int run_probe(FILE* report, const char* kind, const char* target) {
  if (strcmp(kind, "read") == 0) return print_lines(report, target, "");
  if (strcmp(kind, "status") == 0) return print_lines(report, "/proc/thread-self/status", target);
  if (strcmp(kind, "unix") == 0) return connect_unix_socket(target);
  if (strcmp(kind, "uname") == 0) return uname(&(struct utsname){0});
  if (strcmp(kind, "stat") == 0) return stat(target, &(struct stat){0});
  if (strcmp(kind, "list") == 0) {
    DIR* directory = opendir(target);
    return directory == NULL ? -1 : closedir(directory);
  }
  if (strcmp(kind, "write") == 0) {
    char path[4096];
    snprintf(path, sizeof path, "%s/probe-XXXXXX", target);
    return mkdtemp(path) == NULL ? -1 : rmdir(path);
  }
  const int number = (int)strtol(target, NULL, 10);
  if (strcmp(kind, "shm") == 0) return shmctl(number, IPC_STAT, &(struct shmid_ds){0});
  EXPECT(strcmp(kind, "tcp") == 0);
  const struct sockaddr_in address = {AF_INET, htons(number), {htonl(INADDR_LOOPBACK)}, {0}};
  return connect_socket(&address, sizeof address);
}

static void run_probes(FILE* report, const char* role) {
  for (char** probe = probes; *probe != NULL; ++probe) {
    char kind[16] = "";
    EXPECT(sscanf(*probe, "%15[a-z]", kind) == 1);
    fprintf(report, "%s %s ", role, *probe);
    const int result = run_probe(report, kind, *probe + strlen(kind) + 1);
    fprintf(report, "%s\n", result >= 0 ? "OK" : strerrorname_np(errno));
  }
}

static char report_text[1 << 16];

/* Returns in the clone, with the report that commit_report sends. The parent gets NULL, after it
 * has appended that report to its own. */
static FILE* fork_reporter(FILE* report, ff_cluster** cluster) {
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 2, .timeout_ms = 60000};
  const int member_id = ff_fork(&options, cluster);
  EXPECT(member_id >= 0);
  if (member_id > 0) return fmemopen(report_text, sizeof report_text, "w");
  char result[sizeof report_text] = "";
  ff_member member;
  EXPECT(ff_join_clones(*cluster, -1) >= 0 && ff_get_member(*cluster, 1, &member) == 0);
  fprintf(stderr, "%s\n", member.failure_reason);
  EXPECT(ff_read_result(*cluster, 1, 0, result, sizeof result - 1) > 0);
  fputs(result, report);
  return NULL;
}

static void commit_report(FILE* report, ff_cluster* cluster) {
  EXPECT(fclose(report) == 0 && ff_commit_result(cluster, report_text, strlen(report_text)) == 0);
  _exit(0);
}

int main(int argument_count, char** arguments) {
  probes = arguments + 1;
  if (argument_count > 2 && strcmp(arguments[1], "--input") == 0) {
    probes += 2;
    FILE* input = fopen(arguments[2], "r");
    EXPECT(input != NULL);
    while (fgetc(input) != EOF) continue;
    run_probes(stdout, "task");
    return fclose(input);
  }
  ff_cluster* cluster = NULL;
  FILE* report = fork_reporter(stdout, &cluster);
  if (report != NULL) {
    ff_cluster* nested_cluster = NULL;
    FILE* nested_report = fork_reporter(report, &nested_cluster);
    if (nested_report != NULL) {
      run_probes(nested_report, "nested");
      commit_report(nested_report, nested_cluster);
    }
    run_probes(report, "clone");
    commit_report(report, cluster);
  }
  report = fork_reporter(stdout, &cluster);
  if (report != NULL) {
    if (ff_get_attempt(cluster) == 1) raise(SIGKILL);
    run_probes(report, "restarted");
    commit_report(report, cluster);
  }
  run_probes(stdout, "parent");
}
