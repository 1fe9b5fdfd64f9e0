#include "guest/model/fork_handlers.h"

#include <gnu/lib-names.h>
#include <link.h>
#include <pthread.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <span>
#include <string_view>
#include <utility>

#include "guest/last_error.h"
#include "guest/model/call_search.h"

namespace flockfork::guest {
namespace {

// glibc has no interface that lists the handlers. It keeps them in a dynamic array, which is
// recognized in its data segment by the entry of MarkHandlerTable.
struct TableEntry {
  void (*prepare)();
  void (*parent)();
  void (*child)();
  void* module_handle;
};

struct TableHeader {
  size_t entry_count;
  size_t capacity;
  char* entries;
};

struct HandlerTable {
  const TableHeader* header = nullptr;
  size_t entry_bytes = 0;
  void* own_module_handle = nullptr;
};

constexpr size_t kMaxTableCapacity = 1 << 16;
// From glibc 2.36 on, an ID follows each entry.
constexpr size_t kEntrySizes[] = {sizeof(TableEntry) + sizeof(uint64_t), sizeof(TableEntry)};

void MarkHandlerTable() {}

// The distance between the two entries shows the size of an entry.
[[gnu::constructor]] void RegisterMarkers() {
  pthread_atfork(nullptr, MarkHandlerTable, nullptr);
  pthread_atfork(nullptr, MarkHandlerTable, nullptr);
}

// Returns a null entry if `table` points to unreadable memory.
TableEntry ReadEntry(const HandlerTable& table, size_t index) {
  TableEntry entry{};
  const iovec destination{&entry, sizeof entry};
  const uintptr_t address =
      reinterpret_cast<uintptr_t>(table.header->entries) + index * table.entry_bytes;
  const iovec source{reinterpret_cast<void*>(address), sizeof entry};
  const bool is_read = process_vm_readv(gettid(), &destination, 1, &source, 1, 0) == sizeof entry;
  return is_read ? entry : TableEntry{};
}

// Sets `result` and returns true if `header` is that of the table.
bool MatchTable(const TableHeader& header, HandlerTable& result) {
  if (header.entry_count > header.capacity || header.capacity > kMaxTableCapacity ||
      reinterpret_cast<uintptr_t>(header.entries) <= kMaxTableCapacity) {
    return false;
  }
  for (const size_t entry_bytes : kEntrySizes) {
    const HandlerTable table{&header, entry_bytes};
    for (size_t index = 1; index < header.entry_count; ++index) {
      const TableEntry entry = ReadEntry(table, index);
      if (entry.parent == MarkHandlerTable && ReadEntry(table, index - 1).parent == entry.parent) {
        result = {&header, entry_bytes, entry.module_handle};
        return true;
      }
    }
  }
  return false;
}

// A callback of dl_iterate_phdr(3). `result` is a HandlerTable.
int SearchModule(dl_phdr_info* module, size_t /*size*/, void* result) {
  if (!std::string_view(module->dlpi_name).ends_with("/" LIBC_SO)) return 0;
  for (const Elf64_Phdr& segment : std::span(module->dlpi_phdr, module->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) == 0) continue;
    const uintptr_t start = (module->dlpi_addr + segment.p_vaddr) & -alignof(TableHeader);
    for (size_t offset = 0; offset + sizeof(TableHeader) <= segment.p_memsz;
         offset += alignof(TableHeader)) {
      const auto& header = *reinterpret_cast<const TableHeader*>(start + offset);
      if (MatchTable(header, *static_cast<HandlerTable*>(result))) return 1;
    }
  }
  return 0;
}

constexpr std::string_view kRandomNames[] = {
    "getrandom",      "getentropy", "arc4random",
    "arc4random_buf", "RAND_bytes", "srand",
    "srandom",        "srand48",    "_ZNSt13random_device9_M_getvalEv"};

// Most modules import these functions, so only the code of the handler counts.
bool CallsRandomFunction(const LoadedModule& module, void (*handler)()) {
  return CallsImportedFunction(module, handler, kRandomNames);
}

// Whether the child handler `handler` only sets a flag that does no harm beside other threads.
// fork(2) runs a parent handler beside them too. Any other flag must be that of a generator, and
// not that of a thread pool, which would start again.
bool SetsHarmlessFlag(const LoadedModule& module, void (*handler)(), bool is_parent_handler) {
  constexpr std::string_view kThreadNames[] = {
      "pthread_create", "thrd_create",
      "_ZNSt6thread15_M_start_threadESt10unique_ptrINS_6_StateESt14default_deleteIS1_EEPFvvE"};
  const char* const flag = FindUpdatedFlag(module, handler);
  return flag != nullptr && (is_parent_handler || (IsUsedByCaller(module, flag, kRandomNames) &&
                                                   !IsUsedByCaller(module, flag, kThreadNames)));
}

// `has_prepare` is true if the child handler `handler` has a separate prepare handler.
bool MaySeedFromIdOrClock(const LoadedModule& module, void (*handler)(), bool has_prepare) {
  constexpr std::string_view kProcessIdNames[] = {"getpid"};
  // The last is also the clock of statistics.
  constexpr std::string_view kClockNames[] = {
      "time", "gettimeofday", "_ZNSt6chrono3_V212system_clock3nowEv", "clock_gettime"};
  const auto calls_any = [&](std::span<const std::string_view> names) {
    return CallsImportedFunction(module, handler, names);
  };
  // Any other handler that reads only the ID or only a clock mostly caches it.
  const bool is_match =
      module.IsProgram() && has_prepare
          ? calls_any(kProcessIdNames) || calls_any(std::span(kClockNames).first(3))
          : calls_any(kProcessIdNames) && calls_any(kClockNames);
  // LLVM's OpenMP reads both to name its registration.
  return is_match && module.FindConstant("OMP_NUM_THREADS") == nullptr;
}

}  // namespace

