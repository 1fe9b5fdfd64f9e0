#pragma once

#include <span>
#include <string>

#include "storage/storage_access.h"

namespace flockfork {

// Aborts the uploads without a part to a job's output, to its indexes and to its side outputs. A
// controller records an upload before its first part, but its host can be lost in between. Ignores
// names that are paths, and does nothing without the permissions to list uploads and parts.
void AbortUnrecordedUploads(const std::string& output_name,
                            std::span<const std::string> side_output_names,
                            const StorageAccess& access);

}  // namespace flockfork
