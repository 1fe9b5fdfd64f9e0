#pragma once

#include "storage/storage_access.h"

namespace flockfork {

// Aborts the uploads without a part to a job's output, to its indexes and to its report. A
// controller records an upload before its first part, but its host can be lost in between. Ignores
// names that are paths, and does nothing without the permissions to list uploads and parts.
void AbortUnrecordedUploads(const std::string& output_name, const std::string& report_name,
                            const StorageAccess& access);

}  // namespace flockfork
