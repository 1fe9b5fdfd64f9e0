// Logs the shared libraries that the processes of a task load. The dynamic linker opens them
// without the shim.
#include <link.h>

#include <atomic>
#include <cstring>

#include "base/next_definition.h"
#include "map/shim/loaded_file_log.h"
#include "map/shim/shim.h"
#include "map/shim/symbol_export.h"

namespace flockfork {

int InterposeCloseLibrary(void* handle) FF_EXPORT_AS("dlclose");
// Returns the next definition of dlopen.
[[gnu::used]] void* PrepareLibraryOpen(const char* path) __asm__("flockfork_prepare_library_open");

namespace {

// The leading objects of the link map that come from the parent. Negative until a task adds one.
std::atomic<int> inherited_object_count = -1;

void LogLibrary(const char* path) {
  if (std::strchr(path, '/') == nullptr || std::strstr(path, "/libflockfork") != nullptr ||
      std::strstr(path, "/flockfork/lib") != nullptr) {
    return;
  }
  LogApplicationFile(FileAccess::kRead, path).IgnoreError();
}

[[gnu::destructor]] void LogLoadedLibraries() {
  int skipped_count = inherited_object_count;
  if (skipped_count < 0) return;
  const auto log_object = [](dl_phdr_info* object, size_t /*size*/, void* count) {
    if (--*static_cast<int*>(count) < 0) LogLibrary(object->dlpi_name);
    return 0;
  };
  CallShim([&](Shim& /*shim*/) { dl_iterate_phdr(log_object, &skipped_count); });
}

[[gnu::constructor]] void LogInitialLibraries() {
  CallShim([](Shim& shim) {
    if (shim.IsInTask()) inherited_object_count = 0;
  });
  LogLoadedLibraries();
}

int CountLoadedObjects() {
  const auto count_object = [](dl_phdr_info* /*object*/, size_t /*size*/, void* count) {
    ++*static_cast<int*>(count);
    return 0;
  };
  int object_count = 0;
  dl_iterate_phdr(count_object, &object_count);
  return object_count;
}

}  // namespace

void* PrepareLibraryOpen(const char* path) {
  CallShim([path](Shim& shim) {
    if (path == nullptr || !shim.IsInTask()) return;
    int unset_count = -1;
    inherited_object_count.compare_exchange_strong(unset_count, CountLoadedObjects());
    LogLibrary(path);
  });
  return reinterpret_cast<void*>(GetNextDefinition<PrepareLibraryOpen>("dlopen"));
}

int InterposeCloseLibrary(void* handle) {
  LogLoadedLibraries();
  return GetNextDefinition<InterposeCloseLibrary>("dlclose")(handle);
}

// dlopen searches the run path of the object that has its return address, so this needs a jump.
asm(R"(
  .pushsection .text
  .globl dlopen
  .type dlopen, @function
dlopen:
  .cfi_startproc
  endbr64
  sub $24, %rsp
  .cfi_adjust_cfa_offset 24
  mov %rdi, (%rsp)
  mov %rsi, 8(%rsp)
  call flockfork_prepare_library_open@PLT
  mov (%rsp), %rdi
  mov 8(%rsp), %rsi
  add $24, %rsp
  .cfi_adjust_cfa_offset -24
  jmp *%rax
  .cfi_endproc
  .size dlopen, . - dlopen
  .popsection
)");

}  // namespace flockfork
