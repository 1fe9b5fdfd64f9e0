// The kernel answers an invalid pointer with EFAULT, so the shim must not follow one. These
// functions are async-signal-safe, and preserve errno.
#pragma once

#include <cstddef>

namespace flockfork {

// `size_bytes` is from 1 to the page size.
bool IsReadableMemory(const void* address, size_t size_bytes);

bool IsReadableString(const char* text);

// For the arguments or the environment of execve(2), which can be null.
bool IsReadableStringArray(const char* const* strings);

}  // namespace flockfork
