// The parent for start_benchmark.cc: runs the checkpoint agent on descriptor 3 with argv[1] MiB of
// memory. A clone prints a byte once it runs, and again after each command on its standard input:
// 'r' reads every page, and 'w' writes to one page in 14, as minimap2 does when it frees its index.
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "base/page.h"
#include "checkpoint/agent/guest_agent.h"

int main(int /*argument_count*/, char** arguments) {
  using flockfork::kPageSize;
  constexpr int kConnectionFd = 3;
  const size_t size_bytes = std::strtoul(arguments[1], nullptr, 10) << 20;
  auto* memory = static_cast<char*>(
      mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  madvise(memory, size_bytes, MADV_HUGEPAGE);
  for (size_t offset = 0; offset < size_bytes; offset += kPageSize) memory[offset] = 1;
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  flockfork::AgentRole role{};
  if (flockfork::RunCheckpointAgent(kConnectionFd, &role) != 0) return 1;
  char command = 0;
  if (role == flockfork::AgentRole::kParent || read(kConnectionFd, &command, 1) != 1) return 0;
  while (write(STDOUT_FILENO, "", 1) == 1 && read(STDIN_FILENO, &command, 1) == 1) {
    for (size_t offset = 0; offset < size_bytes; offset += (command == 'w' ? 14 : 1) * kPageSize) {
      if (memory[offset] != 1) return 1;
      if (command == 'w') memory[offset + 1] = 1;
    }
  }
}
