/* Every thread of a clone has the credentials of its original, here an ordinary user's. A file that
 * the user can no longer open is served, and not reopened with the daemon's rights. */
#include <grp.h>
#include <linux/capability.h>
#include <linux/securebits.h>
#include <sys/prctl.h>

#include "state.h"

enum { kUser = 54321, kGroup = 54322 };
static pthread_barrier_t barrier;
static pthread_t thread;
static int secret_fd;
static struct stat secret_status;

typedef struct {
  char text[1024];
} credentials;

static credentials read_credentials(void) {
  static const char* const kKeys[] = {"\nUid",    "\nGid",    "\nGroups", "\nCapInh",    "\nCapPrm",
                                      "\nCapEff", "\nCapBnd", "\nCapAmb", "\nNoNewPrivs"};
  char status[8192];
  read_text_file("/proc/thread-self/status", status, sizeof status);
  credentials result = {""};
  int length = sprintf(result.text, "%d %d", prctl(PR_GET_SECUREBITS), prctl(PR_GET_DUMPABLE));
  for (size_t index = 0; index < sizeof kKeys / sizeof kKeys[0]; ++index) {
    const char* line = strstr(status, kKeys[index]);
    length += sprintf(result.text + length, "%.*s", (int)strcspn(line + 1, "\n") + 1, line);
  }
  return result;
}

static credentials main_credentials;

static void* keep_credentials(void* argument) {
  EXPECT(prctl(PR_SET_SECUREBITS, 0) == -1 && prctl(PR_SET_KEEPCAPS, 1) == 0);
  const credentials expected = read_credentials();
  pthread_barrier_wait(&barrier);
  pthread_barrier_wait(&barrier);
  EXPECT(strcmp(read_credentials().text, expected.text) == 0);
  return argument;
}

static void verify(bool is_clone) {
  EXPECT(strcmp(read_credentials().text, main_credentials.text) == 0 && setuid(0) == -1);
  pthread_barrier_wait(&barrier);
  EXPECT(pthread_join(thread, NULL) == 0);
  char byte = 0;
  struct stat status;
  EXPECT(read(secret_fd, &byte, 1) == 1 && has_pattern(&byte, 1, 1) &&
         fstat(secret_fd, &status) == 0);
  EXPECT((status.st_dev != secret_status.st_dev) == is_clone);
}

int main(void) {
  write_pattern_file("secret", 1, 1);
  secret_fd = open("secret", O_RDONLY);
  EXPECT(fchmod(secret_fd, 0600) == 0 && fstat(secret_fd, &secret_status) == 0);
  EXPECT(prctl(PR_CAPBSET_DROP, CAP_NET_RAW) == 0);
  EXPECT(prctl(PR_SET_SECUREBITS, SECBIT_NOROOT | SECBIT_NOROOT_LOCKED) == 0);
  EXPECT(setgroups(2, (gid_t[]){7, 8}) == 0 && setgid(kGroup) == 0 && setuid(kUser) == 0);
  EXPECT(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  pthread_barrier_init(&barrier, NULL, 2);
  thread = start_thread(keep_credentials, NULL);
  pthread_barrier_wait(&barrier);
  main_credentials = read_credentials();
  fork_and_verify(verify);
}
