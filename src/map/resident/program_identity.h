// Describes a program by what determines its output, for the comparison of a repeated --job-key.
#pragma once

#include <string>
#include <vector>

#include "map/resident/loaded_files.h"
#include "proto/job_request.pb.h"
#include "proto/map.pb.h"

namespace flockfork {

// Returns the first 16 bytes of the SHA-256.
std::string HashText(const std::string& text);
uint32_t HashVersionField(const std::string& text);

// Hashes `words` without the signatures of URLs.
std::string HashWords(const std::vector<std::string>& words);

// Returns `command` as one line of a record or a message, truncated and without the secrets of
// URLs.
std::string FormatRecordedCommand(const std::vector<std::string>& command);

// The result has no field unless `path` leads to a regular file.
proto::ContentVersion ReadContentVersion(const std::string& path);

// Returns the part of the identity that is known without running `command`.
proto::ProgramIdentity DescribeCommand(const std::vector<std::string>& command,
                                       const std::vector<proto::OptionSetting>& options);

// Adds the files that `program` has read before its fork point, and those that `command` names,
// which its tasks may read. Omits the files that it writes, and the system's libraries and
// settings.
void AddLoadedFiles(const std::vector<std::string>& command,
                    const proto::ProgramDescription& program, const LoadedFiles& loaded_files,
                    proto::ProgramIdentity& identity);

}  // namespace flockfork
