#pragma once

#include <filesystem>

namespace flockfork {

// Returns PREFIX/lib for the running program PREFIX/bin/NAME.
inline std::filesystem::path GetLibraryDirectory() {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path() / "lib";
}

// Returns PREFIX/bin.
inline std::filesystem::path GetProgramDirectory() {
  return GetLibraryDirectory().parent_path() / "bin";
}

}  // namespace flockfork
