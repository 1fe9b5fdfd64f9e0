// Runs the checkpoint agent on descriptor 3, and exits at the end of its input. For each byte of
// standard input, a clone prints the byte that fills its memory, at first 'p', and refills the
// memory with the new one. A clone without readable input sleeps. With an argument, it verifies and
// overwrites the memory, and exits.
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <vector>

#include "checkpoint/agent/guest_agent.h"

int main(int argument_count, char** /*arguments*/) {
  constexpr int kConnectionFd = 3;
  std::vector<char> memory(1 << 20, 'p');
  sigset_t all_signals;
  sigfillset(&all_signals);
  sigprocmask(SIG_SETMASK, &all_signals, nullptr);
  flockfork::AgentRole role{};
  if (flockfork::RunCheckpointAgent(kConnectionFd, &role) != 0) return 1;
  char byte = 0;
  if (role == flockfork::AgentRole::kParent) return read(STDIN_FILENO, &byte, 1) == 0 ? 0 : 1;

  if (read(kConnectionFd, &byte, 1) != 1) return 1;
  if (argument_count > 1) {
    for (volatile char& value : memory) {
      if (value != 'p') return 1;
      value = 'c';
    }
    return 0;
  }
  ssize_t size_bytes = 0;
  while ((size_bytes = read(STDIN_FILENO, &byte, 1)) == 1) {
    if (std::ranges::count(memory, memory[0]) != std::ssize(memory)) return 1;
    if (write(STDOUT_FILENO, memory.data(), 1) != 1) return 1;
    std::ranges::fill(memory, byte);
  }
  return size_bytes == 0 ? 0 : pause();
}
