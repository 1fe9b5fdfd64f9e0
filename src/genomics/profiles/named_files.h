// The files that a command names besides its inputs. They are not cut.
#pragma once

#include <filesystem>
#include <string>

#include "genomics/profiles/process_description.h"

namespace flockfork {

enum class SequenceFormat { kNone, kFasta, kFastq };

// Decides by content, and by name for lz4.
SequenceFormat DetectSequenceFormat(const std::filesystem::path& path);

// Returns the cause and the remedy for a command that names the read file `path`.
std::string DescribeNamedReads(const std::string& path);

// Returns which files in the arguments of `process` can explain a failed split check, or an empty
// string if there are none.
std::string DescribeNamedFiles(const ProcessDescription& process);

}  // namespace flockfork
