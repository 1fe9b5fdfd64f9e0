/* ff_fork does not wait for a constructor that another thread runs in dlopen(3). */
#include <dlfcn.h>
#include <sys/socket.h>

#include "state.h"

static int fds[2];
static pthread_t loader;

static void* load_library(void* argument) {
  (void)argument;
  return dlopen(SLOW_CONSTRUCTOR_PATH, RTLD_NOW);
}

static void finish_constructor(bool is_clone) {
  (void)is_clone;
  void* handle = NULL;
  EXPECT(write(fds[0], "", 1) == 1 && pthread_join(loader, &handle) == 0 && handle != NULL);
}

int main(void) {
  char byte = 0;
  EXPECT(socketpair(AF_UNIX, SOCK_STREAM, 0, fds) == 0 && dup2(fds[1], 100) == 100);
  loader = start_thread(load_library, NULL);
  EXPECT(read(fds[0], &byte, 1) == 1);
  alarm(120);
  fork_and_verify(finish_constructor);
}
