#include "guest/model/other_threads.h"

#include <dirent.h>
#include <fcntl.h>
#include <gnu/lib-names.h>
#include <poll.h>
#include <pthread.h>
#include <sys/single_threaded.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstring>

#include "base/unique_fd.h"
#include "guest/deadline.h"
#include "process/raw_syscall.h"

namespace flockfork::guest {
namespace {

// The builds in Python packages add a prefix and a suffix to each name.
template <typename Function>
void FindBlasFunction(const LoadedModule& module, const char* name, Function*& function) {
  for (const char* prefix : {"", "scipy_"}) {
    for (const char* suffix : {"", "64_"}) {
      char full_name[64];
      snprintf(full_name, sizeof full_name, "%s%s%s", prefix, name, suffix);
      if (function == nullptr) function = reinterpret_cast<Function*>(module.FindSymbol(full_name));
    }
  }
}

// Returns 0 for a thread that has exited. It is still listed for a moment after pthread_join has
// returned. Otherwise returns the letter of its state.
char ReadThreadState(int task_directory_fd, const char* tid) {
  constexpr uint64_t kExitingFlag = 4;  // PF_EXITING.
  constexpr int kFlagsFieldIndex = 7;   // Counted from the thread's name.
  char path[NAME_MAX + sizeof "/stat"];
  snprintf(path, sizeof path, "%s/stat", tid);
  const UniqueFd file(openat(task_directory_fd, path, O_RDONLY | O_CLOEXEC));
  char text[256] = {};
  if (!file.IsValid() || read(file.Get(), text, sizeof text - 1) < 0) {
    return errno != ENOENT && errno != ESRCH ? '?' : '\0';
  }
  const char* const name_end = std::strrchr(text, ')');
  const char* field = name_end;
  for (int index = 0; index < kFlagsFieldIndex && field != nullptr; ++index) {
    field = std::strchr(field + 1, ' ');
  }
  if (field == nullptr) return '?';
  return (std::strtoull(field, nullptr, 10) & kExitingFlag) == 0 ? name_end[2] : '\0';
}

// Returns 0 for a thread that the C library has not started.
uintptr_t GetRobustListAddress(pid_t tid) {
  uintptr_t address = 0;
  size_t head_bytes = 0;
  InvokeSyscall(SYS_get_robust_list, tid, &address, &head_bytes);
  return address;
}

// Returns the argument of pthread_create(3) for the thread with that robust list, or null. The C
// library keeps both in one structure, whose layout it exports for debuggers.
const void* ReadStartRoutine(uintptr_t robust_list_address) {
  struct FieldDescription {
    uint32_t size_bits, count, offset;
  };
  const FieldDescription* field = nullptr;
  VisitModules([&](const LoadedModule& module) {
    if (module.GetSoname() != LIBC_SO) return;
    field = static_cast<FieldDescription*>(module.FindSymbol("_thread_db_pthread_start_routine"));
  });
  if (field == nullptr) return nullptr;
  const uintptr_t thread = robust_list_address - (GetRobustListAddress(0) - pthread_self());
  const void* routine = nullptr;
  const iovec destination{&routine, sizeof routine};
  const iovec source{reinterpret_cast<void*>(thread + field->offset), sizeof routine};
  process_vm_readv(gettid(), &destination, 1, &source, 1, 0);
  return routine;
}

// Calls `visit(task_directory_fd, tid)` for each thread that has not exited, until that returns
// false. Returns false without procfs.
template <typename Visitor>
bool VisitThreads(Visitor visit) {
  const UniqueFd directory(open("/proc/self/task", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  alignas(dirent64) char bytes[1024];
  for (ssize_t size_bytes = 0;
       (size_bytes = getdents64(directory.Get(), bytes, sizeof bytes)) > 0;) {
    for (ssize_t offset = 0; offset < size_bytes;) {
      const auto* entry = reinterpret_cast<const dirent64*>(bytes + offset);
      offset += entry->d_reclen;
      if (entry->d_name[0] == '.' || ReadThreadState(directory.Get(), entry->d_name) == 0) continue;
      if (!visit(directory.Get(), entry->d_name)) return true;
    }
  }
  return directory.IsValid();
}

bool IsBlasWorker(int task_directory_fd, const char* tid_text, const BlasPools& pools) {
  constexpr int kThreadStartTimeoutMs = 1000;
  if (pools.IsEmpty()) return false;
  const auto tid = static_cast<pid_t>(std::strtol(tid_text, nullptr, 10));
  // A new thread registers its list when it first runs.
  for (const Deadline deadline(kThreadStartTimeoutMs);
       GetRobustListAddress(tid) == 0 && !deadline.HasExpired(); poll(nullptr, 0, /*timeout=*/1)) {
    const char state = ReadThreadState(task_directory_fd, tid_text);
    if (state != 'R' && state != 'D') break;
  }
  return pools.ContainsAddress(ReadStartRoutine(GetRobustListAddress(tid)));
}

}  // namespace

void BlasPools::CollectPools() {
  VisitModules([this](const LoadedModule& module) {
    if (module.GetSoname().find("openblas") == std::string_view::npos) return;
    Pool pool{};
    module.VisitSegments(PF_R | PF_X, [&](std::span<char> code) { pool.code = code; });
    FindBlasFunction(module, "openblas_get_num_threads", pool.get_thread_count);
    FindBlasFunction(module, "openblas_set_num_threads", pool.set_thread_count);
    if (pool.get_thread_count != nullptr && pool.set_thread_count != nullptr &&
        pool_count_ < kMaxPoolCount) {
      pools_[pool_count_++] = pool;
    }
  });
}

bool BlasPools::ContainsAddress(const void* address) const {
  return std::ranges::any_of(std::span(pools_).first(pool_count_), [address](const Pool& pool) {
    return reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(pool.code.data()) <
           pool.code.size();
  });
}

void BlasPools::RestartWorkers() const {
  for (const Pool& pool : std::span(pools_).first(pool_count_)) {
    pool.set_thread_count(pool.get_thread_count());
  }
}

int CountThreads() {
  int thread_count = 0;
  VisitThreads([&](int /*task_directory_fd*/, const char* /*tid*/) { return ++thread_count > 0; });
  return std::max(thread_count, 1);
}

OtherThreads ClassifyOtherThreads(const BlasPools& pools) {
  int worker_count = 0;
  int user_thread_count = 0;  // With the calling one.
  const bool is_listed = VisitThreads([&](int task_directory_fd, const char* tid) {
    ++(IsBlasWorker(task_directory_fd, tid, pools) ? worker_count : user_thread_count);
    return user_thread_count < 2;
  });
  if (!is_listed) return __libc_single_threaded != 0 ? OtherThreads::kNone : OtherThreads::kAny;
  if (user_thread_count != 1) return OtherThreads::kAny;
  if (worker_count == 0) return OtherThreads::kNone;
  return gettid() == getpid() ? OtherThreads::kBlasWorkers : OtherThreads::kAny;
}

}  // namespace flockfork::guest
