#include "guest/fork_handlers.h"

#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <gnu/lib-names.h>
#include <link.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <span>
#include <string_view>

#include "base/unique_fd.h"
#include "guest/cluster_handle.h"
#include "guest/handler_calls.h"
#include "guest/last_error.h"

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

// Returns the path of the program or library that contains `function`, or null if it has no
// dynamic symbol whose name contains one of `names`.
const char* FindImportingModule(void (*function)(), std::span<const char* const> names) {
  Dl_info symbol{};
  link_map* module = nullptr;
  if (dladdr1(reinterpret_cast<void*>(function), &symbol, reinterpret_cast<void**>(&module),
              RTLD_DL_LINKMAP) == 0) {
    return "generated code";
  }
  uintptr_t names_address = 0;
  size_t names_bytes = 0;
  for (const Elf64_Dyn* entry = module->l_ld; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_STRTAB) names_address = entry->d_un.d_ptr;
    if (entry->d_tag == DT_STRSZ) names_bytes = entry->d_un.d_val;
  }
  // The dynamic linker does not relocate a read-only dynamic section.
  if (names_address < module->l_addr) names_address += module->l_addr;

  const bool has_symbol = std::ranges::any_of(names, [&](const char* name) {
    return memmem(reinterpret_cast<void*>(names_address), names_bytes, name, std::strlen(name)) !=
           nullptr;
  });
  return has_symbol ? symbol.dli_fname : nullptr;
}

const char* FindThreadedModule(void (*function)()) {
  constexpr const char* kThreadFunctionNames[] = {"pthread_create", "thrd_create", "start_thread"};
  return FindImportingModule(function, kThreadFunctionNames);
}

bool HasOtherThreads() {
  // The directory has two links of its own, and one each for the caller and a clone's idle leader.
  struct stat directory {};
  const nlink_t max_link_count = GetCloneHandle() != nullptr ? 4 : 3;
  return stat("/proc/self/task", &directory) != 0 || directory.st_nlink > max_link_count;
}

struct TextSearch {
  uintptr_t address;
  std::span<const std::string_view> texts;
};

// A callback of dl_iterate_phdr(3). Returns 1 if the module at TextSearch::address has one of the
// texts among its symbol names or constants.
int SearchModuleTexts(dl_phdr_info* module, size_t /*size*/, void* argument) {
  const auto& search = *static_cast<const TextSearch*>(argument);
  const std::span segments(module->dlpi_phdr, module->dlpi_phnum);
  const auto has_address = [&](const Elf64_Phdr& segment) {
    return segment.p_type == PT_LOAD &&
           search.address - module->dlpi_addr - segment.p_vaddr < segment.p_memsz;
  };
  const auto has_text = [&](const Elf64_Phdr& segment) {
    return segment.p_type == PT_LOAD && (segment.p_flags & (PF_R | PF_W)) == PF_R &&
           std::ranges::any_of(search.texts, [&](std::string_view text) {
             return memmem(reinterpret_cast<void*>(module->dlpi_addr + segment.p_vaddr),
                           segment.p_filesz, text.data(), text.size()) != nullptr;
           });
  };
  return std::ranges::any_of(segments, has_address) && std::ranges::any_of(segments, has_text) ? 1
                                                                                               : 0;
}

// Whether `handler` itself obtains a seed, or its module can obtain one and contains no allocator
// or thread pool that explains the handler.
bool MayReseedGenerator(void (*handler)()) {
  // Most modules import one of these for other purposes.
  constexpr std::string_view kProcessIdNames[] = {"getpid"};
  constexpr std::string_view kDateNames[] = {"time", "gettimeofday",
                                             "_ZNSt6chrono3_V212system_clock3nowEv"};
  constexpr std::string_view kClockNames[] = {"clock_gettime"};
  constexpr std::string_view kRandomNames[] = {
      "getrandom", "getentropy", "srand", "srandom", "srand48", "_ZNSt13random_device9_M_getvalEv"};
  const bool reads_process_id = CallsImportedFunction(handler, kProcessIdNames);
  const bool reads_date = CallsImportedFunction(handler, kDateNames);
  // A library that reads only the ID or only a clock mostly caches it or keeps statistics.
  if (CallsImportedFunction(handler, kRandomNames) ||
      (IsInMainProgram(handler)
           ? reads_process_id || reads_date
           : reads_process_id && (reads_date || CallsImportedFunction(handler, kClockNames)))) {
    return true;
  }
  constexpr std::string_view kRuntimeTexts[] = {"jemalloc", "tcmalloc", "OMP_NUM_THREADS"};
  constexpr std::string_view kSeedTexts[] = {"/dev/urandom"};
  constexpr const char* kSeedFunctionNames[] = {"getrandom", "getentropy", "random_device", "srand",
                                                "RAND_"};
  const auto has_any = [&](std::span<const std::string_view> texts) {
    TextSearch search{reinterpret_cast<uintptr_t>(handler), texts};
    return dl_iterate_phdr(SearchModuleTexts, &search) != 0;
  };
  return !has_any(kRuntimeTexts) &&
         (FindImportingModule(handler, kSeedFunctionNames) != nullptr || has_any(kSeedTexts));
}

