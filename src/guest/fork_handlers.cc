#include "guest/fork_handlers.h"

#include <gnu/lib-names.h>
#include <link.h>
#include <pthread.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstdint>
#include <span>
#include <string_view>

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

}  // namespace

bool ForkHandlers::CollectHandlers() {
  HandlerTable table;
  if (dl_iterate_phdr(SearchModule, &table) == 0) return false;
  const size_t entry_count = table.header->entry_count;
  for (size_t index = 0; index < entry_count; ++index) {
    const TableEntry entry = ReadEntry(table, index);
    if (entry.child == nullptr || entry.module_handle == table.own_module_handle) continue;
    if (!handlers_) handlers_ = AllocateZeroed<Handler>(entry_count);
    if (!handlers_) return false;
    handlers_.get()[handler_count_++] = {entry.prepare, entry.child};
  }
  return true;
}

void ForkHandlers::RunHandlers() const {
  const std::span handlers(handlers_.get(), handler_count_);
  for (auto handler = handlers.rbegin(); handler != handlers.rend(); ++handler) {
    if (handler->prepare != nullptr) handler->prepare();
  }
  for (const Handler& handler : handlers) handler.child();
}

}  // namespace flockfork::guest
