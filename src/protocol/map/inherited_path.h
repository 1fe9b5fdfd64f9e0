// A sandbox between the command and the program can hide the command's files. So the program also
// inherits them as O_PATH descriptors, which give access to nothing else.
#pragma once

#include <absl/strings/str_cat.h>
#include <fcntl.h>

#include <optional>
#include <string>

#include "base/unique_fd.h"

namespace flockfork {

inline constexpr int kControlSocketFd = 1000;
inline constexpr int kFileLogFd = 1001;

// A failure only leaves the program without the descriptor, as does a wrapper that closes it.
inline void ExportPath(const std::string& path, int inherited_fd) {
  const UniqueFd fd(open(path.c_str(), O_PATH | O_CLOEXEC));
  dup2(fd.Get(), inherited_fd);
}

inline std::optional<std::string> FindInheritedPath(int inherited_fd) {
  if (fcntl(inherited_fd, F_GETFL) != O_PATH) return std::nullopt;
  return absl::StrCat("/proc/self/fd/", inherited_fd);
}

}  // namespace flockfork