// A child handler that initializes a lock again wakes no thread that has blocked on it since the
// prepare handler. Every user of futex(2) tolerates a spurious wake-up.
void WakeFutexWaiters() {
  DIR* const directory = opendir("/proc/self/task");
  if (directory == nullptr) return;
  while (const dirent* entry = readdir(directory)) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/syscall", entry->d_name);
    const UniqueFd file(openat(dirfd(directory), path, O_RDONLY | O_CLOEXEC));
    char text[64] = {};
    char* first_argument = nullptr;
    if (read(file.Get(), text, sizeof text - 1) > 0 &&
        std::strtol(text, &first_argument, 10) == SYS_futex) {
      syscall(SYS_futex, std::strtoull(first_argument, nullptr, 16), FUTEX_WAKE_PRIVATE, INT_MAX);
    }
  }
  closedir(directory);
}

void ReportSkippedHandler(const char* module_path) {
  dprintf(STDERR_FILENO,
          "flockfork: skipped a pthread_atfork handler of %s, because other threads continue in "
          "the clone; if it reseeds a random generator, do that with ff_register_clone_hook\n",
          module_path);
}

}  // namespace

int ForkHandlers::CollectHandlers() {
  HandlerTable table;
  if (dl_iterate_phdr(SearchModule, &table) == 0) return 0;
  const size_t entry_count = table.header->entry_count;
  for (size_t index = 0; index < entry_count; ++index) {
    const TableEntry entry = ReadEntry(table, index);
    if (entry.child == nullptr || entry.module_handle == table.own_module_handle) continue;
    if (!handlers_) handlers_ = AllocateZeroed<Handler>(entry_count);
    if (!handlers_) return SetLastError(-ENOMEM, "ff_fork: no memory for the fork handlers");
    // Allocators and thread pools take their locks in the prepare handler, and discard the state
    // of all other threads in the child handler. A function that fork(2) also runs in the parent
    // cannot do that.
    const bool may_discard_threads =
        entry.prepare != nullptr && entry.child != entry.prepare && entry.child != entry.parent;
    handlers_.get()[handler_count_++] = {
        entry.prepare, entry.child,
        may_discard_threads ? FindThreadedModule(entry.child) : nullptr};
  }
  return 0;
}

int ForkHandlers::RefuseSkippedGenerators() const {
  // A thread is listed for a moment after pthread_join has returned.
  constexpr int kMaxExitWaitMs = 100;
  for (const Handler& handler : std::span(handlers_.get(), handler_count_)) {
    if (handler.threaded_module_path == nullptr || !HasOtherThreads() ||
        !MayReseedGenerator(handler.child)) {
      continue;
    }
    for (int elapsed_ms = 0; elapsed_ms < kMaxExitWaitMs; ++elapsed_ms) {
      if (!HasOtherThreads()) return 0;
      poll(nullptr, 0, /*timeout=*/1);
    }
    return SetLastError(-ENOTSUP,
                        "ff_fork: a pthread_atfork handler of %s may reseed a random generator, "
                        "and cannot run beside other threads; end them, use "
                        "FF_FORK_CALLING_THREAD, or reseed with ff_register_clone_hook",
                        handler.threaded_module_path);
  }
  return 0;
}

void ForkHandlers::RunInClone() const {
  const std::span handlers(handlers_.get(), handler_count_);
  const bool has_other_threads =
      std::ranges::any_of(handlers, &Handler::threaded_module_path) && HasOtherThreads();
  const auto is_skipped = [&](const Handler& handler) {
    return handler.threaded_module_path != nullptr && has_other_threads;
  };
  for (auto handler = handlers.rbegin(); handler != handlers.rend(); ++handler) {
    if (handler->prepare != nullptr && !is_skipped(*handler)) handler->prepare();
  }
  for (const Handler& handler : handlers) {
    if (is_skipped(handler)) {
      ReportSkippedHandler(handler.threaded_module_path);
    } else {
      handler.child();
    }
  }
  if (std::ranges::any_of(handlers,
                          [&](const Handler& handler) {
                            return handler.prepare != nullptr && !is_skipped(handler);
                          }) &&
      HasOtherThreads()) {
    WakeFutexWaiters();
  }
}

}  // namespace flockfork::guest
