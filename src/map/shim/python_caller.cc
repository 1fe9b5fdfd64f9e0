#include "map/shim/python_caller.h"

#include <dlfcn.h>

#include <cstring>

namespace flockfork {
namespace {

// Returns a zero Result if the process has no function `name`.
template <typename Result = void*, typename... Arguments>
Result CallPython(const char* name, Arguments... arguments) {
  auto* const function = reinterpret_cast<Result (*)(Arguments...)>(dlsym(RTLD_DEFAULT, name));
  if (function != nullptr) return function(arguments...);
  dlerror();  // NOLINT(concurrency-mt-unsafe): it clears the error of the calling thread.
  return Result();
}

}  // namespace

bool IsCalledByPythonImport() {
  if (CallPython<int>("Py_IsInitialized") == 0 ||
      CallPython("PyGILState_GetThisThreadState") == nullptr) {
    return false;
  }
  const int lock_state = CallPython<int>("PyGILState_Ensure");
  void* const globals = CallPython("PyEval_GetGlobals");
  void* const name =
      globals == nullptr ? nullptr : CallPython("PyDict_GetItemString", globals, "__name__");
  void* const text_object = name == nullptr ? nullptr : CallPython("PyObject_ASCII", name);
  const char* const text =
      text_object == nullptr ? nullptr : CallPython<const char*>("PyUnicode_AsUTF8", text_object);
  const bool is_import =
      text != nullptr &&
      (std::strstr(text, "importlib") != nullptr || std::strstr(text, "pkg_resources") != nullptr ||
       std::strcmp(text, "'pkgutil'") == 0 || std::strcmp(text, "'site'") == 0);
  CallPython<void>("Py_DecRef", text_object);
  CallPython<void>("PyGILState_Release", lock_state);
  return is_import;
}

}  // namespace flockfork
