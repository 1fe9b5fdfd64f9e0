#pragma once

#include <filesystem>
#include <string>

namespace flockfork {

// The file in which a member records the position of its log until the next reboot.
inline std::filesystem::path GetPositionPath(const std::filesystem::path& runtime_directory,
                                             const std::string& address) {
  return runtime_directory / ("etcd-position-" + address);
}

// A block-level snapshot restores a runtime directory that is on a disk, timestamps included. The
// position of the log is then read from this file, which is in memory.
std::filesystem::path GetPositionCopyPath(const std::filesystem::path& runtime_directory,
                                          const std::string& address);

}  // namespace flockfork
