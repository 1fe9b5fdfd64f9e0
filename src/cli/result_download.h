// The work of `flockfork results`.
#pragma once

#include <filesystem>
#include <string>

#include "client/admin_client.h"

namespace flockfork {

// Writes each committed result to `output_directory`/CLONE_ID, which appears only when it is
// complete and durable, and then marks it as collected. One failure does not stop the others.
absl::Status DownloadResults(const AdminClient& client, const std::string& fork_id,
                             const std::filesystem::path& output_directory);

}  // namespace flockfork
