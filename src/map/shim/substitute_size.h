#pragma once

#include <sys/stat.h>

#include "map/shim/shim.h"

namespace flockfork {

// Takes the fields of the result of a successful stat(2) or statx(2).
template <typename Size>
void ReplaceSubstituteSize(int directory_fd, const char* path, mode_t mode, Size& size_bytes) {
  if (!S_ISREG(mode) || size_bytes != 0 || path == nullptr || *path == '\0') return;
  CallShim([&](Shim& shim) { size_bytes = shim.GetReportedSize(directory_fd, path); });
}

}  // namespace flockfork
