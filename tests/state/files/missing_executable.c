/* On a host that lacks the program, executing /proc/self/exe fails and runs nothing else. */
#include <dlfcn.h>
#include <sys/sendfile.h>

#include "state.h"

static void verify(bool is_clone) {
  if (!is_clone) return;
  /* Another program could end the clone with status 0, so a child executes it. */
  const pid_t pid = fork();
  if (pid == 0) _exit(execl("/proc/self/exe", "copy", NULL) == -1 ? errno : 0);
  int status = 0;
  EXPECT(waitpid(pid, &status, 0) == pid && WEXITSTATUS(status) == EACCES);
}

int main(int argument_count, char** arguments) {
  if (argument_count == 1) {
    /* The program finds the library relative to its own directory. */
    Dl_info library;
    EXPECT(dladdr(dlsym(RTLD_DEFAULT, "ff_fork"), &library) != 0);
    EXPECT(setenv("LD_PRELOAD", library.dli_fname, 1) == 0);
    const int fd = open("copy", O_WRONLY | O_CREAT | O_CLOEXEC, 0755);
    EXPECT(sendfile(fd, open(arguments[0], O_RDONLY | O_CLOEXEC), NULL, INT32_MAX) > 0);
    EXPECT(close(fd) == 0 && execl("./copy", "copy", "is-copy", NULL) == 0);
  }
  EXPECT(unlink("copy") == 0);
  fork_and_verify(verify);
}
