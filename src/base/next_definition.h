#pragma once

#include <dlfcn.h>

#include <atomic>

namespace flockfork {

// Returns the definition that `kInterposer` hides. The lookup does not allocate. Static, because
// each preloaded library has another next definition.
template <auto kInterposer>
static auto GetNextDefinition(const char* name) {
  static std::atomic<void*> definition = nullptr;
  if (definition == nullptr) definition = dlsym(RTLD_NEXT, name);
  return reinterpret_cast<decltype(kInterposer)>(definition.load());
}

}  // namespace flockfork
