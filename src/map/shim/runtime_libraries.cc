#include "map/shim/runtime_libraries.h"

#include <dlfcn.h>
#include <execinfo.h>
#include <unwind.h>

#include "map/shim/executed_program.h"
#include "map/shim/symbol_export.h"

#define FF_FOR_EACH_ISAL_FUNCTION(APPLY) \
  APPLY(crc32_gzip_refl)                 \
  APPLY(crc64_ecma_refl)                 \
  APPLY(isal_deflate_stateless)          \
  APPLY(isal_deflate_stateless_init)     \
  APPLY(isal_inflate)                    \
  APPLY(isal_inflate_reset)              \
  APPLY(isal_inflate_set_dict)           \
  APPLY(isal_read_gzip_header)

#define FF_DEFINE_FORWARDER(name)                                                    \
  namespace name##_forwarder {                                                       \
    GenericFunction* definition = nullptr;                                           \
    [[gnu::visibility("hidden")]] GenericFunction ForwardCall __asm__(#name);        \
    Word ForwardCall(Word first, Word second, Word third, Word fourth, Word fifth) { \
      return definition(first, second, third, fourth, fifth);                        \
    }                                                                                \
  }

#define FF_RESOLVE_FORWARDER(name) \
  name##_forwarder::definition = reinterpret_cast<GenericFunction*>(dlsym(library, #name));

namespace flockfork {
namespace {

// After pthread_cancel, the program's libgcc_s calls the shim's personality routine. That needs a
// table which the shim's own unwinder fills on its first use.
[[gnu::constructor]] void InitializeUnwinder() {
  _Unwind_Backtrace([](_Unwind_Context*, void*) { return _URC_END_OF_STACK; }, nullptr);
}

}  // namespace

FF_FOR_EACH_ISAL_FUNCTION(FF_DEFINE_FORWARDER)

absl::Status LoadRuntimeLibraries() {
  // The calls within the copy must not reach the program's ISA-L. Sanitizers reject that flag.
  const int binding_flag =
      dlsym(RTLD_DEFAULT, "__sanitizer_set_report_path") == nullptr ? RTLD_DEEPBIND : 0;
  const std::string path = GetShimDirectory() + "flockfork/libflockfork_isal.so";
  // A sanitizer within the executable exports only its interceptors, which this skips.
  const auto open_library = reinterpret_cast<decltype(&dlopen)>(dlsym(RTLD_NEXT, "dlopen"));
  void* const library = open_library(path.c_str(), RTLD_NOW | RTLD_LOCAL | binding_flag);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the error belongs to the calling thread.
  if (library == nullptr) return absl::NotFoundError(dlerror());
  FF_FOR_EACH_ISAL_FUNCTION(FF_RESOLVE_FORWARDER)
  // glibc now loads the program's libgcc_s, which pthread_exit would otherwise load in each task.
  void* return_address = nullptr;
  if (backtrace(&return_address, 1) == 0) {  // A container's image can lack it.
    dlopen((GetShimDirectory() + "flockfork/libgcc_s.so.1").c_str(), RTLD_NOW | RTLD_LOCAL);
  }
  return absl::OkStatus();
}

}  // namespace flockfork
