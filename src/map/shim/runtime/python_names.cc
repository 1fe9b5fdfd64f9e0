#include "map/shim/runtime/python_names.h"

// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak, gnu::visibility("default")]] int Py_IsInitialized();
[[gnu::weak, gnu::visibility("default")]] int Py_AddPendingCall(int (*function)(void*),
                                                                void* argument);
[[gnu::weak, gnu::visibility("default")]] int PyRun_SimpleString(const char* statement);
}
// NOLINTEND(readability-identifier-naming)

namespace flockfork {

void ReseedPythonTemporaryNames() {
  if (Py_IsInitialized == nullptr || Py_IsInitialized() == 0) return;
  const auto reseed_names = [](void* /*argument*/) {
    PyRun_SimpleString(
        "if 'tempfile' in __import__('sys').modules: __import__('tempfile')._name_sequence = None");
    return 0;
  };
  Py_AddPendingCall(reseed_names, nullptr);  // It needs no interpreter lock.
}

}  // namespace flockfork
