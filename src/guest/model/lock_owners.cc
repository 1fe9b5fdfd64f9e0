#include "guest/model/lock_owners.h"

#include <gnu/lib-names.h>
#include <threads.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <string_view>

#include "guest/model/loaded_module.h"
#include "process/raw_syscall.h"

namespace flockfork::guest {
namespace {

// Bits of pthread_mutex_t::__data.__kind.
constexpr int kRecordsOwnerMask = PTHREAD_MUTEX_RECURSIVE | PTHREAD_MUTEX_ERRORCHECK;
constexpr int kRobustFlag = 16;
constexpr int kPriorityInheritanceFlag = 32;

// The IDs that the main thread has had in this clone's nearest ancestors, newest first, then zeros.
std::array<pid_t, 32> former_tids{};
pid_t main_tid = 0;

// Replaces a former ID of the main thread in `owner`, unless a new thread or process has got it.
// `lock_word` is null, or a futex that has the ID too.
void UpdateOwner(int& owner, int* lock_word = nullptr) {
  pid_t owner_tid = std::atomic_ref(owner).load(std::memory_order_relaxed);
  const auto* match = std::ranges::find_if(
      former_tids, [owner_tid](pid_t tid) { return tid == 0 || tid == owner_tid; });
  if (match == former_tids.end() || *match == 0 || owner_tid == main_tid ||
      InvokeSyscall(SYS_kill, owner_tid, 0) != -ESRCH) {
    return;
  }
  if (pid_t expected_tid = owner_tid; lock_word != nullptr) {
    std::atomic_ref(*lock_word).compare_exchange_strong(expected_tid, main_tid);
  }
  std::atomic_ref(owner).compare_exchange_strong(owner_tid, main_tid);
}

void UpdateLock(pthread_mutex_t* mutex) {
  auto& state = mutex->__data;
  // A thread that holds a robust mutex keeps its ID.
  if ((state.__kind & kRobustFlag) != 0) return;
  if ((state.__kind & kPriorityInheritanceFlag) != 0) {
    UpdateOwner(state.__owner, &state.__lock);
  } else if ((state.__kind & kRecordsOwnerMask) != 0) {
    UpdateOwner(state.__owner);
  }
}

void UpdateLock(mtx_t* mutex) { UpdateLock(reinterpret_cast<pthread_mutex_t*>(mutex)); }
void UpdateLock(pthread_rwlock_t* lock) { UpdateOwner(lock->__data.__cur_writer); }
template <typename OtherArgument>
void UpdateLock(OtherArgument /*argument*/) {}

template <auto kFunction, typename... Arguments>
int UpdateLockAndCall(Arguments... arguments) {
  if (former_tids[0] != 0) (UpdateLock(arguments), ...);
  return kFunction(arguments...);
}

// The unnamed parameter only gives the types. The address of kFunction must not be taken at run
// time: it can be that of a stub of the program, which jumps through the redirected slot.
template <auto kFunction, typename... Arguments>
consteval auto MakeWrapper(int (* /*function*/)(Arguments...)) {
  return &UpdateLockAndCall<kFunction, Arguments...>;
}

template <auto kFunction>
uintptr_t GetWrapper() {
  return reinterpret_cast<uintptr_t>(MakeWrapper<kFunction>(kFunction));
}

struct LockFunction {
  std::string_view name;
  uintptr_t (*get_wrapper)();
};

constexpr LockFunction kLockFunctions[] = {
    {"pthread_mutex_lock", GetWrapper<pthread_mutex_lock>},
    {"pthread_mutex_trylock", GetWrapper<pthread_mutex_trylock>},
    {"pthread_mutex_timedlock", GetWrapper<pthread_mutex_timedlock>},
    {"pthread_mutex_clocklock", GetWrapper<pthread_mutex_clocklock>},
    {"pthread_mutex_unlock", GetWrapper<pthread_mutex_unlock>},
    {"pthread_cond_wait", GetWrapper<pthread_cond_wait>},
    {"pthread_cond_timedwait", GetWrapper<pthread_cond_timedwait>},
    {"pthread_cond_clockwait", GetWrapper<pthread_cond_clockwait>},
    {"pthread_rwlock_rdlock", GetWrapper<pthread_rwlock_rdlock>},
    {"pthread_rwlock_wrlock", GetWrapper<pthread_rwlock_wrlock>},
    {"pthread_rwlock_unlock", GetWrapper<pthread_rwlock_unlock>},
    {"mtx_lock", GetWrapper<mtx_lock>},
    {"mtx_trylock", GetWrapper<mtx_trylock>},
    {"mtx_timedlock", GetWrapper<mtx_timedlock>},
    {"mtx_unlock", GetWrapper<mtx_unlock>},
    {"cnd_wait", GetWrapper<cnd_wait>},
    {"cnd_timedwait", GetWrapper<cnd_timedwait>}};

// Whether `address` is the C library's function `name`. The program can have changed a variable.
bool IsLibraryFunction(uintptr_t address, std::string_view name) {
  bool is_match = false;
  VisitModules([&](const LoadedModule& module) {
    is_match |= module.GetSoname() == LIBC_SO &&
                reinterpret_cast<uintptr_t>(module.FindSymbol(name)) == address;
  });
  return is_match;
}

void RedirectLockFunctions(const LoadedModule& module) {
  module.VisitImports([&](const LoadedModule::Import& import) {
    const std::string_view name = import.name;
    const auto* function = std::ranges::find(kLockFunctions, name, &LockFunction::name);
    if (function == std::end(kLockFunctions)) return;
    // The oldest version, which an import without one gets too, has another pthread_cond_t.
    if (const std::string_view version = module.GetVersionName(import);
        name.starts_with("pthread_cond_") && (version.empty() || version == "GLIBC_2.2.5")) {
      return;
    }
    if (import.is_variable && !IsLibraryFunction(*import.slot, name)) return;
    module.RedirectImport(import.slot, function->get_wrapper());
  });
}

}  // namespace

void LockOwners::PrepareTransfer() {
  parent_tid_ = gettid();
  const auto find_held_mutexes = [this](std::span<char> bytes) {
    const uintptr_t end = reinterpret_cast<uintptr_t>(bytes.data()) + bytes.size();
    for (uintptr_t address = reinterpret_cast<uintptr_t>(bytes.data()) & -alignof(pthread_mutex_t);
         address + sizeof(pthread_mutex_t) <= end; address += alignof(pthread_mutex_t)) {
      auto* const mutex = reinterpret_cast<pthread_mutex_t*>(address);
      const auto& state = mutex->__data;
      if (state.__owner == parent_tid_ && state.__kind == PTHREAD_MUTEX_RECURSIVE &&
          state.__lock == 1 && state.__nusers == 1 && linker_mutex_count_ < kMaxLinkerMutexCount) {
        linker_mutexes_[linker_mutex_count_++] = mutex;
      }
    }
  };
  static uint64_t redirected_load_count = 0;
  uint64_t load_count = 0;
  std::span<char> linker_data;
  VisitModules([&](const LoadedModule& module) {
    load_count = module.GetLoadCount();
    if (module.GetSoname() == LD_SO) {
      module.VisitSegments(PF_R | PF_W, [&](std::span<char> bytes) { linker_data = bytes; });
    } else if (load_count != redirected_load_count && !module.ContainsAddress(&main_tid)) {
      RedirectLockFunctions(module);
    }
  });
  redirected_load_count = load_count;
  find_held_mutexes(linker_data);  // VisitModules holds one of them.
}

void LockOwners::TransferLocks() const {
  main_tid = static_cast<pid_t>(InvokeSyscall(SYS_gettid));
  for (pid_t tid = parent_tid_; pid_t & former_tid : former_tids) std::swap(tid, former_tid);
  for (pthread_mutex_t* mutex : std::span(linker_mutexes_).first(linker_mutex_count_)) {
    mutex->__data.__owner = main_tid;
  }
}

}  // namespace flockfork::guest
