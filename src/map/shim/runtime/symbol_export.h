#pragma once

#include <dlfcn.h>

#include <cstdint>

// Gives a function the symbol `name` of libc, which it then replaces.
#define FF_EXPORT_AS(name) __asm__(name) __attribute__((visibility("default")))
#define FF_ALIAS_OF(name) __attribute__((alias(name)))

namespace flockfork {

// On x86-64, this type can forward any call with up to five integers or pointers.
using Word = intptr_t;
using GenericFunction = Word(Word, Word, Word, Word, Word);

template <typename Function>
Function* FindNextDefinition(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

}  // namespace flockfork
