/* Output, through duplicates too, goes to the clone's log, and input never ends falsely. */
#include "state.h"

static int output_copy, error_copy;

static void verify(bool is_clone) {
  char byte = 0;
  if (!is_clone) return;
  EXPECT(read(STDIN_FILENO, &byte, 1) == -1 && errno == EBADF);
  EXPECT(dprintf(STDOUT_FILENO, "output\n") > 0 && dprintf(output_copy, "output copy\n") > 0);
  EXPECT(dprintf(STDERR_FILENO, "error\n") > 0 && dprintf(error_copy, "error copy\n") > 0);
}

int main(void) {
  int input_pipe[2];
  EXPECT(pipe(input_pipe) == 0);
  const pid_t writer_pid = fork();
  if (writer_pid == 0) return close(input_pipe[0]) + pause();
  EXPECT(dup2(input_pipe[0], STDIN_FILENO) == 0 &&
         close(input_pipe[0]) + close(input_pipe[1]) == 0);
  output_copy = dup(STDOUT_FILENO);
  error_copy = dup(STDERR_FILENO);
  fork_and_verify(verify);
  kill(writer_pid, SIGKILL);
}