bool ForkHandlers::CollectHandlers() {
  HandlerTable table;
  if (dl_iterate_phdr(SearchModule, &table) == 0) return false;
  const size_t entry_count = table.header->entry_count;
  for (size_t index = 0; index < entry_count; ++index) {
    const TableEntry entry = ReadEntry(table, index);
    if (entry.module_handle == table.own_module_handle) continue;
    if (!handlers_) handlers_ = AllocateZeroed<Handler>(entry_count);
    if (!handlers_) return false;
    handlers_.get()[handler_count_++] = {entry.prepare, entry.parent, entry.child,
                                         entry.module_handle};
  }
  // Without a child handler, only the parent handler releases what a prepare handler has locked.
  for (Handler& handler : GetHandlers()) {
    const auto is_separate_prepare_handler = [&](const Handler& other) {
      return other.module_handle == handler.module_handle && other.prepare != nullptr &&
             other.parent == nullptr && other.child == nullptr;
    };
    handler.runs_parent_in_clone =
        handler.child == nullptr && handler.parent != nullptr &&
        (handler.prepare != nullptr ||
         std::ranges::any_of(GetHandlers(), is_separate_prepare_handler));
  }
  return true;
}

void ForkHandlers::RemoveHandlersWithoutChild() {
  for (Handler& handler : GetHandlers()) {
    if (handler.child == nullptr) handler = {};
  }
}

void ForkHandlers::RemoveHandlersWithoutSeed(const BlasPools& pools) {
  VisitModules([&](const LoadedModule& module) {
    for (Handler& handler : GetHandlers()) {
      handler.is_seeding |= module.ContainsAddress(reinterpret_cast<void*>(handler.child)) &&
                            CallsRandomFunction(module, handler.child);
    }
  });
  for (Handler& handler : GetHandlers()) {
    if (!handler.is_seeding && !handler.only_sets_flag &&
        !pools.ContainsAddress(reinterpret_cast<void*>(handler.prepare))) {
      handler = {};
    }
  }
}

