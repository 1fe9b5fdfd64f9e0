/* The working directory, limits and what /proc/self shows are those of the parent. */
#include <limits.h>
#include <sys/resource.h>

#include "state.h"

static const char* const kProcFiles[] = {"/proc/self/cmdline", "/proc/self/environ",
                                         "/proc/self/auxv", "/proc/self/limits", "/proc/self/comm"};
enum { kProcFileCount = sizeof kProcFiles / sizeof kProcFiles[0] };

typedef struct {
  int priority;
  cpu_set_t cores; /* The daemons of the test pool have the same ones. */
  char directory[PATH_MAX];
  char executable[PATH_MAX];
  char proc_texts[kProcFileCount][65536];
} attributes;
static attributes expected, actual;

static void read_attributes(attributes* result) {
  result->priority = getpriority(PRIO_PROCESS, 0);
  EXPECT(sched_getaffinity(0, sizeof result->cores, &result->cores) == 0);
  EXPECT(getcwd(result->directory, PATH_MAX) != NULL);
  EXPECT(readlink("/proc/self/exe", result->executable, PATH_MAX) > 0);
  for (int index = 0; index < kProcFileCount; ++index) {
    read_text_file(kProcFiles[index], result->proc_texts[index], sizeof result->proc_texts[0]);
  }
}

static void verify(bool is_clone) {
  (void)is_clone;
  read_attributes(&actual);
  EXPECT(memcmp(&expected, &actual, sizeof actual) == 0 && umask(0) == 027);
}

static void verify_missing_directory(bool is_clone) {
  char link[64] = "";
  EXPECT(readlink("/proc/self/cwd", link, sizeof link - 1) > 0);
  EXPECT(!is_clone || strcmp(link, "/flockfork (deleted)") == 0); /* The file guard relies on it. */
  EXPECT(fchdir(open(".", O_RDONLY)) == 0);
  EXPECT(!is_clone || (open(".", O_RDONLY | O_DIRECTORY) == -1 && errno == ENOENT));
  EXPECT(open("output", O_WRONLY | O_CREAT, 0644) == -1 && errno == ENOENT);
}

int main(void) {
  umask(027);
  EXPECT(setrlimit(RLIMIT_NOFILE, &(struct rlimit){100, 200}) == 0);
  EXPECT(setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + 1) == 0);
  read_attributes(&expected);
  fork_and_verify(verify);
  EXPECT(mkdir("gone", 0755) == 0 && chdir("gone") == 0 && rmdir("../gone") == 0);
  fork_and_verify(verify_missing_directory);
}
