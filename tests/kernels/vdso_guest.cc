// A parent for image_tool. At the fork, two threads call clock_gettime in a loop, and a signal
// frame has interrupted each instruction of each vDSO function. The clone checks all their results.
#include <dlfcn.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/utsname.h>
#include <ucontext.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <latch>
#include <set>
#include <thread>
#include <vector>

#include "checkpoint/agent/guest_agent.h"

#define EXPECT(condition) \
  ((condition) ? void() : (dprintf(STDERR_FILENO, "line %d: %s\n", __LINE__, #condition), _exit(1)))

namespace {

constexpr int kConnectionFd = 3;
constexpr greg_t kTrapFlag = 0x100;
constexpr int kMaxInstructionCount = 160;
constexpr int64_t kSecondNs = 1'000'000'000;

// Calls one function of the vDSO, after `prepare`, and checks its result.
using CheckedCall = void (*)(void (*prepare)());

uintptr_t vdso_address;
std::latch clone_started(1);

int64_t ToNanoseconds(timespec time) { return time.tv_sec * kSecondNs + time.tv_nsec; }

int64_t ReadClockBySystemCall(clockid_t clock) {
  timespec time{};
  syscall(SYS_clock_gettime, clock, &time);
  return ToNanoseconds(time);
}

// The real-time clocks of two machines need not agree, so either bound can be the earlier one.
void CheckTime(clockid_t clock, int64_t tolerance_ns, void (*prepare)(), auto read_time_ns) {
  const int64_t before_ns = ReadClockBySystemCall(clock);
  prepare();
  const int64_t time_ns = read_time_ns();
  const int64_t after_ns = ReadClockBySystemCall(clock);
  EXPECT(time_ns >= std::min(before_ns, after_ns) - tolerance_ns);
  EXPECT(time_ns <= std::max(before_ns, after_ns) + tolerance_ns);
}

constexpr int64_t kRealTimeToleranceNs = 300 * kSecondNs;

template <clockid_t clock, int64_t tolerance_ns = 0>
void CheckClockGettime(void (*prepare)()) {
  CheckTime(clock, tolerance_ns, prepare, [] {
    timespec time{};
    EXPECT(clock_gettime(clock, &time) == 0);
    return ToNanoseconds(time);
  });
}

void CheckGettimeofday(void (*prepare)()) {
  CheckTime(CLOCK_REALTIME, kRealTimeToleranceNs, prepare, [] {
    timeval time{};
    EXPECT(gettimeofday(&time, nullptr) == 0);
    return time.tv_sec * kSecondNs;
  });
}

void CheckTimeInSeconds(void (*prepare)()) {
  CheckTime(CLOCK_REALTIME, kRealTimeToleranceNs, prepare,
            [] { return time(nullptr) * kSecondNs; });
}

ssize_t (*vdso_getrandom)(void*, size_t, unsigned, void*, size_t);
std::set<uint64_t> random_tokens;

// Each call has its own state, which the fork wipes.
void CheckGetrandom(void (*prepare)()) {
  struct {
    uint32_t state_bytes;
    int protection;
    int flags;
    std::array<uint32_t, 13> reserved;
  } parameters{};
  EXPECT(vdso_getrandom(nullptr, 0, 0, &parameters, SIZE_MAX) == 0);
  void* state =
      mmap(nullptr, parameters.state_bytes, parameters.protection, parameters.flags, -1, 0);
  uint64_t token = 0;
  EXPECT(vdso_getrandom(&token, sizeof token, 0, state, parameters.state_bytes) == sizeof token);
  prepare();
  EXPECT(vdso_getrandom(&token, sizeof token, 0, state, parameters.state_bytes) == sizeof token);
  EXPECT(token != 0 && random_tokens.insert(token).second);
}

std::atomic<size_t> waiting_thread_count;
thread_local CheckedCall checked_call;
thread_local int frame_count;
thread_local int instruction_count;
thread_local bool has_waited;

void StartSingleStepping() {
  instruction_count = 0;
  __builtin_ia32_writeeflags_u64(__builtin_ia32_readeflags_u64() | kTrapFlag);
}

// HandleTrap calls this again from instruction `frame_count` of the call, if it has that many.
void RunInterruptedCall() {
  if (++frame_count <= kMaxInstructionCount) checked_call(StartSingleStepping);
  if (has_waited) return;
  has_waited = true;
  EXPECT(frame_count > 4);
  ++waiting_thread_count;
  clone_started.wait();
}

void HandleTrap(int /*signal_number*/, siginfo_t* /*information*/, void* context) {
  gregset_t& registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  if (registers[REG_RIP] - vdso_address >= 8192) {
    if (instruction_count > 0) registers[REG_EFL] &= ~kTrapFlag;
  } else if (++instruction_count == frame_count) {
    registers[REG_EFL] &= ~kTrapFlag;
    RunInterruptedCall();
  }
}

}  // namespace

int main() {
  void* vdso = dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD);
  Dl_info vdso_information{};
  EXPECT(dladdr(dlsym(vdso, "__vdso_time"), &vdso_information) != 0);
  vdso_address = reinterpret_cast<uintptr_t>(vdso_information.dli_fbase);
  vdso_getrandom = reinterpret_cast<decltype(vdso_getrandom)>(dlsym(vdso, "__vdso_getrandom"));
  std::vector<CheckedCall> calls = {CheckClockGettime<CLOCK_MONOTONIC>,
                                    CheckClockGettime<CLOCK_MONOTONIC_COARSE, kSecondNs>,
                                    CheckGettimeofday, CheckTimeInSeconds};
  if (vdso_getrandom != nullptr) calls.push_back(CheckGetrandom);
  struct sigaction action {};
  action.sa_sigaction = HandleTrap;
  action.sa_flags = SA_SIGINFO | SA_NODEFER;
  sigaction(SIGTRAP, &action, nullptr);

  std::vector<std::jthread> threads;
  for (const CheckedCall call : calls) {
    threads.emplace_back([call] {
      call([] {});  // Binds the symbols, which would take many steps.
      checked_call = call;
      RunInterruptedCall();
      call([] {});
    });
  }
  while (waiting_thread_count < threads.size()) usleep(1000);
  for (int index = 0; index < 2; ++index) {
    threads.emplace_back([](const std::stop_token& stop_token) {
      timespec time{};
      for (++waiting_thread_count; !stop_token.stop_requested();) {
        const int64_t earlier_ns = ToNanoseconds(time);
        EXPECT(clock_gettime(CLOCK_MONOTONIC, &time) == 0 && ToNanoseconds(time) >= earlier_ns);
      }
      EXPECT(ToNanoseconds(time) <= ReadClockBySystemCall(CLOCK_MONOTONIC));
    });
  }
  while (waiting_thread_count < threads.size()) usleep(1000);

  utsname parent_system{};
  uname(&parent_system);
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  flockfork::AgentRole role{};
  EXPECT(flockfork::RunCheckpointAgent(kConnectionFd, &role) == 0);
  if (role == flockfork::AgentRole::kParent) _exit(0);
  char release = 0;
  EXPECT(read(kConnectionFd, &release, 1) == 1);
  clone_started.count_down();
  threads.clear();
  CheckClockGettime<CLOCK_REALTIME_COARSE>([] {});  // The parent's data pages would fail this.
  utsname system{};
  uname(&system);
  dprintf(STDOUT_FILENO, "ran from %s on %s\n", parent_system.release, system.release);
}
