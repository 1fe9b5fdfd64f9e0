// The guest of snapshot_test. For each socket that arrives on descriptor 0, it runs the agent,
// changes its memory, verifies that all its threads still work, and answers with a TestGuestReport.

#include "checkpoint/testing/test_guest.h"

#include <poll.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <thread>

#include "base/socket_io.h"
#include "checkpoint/agent/guest_agent.h"

extern "C" char flockfork_query_trampoline[];

namespace {

constexpr int kThreadCount = 8;  // Enough for two tracers.
std::atomic<uint64_t> current_round = 0;
std::atomic<int> finished_count = 0;
int wake_pipe[2];

void Require(bool condition) {
  if (!condition) std::abort();
}

// Counts in every register that the trampoline uses, and in the red zone, until the round changes.
void ComputeUntilRound(uint64_t round) {
  bool is_intact = false;
  asm volatile(
      ".irp r,rax,rcx,rdx,rsi,rdi,r8,r9,r10,r11\n xor %%\\r, %%\\r\n .endr\n"
      "movq $0, -128(%%rsp)\n"
      "1: incq -128(%%rsp)\n"
      ".irp r,rax,rcx,rdx,rsi,rdi,r8,r9,r10,r11\n inc %%\\r\n cmp -128(%%rsp), %%\\r\n jne 2f\n "
      ".endr\n"
      "cmp %1, %2\n jne 1b\n"
      "2: sete %0"
      : "=b"(is_intact)
      : "r"(round), "m"(current_round)
      : "rax", "rcx", "rdx", "rsi", "rdi", "r8", "r9", "r10", "r11", "memory", "cc");
  Require(is_intact);
}

void RunThread(int index) {
  sigset_t mask;
  sigemptyset(&mask);
  sigaddset(&mask, SIGUSR1);
  pthread_sigmask(SIG_SETMASK, &mask, nullptr);
  for (uint64_t round = 1;; ++round) {
    if (index == 0) {
      ComputeUntilRound(round);
    } else {
      // Threads of an even index wait with a timeout, which the kernel restarts differently.
      pollfd entry{.fd = wake_pipe[0], .events = POLLIN};
      char byte = 0;
      Require(index % 2 == 1 || poll(&entry, 1, 3'600'000) == 1);
      Require(read(wake_pipe[0], &byte, 1) == 1);
    }
    pthread_sigmask(SIG_SETMASK, nullptr, &mask);
    Require(sigismember(&mask, SIGUSR1) == 1 && sigismember(&mask, SIGUSR2) == 0);
    ++finished_count;
    while (finished_count < static_cast<int>(round) * kThreadCount) std::this_thread::yield();
  }
}

void VerifyThreads() {
  const uint64_t round = ++current_round;
  const char bytes[kThreadCount - 1] = {};
  Require(write(wake_pipe[1], bytes, sizeof bytes) == sizeof bytes);
  while (finished_count < static_cast<int>(round) * kThreadCount) std::this_thread::yield();
}

// The new thread shares the stack, and does not use it.
void StartSleepingThread() {
  asm volatile("syscall\n test %%eax, %%eax\n jnz 2f\n 1: mov %3, %%eax\n syscall\n jmp 1b\n 2:"
               :
               : "a"(SYS_clone), "D"(CLONE_VM | CLONE_SIGHAND | CLONE_THREAD), "S"(0),
                 "i"(SYS_pause)
               : "rcx", "r11", "memory");
}

// Replaces the query of the signal stack, the first 14 bytes of the trampoline, with a call.
void StartThreadInQueries() {
  char* code = flockfork_query_trampoline;
  char* page = code - reinterpret_cast<uintptr_t>(code) % 4096;
  Require(mprotect(page, 8192, PROT_READ | PROT_WRITE | PROT_EXEC) == 0);
  std::memcpy(code, "\x48\xb8________\xff\xd0\x90\x90", 14);  // movabs, call *%rax, two nops
  const auto address = reinterpret_cast<uintptr_t>(&StartSleepingThread);
  std::memcpy(code + 2, &address, sizeof address);
}

}  // namespace

int main() {
  using flockfork::kTestGuestMemoryBytes;
  Require(pipe(wake_pipe) == 0);
  for (int index = 0; index < kThreadCount; ++index) std::thread(RunThread, index).detach();
  sigset_t all_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, nullptr);
  void* memory = mmap(reinterpret_cast<void*>(flockfork::kTestGuestAddress), kTestGuestMemoryBytes,
                      PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  madvise(memory, kTestGuestMemoryBytes, MADV_NOHUGEPAGE);
  std::memset(memory, 1, kTestGuestMemoryBytes / 2);

  char byte = 0;
  for (flockfork::UniqueFd connection; flockfork::ReceiveAll(0, &byte, 1, &connection) == 0;) {
    if (byte == flockfork::kStartThreadInQuery) StartThreadInQueries();
    flockfork::TestGuestReport report;
    flockfork::AgentRole role{};
    report.agent_result = flockfork::RunCheckpointAgent(connection.Get(), &role);
    report.has_unread_bytes = recv(connection.Get(), &byte, 1, MSG_DONTWAIT) > 0;
    connection.Reset();
    ++*static_cast<char*>(memory);
    VerifyThreads();
    flockfork::SendAll(0, &report, sizeof report);
  }
  _exit(0);
}
