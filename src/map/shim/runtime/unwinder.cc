#include "map/shim/runtime/unwinder.h"

#include <dlfcn.h>
#include <execinfo.h>
#include <unwind.h>

#include "map/shim/runtime/shim_directory.h"

namespace flockfork {
namespace {

// After pthread_cancel, the program's libgcc_s calls the shim's personality routine. That needs a
// table which the shim's own unwinder fills on its first use.
[[gnu::constructor]] void InitializeUnwinder() {
  _Unwind_Backtrace([](_Unwind_Context*, void*) { return _URC_END_OF_STACK; }, nullptr);
}

}  // namespace

void LoadUnwinder() {
  void* return_address = nullptr;
  if (backtrace(&return_address, 1) == 0) {  // A container's image can lack it.
    dlopen((GetShimDirectory() + "flockfork/libgcc_s.so.1").c_str(), RTLD_NOW | RTLD_LOCAL);
  }
}

}  // namespace flockfork
