#pragma once

#include <absl/synchronization/mutex.h>

#include <functional>
#include <optional>

#include "map/recovery/recovery_plan.h"
#include "storage/job_storage.h"

namespace flockfork {

// For the pool's cleanup after a lost `map`, whose `output` is a shared file. Deletes the hard link
// that ResultRecovery has made, unless it is unpublished and an input may have changed.
void DeleteUnneededLink(const proto::Destination& output, bool is_published);

// A wrapper script continues before the commit, and can overwrite or delete the input. If the job
// then fails, this keeps its results as NAME.failed, unless every input is known to be unchanged.
// Thread-safe.
class ResultRecovery {
 public:
  // Copies an output in S3 to an unused key, and returns that URL.
  using UploadCopier = std::function<absl::StatusOr<std::string>()>;

  // Call it before the script continues, once `output` and the early `files` are durable. Fails
  // after StopPreparation.
  absl::Status PrepareRecovery(const std::vector<std::string>& lane_paths, JobStorage& storage,
                               const proto::Destination& output, const proto::StagedFiles& files);
  // Adds the staging directory of --collect-directory, also after a rename. Ignores an empty path.
  void AddCollection(const std::filesystem::path& staging_path);
  // Call it after the commit.
  void CancelRecovery();

  // Returns whether the script may have continued.
  bool StopPreparation();
  // Call it after the script's end, and before the results are discarded.
  void RecoverResults(const JobStorage& storage, const UploadCopier& copy_upload);

 private:
  absl::Mutex mutex_;
  std::optional<RecoveryPlan> plan_ ABSL_GUARDED_BY(mutex_);
  // The results of JobStorage::ConfirmInputVersion. A URL without a version has none.
  std::map<std::string, std::optional<std::string>> versions_by_url_ ABSL_GUARDED_BY(mutex_);
  std::string upload_url_ ABSL_GUARDED_BY(mutex_);
  bool is_stopped_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace flockfork
