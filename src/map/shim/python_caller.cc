#include "map/shim/python_caller.h"

#include <absl/strings/match.h>
#include <dlfcn.h>

#include <string>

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

// Returns ascii() of the borrowed result of `get_object`, or an empty string.
template <typename Function>
std::string FormatPythonObject(Function get_object) {
  if (CallPython<int>("Py_IsInitialized") == 0 ||
      CallPython("PyGILState_GetThisThreadState") == nullptr) {
    return "";
  }
  const int lock_state = CallPython<int>("PyGILState_Ensure");
  void* const object = get_object();
  void* const text_object = object == nullptr ? nullptr : CallPython("PyObject_ASCII", object);
  const char* const text =
      text_object == nullptr ? nullptr : CallPython<const char*>("PyUnicode_AsUTF8", text_object);
  std::string result = text == nullptr ? "" : text;
  CallPython<void>("Py_DecRef", text_object);
  CallPython<void>("PyGILState_Release", lock_state);
  return result;
}

}  // namespace

bool HasPythonInterpreter() { return CallPython<int>("Py_IsInitialized") != 0; }

bool IsCalledByPythonImport() {
  const std::string name = FormatPythonObject([] {
    void* const globals = CallPython("PyEval_GetGlobals");
    return globals == nullptr ? nullptr : CallPython("PyDict_GetItemString", globals, "__name__");
  });
  return absl::StrContains(name, "importlib") || absl::StrContains(name, "pkg_resources") ||
         name == "'pkgutil'" || name == "'site'";
}

bool IsCalledByPythonTraceback() {
  constexpr int kMaxDepth = 3;
  for (int depth = 1; depth <= kMaxDepth; ++depth) {
    const std::string text = FormatPythonObject([depth] {
      void* frame = CallPython("PyEval_GetFrame");
      for (int index = 0; index < depth && frame != nullptr; ++index) {
        frame = CallPython("PyFrame_GetBack", frame);
        CallPython<void>("Py_DecRef", frame);  // The thread's stack keeps it.
      }
      return frame;
    });
    if (text.ends_with(" updatecache>")) return true;
  }
  return false;
}

bool IsImportedPythonFile(const char* path) {
  const auto find_module_path = [path]() -> void* {
    void* const modules = CallPython("PyImport_GetModuleDict");
    void* name = nullptr;
    void* module = nullptr;
    if (CallPython("PyErr_Occurred") != nullptr) return nullptr;
    for (ssize_t position = 0;
         CallPython<int>("PyDict_Next", modules, &position, &name, &module) != 0;) {
      void* const variables = CallPython("PyModule_GetDict", module);
      void* const file = variables == nullptr
                             ? nullptr
                             : CallPython("PyDict_GetItemString", variables, "__file__");
      const char* const text =
          file == nullptr ? nullptr : CallPython<const char*>("PyUnicode_AsUTF8", file);
      CallPython<void>("PyErr_Clear");  // Either object can have another type.
      if (text != nullptr && std::string_view(text) == path) return file;
    }
    return nullptr;
  };
  return !FormatPythonObject(find_module_path).empty();
}

bool IsCalledByPythonLinkTest() {
  // The text of a frame ends with the name of its function.
  const std::string frame = FormatPythonObject([] { return CallPython("PyEval_GetFrame"); });
  return frame.ends_with("realpath>") || frame.ends_with(" islink>");
}

}  // namespace flockfork
