// The work of `flockfork results` and `flockfork logs`.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "client/admin_client.h"

namespace flockfork {

// Writes each committed result to `output_directory`/CLONE_ID, which appears only when it is
// complete and durable, and then marks it as collected. One failure does not stop the others.
absl::Status DownloadResults(const AdminClient& client, const std::string& fork_id,
                             const std::filesystem::path& output_directory);

// Writes the logs of every attempt of `clone_id`, or of all clones, to standard output. A missing
// log is a warning, and also an error if it is that of a clone's last attempt.
absl::Status PrintLogs(const AdminClient& client, const std::string& fork_id,
                       std::optional<uint32_t> clone_id);

// Writes the tar archive of the private files of the clone's last attempt to standard output.
absl::Status PrintWrittenFiles(const AdminClient& client, const std::string& fork_id,
                               uint32_t clone_id, std::optional<uint32_t> attempt);

}  // namespace flockfork