void ForkHandlers::StopRestartedThreads() {
  const std::span handlers = GetHandlers();
  int thread_count = handlers.empty() ? 1 : CountThreads();
  for (auto handler = handlers.rbegin(); handler != handlers.rend() && thread_count > 1;
       ++handler) {
    if (handler->prepare == nullptr) continue;
    handler->prepare();
    const int previous_count = std::exchange(thread_count, CountThreads());
    if (thread_count < previous_count) {
      handler->prepare = nullptr;
    } else {  // It can have locked the allocator.
      (handler->parent != nullptr ? handler->parent : handler->child)();
      thread_count = CountThreads();
    }
  }
}

bool ForkHandlers::StopWorkersFirst(const BlasPools& pools) {
  const std::span handlers = GetHandlers();
  size_t other_count = 0;
  for (auto handler = handlers.begin(); handler != handlers.end(); ++handler) {
    if (pools.ContainsAddress(reinterpret_cast<void*>(handler->prepare))) continue;
    std::iter_swap(handlers.begin() + static_cast<ptrdiff_t>(other_count++), handler);
  }
  if (other_count == 0) handler_count_ = 0;
  return other_count > 0;
}

void ForkHandlers::RunHandlers() const {
  const std::span handlers = GetHandlers();
  for (auto handler = handlers.rbegin(); handler != handlers.rend(); ++handler) {
    if (handler->prepare != nullptr) handler->prepare();
  }
  for (const Handler& handler : handlers) {
    if (handler.runs_parent_in_clone) handler.parent();
    if (handler.child != nullptr) handler.child();
  }
}

int ForkHandlers::RefuseSeedingHandlers(bool needs_random_call) const {
  if (handler_count_ == 0) return 0;
  int error = 0;
  VisitModules([&](const LoadedModule& module) {
    for (const Handler& handler : GetHandlers()) {
      const bool has_prepare = handler.prepare != nullptr && handler.prepare != handler.child;
      if (error != 0 || !module.ContainsAddress(reinterpret_cast<void*>(handler.child))) continue;
      if (!CallsRandomFunction(module, handler.child) &&
          (needs_random_call || !MaySeedFromIdOrClock(module, handler.child, has_prepare))) {
        continue;
      }
      error = SetLastError(
          -ENOTSUP,
          "ff_fork: a pthread_atfork handler of %s may reseed a random generator, and does not run "
          "in clones that keep their process ID; reseed it in a clone hook, fork without other "
          "threads, or use FF_FORK_CALLING_THREAD or Python's flockfork.map",
          module.GetPath());
    }
  });
  return error;
}

void ForkHandlers::SelectFlagHandlers() {
  if (handler_count_ == 0) return;
  VisitModules([&](const LoadedModule& module) {
    for (Handler& handler : GetHandlers()) {
      handler.only_sets_flag |=
          (handler.prepare == nullptr || handler.prepare == handler.child) &&
          module.ContainsAddress(reinterpret_cast<void*>(handler.child)) &&
          SetsHarmlessFlag(module, handler.child, handler.child == handler.parent);
    }
  });
}

void ForkHandlers::RunFlagHandlers() const {
  for (const Handler& handler : GetHandlers()) {
    // Another thread can have unloaded its module.
    if (handler.only_sets_flag && FindModule(reinterpret_cast<void*>(handler.child)) != nullptr) {
      handler.child();
    }
  }
}

void ForkHandlers::ReportSkippedHandlers() const {
  const link_map* previous_module = nullptr;
  for (const Handler& handler : GetHandlers()) {
    if (handler.only_sets_flag) continue;
    const link_map* const module = FindModule(reinterpret_cast<void*>(handler.child));
    if (module == nullptr || std::exchange(previous_module, module) == module) continue;
    dprintf(
        STDERR_FILENO,
        "flockfork: skipped a pthread_atfork handler of %s, because the clone keeps its process "
        "ID; if it reseeds a random generator, do that in a clone hook\n",
        GetModulePath(module->l_name));
  }
}

}  // namespace flockfork::guest
