#pragma once

#include <dlfcn.h>

// Gives a function the symbol `name` of libc, which it then replaces.
#define FF_EXPORT_AS(name) __asm__(name) __attribute__((visibility("default")))
#define FF_ALIAS_OF(name) __attribute__((alias(name)))

namespace flockfork {

template <typename Function>
Function* FindNextDefinition(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

}  // namespace flockfork
