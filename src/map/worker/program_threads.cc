#include "map/worker/program_threads.h"

#include <dlfcn.h>
#include <sys/auxv.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <thread>

#include "base/time.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

// glibc's SIGSETXID, which its functions never block. The worker does not change its credentials.
constexpr int kSuspendSignal = 33;
constexpr Duration kRetryInterval = 200us;
constexpr Duration kSuspendTimeout = 1s;

// If the worker makes no progress for this time, it waits for the lock of a suspended thread.
constexpr timespec kProgressTimeout{.tv_nsec = 200'000'000};
constexpr size_t kPermanentFlag = size_t{1} << 63;

std::atomic<size_t> suspended_count = 0;  // With kPermanentFlag once no thread can resume.
std::atomic<size_t> resumed_count = 0;
std::atomic<size_t> progress_count = 0;
// The load addresses of the libraries whose locks the worker needs.
std::array<uintptr_t, 2> runtime_addresses;
std::atomic<uintptr_t> allocator_address;

// Async-signal-safe. Returns 0 for an address outside every library.
uintptr_t FindLoadAddress(void* address) {
  dl_find_object object{};
  _dl_find_object(address, &object);
  return reinterpret_cast<uintptr_t>(object.dlfo_map_start);
}

// Returns if the thread may hold such a lock. It then receives the signal again.
void SuspendThread(int /*signal_number*/, siginfo_t* /*information*/, void* context) {
  const greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  const uintptr_t load_address = FindLoadAddress(std::bit_cast<void*>(registers[REG_RIP]));
  const bool was_blocked = registers[REG_RAX] == -EINTR;
  const bool may_hold_lock =
      load_address == allocator_address || std::ranges::count(runtime_addresses, load_address) > 0;
  if (!was_blocked && may_hold_lock) return;
  const int saved_errno = errno;
  ++suspended_count;
  while ((suspended_count & kPermanentFlag) == 0) {
    const size_t earlier_count = progress_count;
    syscall(SYS_nanosleep, &kProgressTimeout, nullptr);
    if (progress_count != earlier_count) continue;
    ++resumed_count;
    size_t expected_count = suspended_count & ~kPermanentFlag;
    if (!suspended_count.compare_exchange_strong(expected_count, expected_count - 1)) continue;
    // A pending signal would suspend the thread at the same instruction.
    constexpr uint64_t kSignalMask = uint64_t{1} << (kSuspendSignal - 1);
    constexpr timespec kNoTimeout{};
    syscall(SYS_rt_sigtimedwait, &kSignalMask, nullptr, &kNoTimeout, sizeof kSignalMask);
    errno = saved_errno;
    return;
  }
  while (true) syscall(SYS_pause);
}

// sigaction(3) refuses kSuspendSignal, so the action is copied from another signal.
void InstallSignalHandler() {
  struct sigaction action {};
  action.sa_sigaction = SuspendThread;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  sigfillset(&action.sa_mask);
  pthread_sigmask(SIG_SETMASK, &action.sa_mask, nullptr);
  sigaction(SIGRTMAX, &action, nullptr);
  std::array<uint64_t, 4> kernel_action{};
  syscall(SYS_rt_sigaction, SIGRTMAX, nullptr, kernel_action.data(), sizeof(uint64_t));
  syscall(SYS_rt_sigaction, kSuspendSignal, kernel_action.data(), nullptr, sizeof(uint64_t));
}

// A real-time signal is queued each time, up to a limit that all processes of the user share.
void SendSignalUnlessPending(pid_t thread_id) {
  const std::string status_text = ReadProcFile(thread_id, "status").value_or("");
  const uint64_t pending_mask = ParseNumber(FindField(status_text, "SigPnd"), /*base=*/16);
  if ((pending_mask >> (kSuspendSignal - 1) & 1) == 0) tgkill(getpid(), thread_id, kSuspendSignal);
}

void SuspendThreads(uintptr_t allocator_load_address) {
  allocator_address = allocator_load_address;
  const TimePoint deadline = Clock::now() + kSuspendTimeout;
  while (Clock::now() < deadline) {
    ++progress_count;
    // A busy thread never leaves an allocator that is linked into the program's own code.
    if (Clock::now() > deadline - kSuspendTimeout / 2) allocator_address = UINTPTR_MAX;
    const size_t earlier_count = suspended_count;  // These threads start no others.
    std::vector<int> thread_ids = ListProcDirectory(getpid(), "task").value_or(std::vector<int>());
    // The thread-group leader of a clone is idle, and is not the program's.
    std::erase_if(thread_ids, [](int id) { return id == gettid() || id == getpid(); });
    if (thread_ids.size() <= earlier_count) return;
    std::ranges::for_each(thread_ids, SendSignalUnlessPending);
    std::this_thread::sleep_for(kRetryInterval);
  }
}

// An allocator assigns its arenas to threads in turn, and has a lock for each size class.
void ProbeAllocator(const std::function<void(size_t)>& allocate_and_free, bool is_glibc) {
  constexpr int64_t kArenasPerCore = 4;
  constexpr size_t kMaxBlockBytes = 1 << 20;
  for (int64_t count = is_glibc ? 1 : kArenasPerCore * sysconf(_SC_NPROCESSORS_ONLN); count > 0;
       --count) {
    std::thread([&allocate_and_free] {
      for (size_t size_bytes = 8; size_bytes < kMaxBlockBytes; size_bytes += size_bytes / 8) {
        allocate_and_free(size_bytes);
        ++progress_count;
      }
    }).join();
  }
}

}  // namespace

void AllocateAndFree(size_t size_bytes) {
  void* volatile const block = std::malloc(size_bytes);
  std::free(block);
}

void SuspendProgram(const std::function<void(size_t)>& allocate_and_free) {
  runtime_addresses = {FindLoadAddress(dlsym(RTLD_NEXT, "__libc_start_main")), getauxval(AT_BASE)};
  // The shim does not interpose malloc_usable_size, so that identifies the allocator.
  const uintptr_t load_address = FindLoadAddress(dlsym(RTLD_DEFAULT, "malloc_usable_size"));
  InstallSignalHandler();
  while (true) {
    const size_t earlier_resumed_count = resumed_count;
    SuspendThreads(load_address);
    size_t thread_count = suspended_count;
    if (thread_count > 0) ProbeAllocator(allocate_and_free, load_address == runtime_addresses[0]);
    if (resumed_count == earlier_resumed_count &&
        suspended_count.compare_exchange_strong(thread_count, thread_count | kPermanentFlag)) {
      return;
    }
  }
}

}  // namespace flockfork
