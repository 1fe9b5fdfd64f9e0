// The capture of a stored image records the versions of the files that its tasks are likely to
// open. Unlike a comparison of times, that shows deletions and older replacements,
// and does not depend on a file server's clock.
#pragma once

#include <ctime>
#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "proto/map.pb.h"

namespace flockfork {

// Returns each argument of `command`, and its parts as an option or as a shell's script.
std::set<std::string> ListCommandWords(const std::vector<std::string>& command);

// Returns the existing paths that the words of `command` name or are a prefix of, then their
// directories, and last `working_directory`.
std::vector<std::filesystem::path> ListDataPaths(const std::vector<std::string>& command,
                                                 const std::filesystem::path& working_directory);

// Returns the canonical directories of `written_paths`, and their subdirectories
// that have been created since `start_time`, up to a total length. Tasks create their files there.
std::vector<std::string> ListWrittenDirectories(const std::set<std::string>& written_paths,
                                                std::time_t start_time);

// Adds the links on `paths`, and the files at and below them, breadth first and up to a limit.
// Enters no other mount.
void AddCapturedFiles(const std::vector<std::filesystem::path>& paths,
                      proto::ProgramDescription& program);

}  // namespace flockfork
