#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace flockfork {

// Returns the canonical paths of the directories for temporary files.
inline std::vector<std::string> ListTemporaryDirectories() {
  std::error_code error;
  std::vector<std::string> directories;
  for (const std::filesystem::path& path :
       {std::filesystem::temp_directory_path(error), {"/tmp"}, {"/var/tmp"}, {"/dev/shm"}}) {
    const std::filesystem::path canonical_path = std::filesystem::canonical(path, error);
    if (!error) directories.push_back(canonical_path);
  }
  return directories;
}

}  // namespace flockfork
