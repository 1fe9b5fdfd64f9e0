// The files that a job publishes right after its output, such as its report.
#pragma once

#include <absl/synchronization/mutex.h>

#include <string>
#include <string_view>

#include "output/output_file.h"
#include "storage/storage_access.h"

namespace flockfork {

// A staged file is complete and durable under a temporary name, or in an upload. So any process can
// publish it, at most once, or keep all others from doing so. Thread-safe.
class SideFiles {
 public:
  // `name` is a path or an s3:// URL. A stream is written at once.
  absl::Status StageContent(const std::string& name, std::string_view content,
                            const StorageAccess& access);
  void AddRename(const PendingRename& rename);

  proto::StagedFiles GetStagedFiles() const;

 private:
  mutable absl::Mutex mutex_;
  proto::StagedFiles files_ ABSL_GUARDED_BY(mutex_);
};

// With `is_repeated`, skips the files that are no longer staged.
absl::Status PublishStagedFiles(const proto::StagedFiles& files, const StorageAccess& access,
                                bool is_repeated = false);
absl::Status DiscardStagedFiles(const proto::StagedFiles& files, const StorageAccess& access);

}  // namespace flockfork
