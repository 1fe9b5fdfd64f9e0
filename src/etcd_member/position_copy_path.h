#pragma once

#include <filesystem>
#include <string>

namespace flockfork {

// A block-level snapshot restores a runtime directory that is on a disk, timestamps included. The
// position of the log is then read from this file, which is in memory.
std::filesystem::path GetPositionCopyPath(const std::filesystem::path& runtime_directory,
                                          const std::string& address);

}  // namespace flockfork
