#pragma once

#include <dlfcn.h>
#include <link.h>

#include <cstdio>
#include <cstring>

#include "guest/malloc_ptr.h"

namespace flockfork::guest {

// Calls `visit(path)` for each loaded library, and with "" for the program. Unlike a callback of
// dl_iterate_phdr(3), it may call dlopen(3). Returns false if memory is exhausted.
template <typename Visitor>
bool VisitModulePaths(Visitor visit) {
  char* paths = nullptr;
  size_t size_bytes = 0;
  FILE* const stream = open_memstream(&paths, &size_bytes);
  if (stream == nullptr) return false;
  const auto append_path = [](dl_phdr_info* module, size_t /*size*/, void* file) {
    return fprintf(static_cast<FILE*>(file), "%s%c", module->dlpi_name, '\0') < 0 ? 1 : 0;
  };
  const bool is_listed = dl_iterate_phdr(append_path, stream) == 0;
  const bool is_complete = fclose(stream) == 0 && is_listed;
  const MallocPtr<char> owner(paths);
  for (size_t offset = 0; is_complete && offset < size_bytes;
       offset += std::strlen(paths + offset) + 1) {
    visit(paths + offset);
  }
  return is_complete;
}

}  // namespace flockfork::guest
