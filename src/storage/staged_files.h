// The files that accompany a job's output, such as its report and the index of an object.
//
// Each is complete and durable under a temporary name, or in an upload, before the output's commit.
// Its publication consumes it. So any process can publish it, at most once, or keep all others from
// doing so.
#pragma once

#include <absl/synchronization/mutex.h>

#include <map>

#include "output/output_file.h"
#include "storage/destination.h"

namespace flockfork {

// Stages the files of one job. Thread-safe.
class FileStager {
 public:
  // Gets all files after each change, and before any of them can be published.
  using Observer = std::function<void(const proto::StagedFiles&)>;

  explicit FileStager(Observer on_change) : on_change_(std::move(on_change)) {}

  // `name` is a regular file's path or an s3:// URL.
  absl::Status StageContent(const std::string& name, const std::string& content,
                            const StorageAccess& access);
  // `file` is complete, and no stream.
  absl::Status StageFile(OutputFile& file, bool keeps_earlier_file = false);
  // Like StageFile, but publishes `file` at once. DiscardStagedFiles deletes it. If it has replaced
  // a file, that returns. `backup_directory` is as for CreateBackup.
  absl::Status PublishEarlyFile(OutputFile& file, const std::filesystem::path& backup_directory);
  // Stages the entries of the directory `path` for its parent.
  void StageCollection(const std::string& path);
  // Stages `index` of the upload `destination`, and the replacement of the earlier indexes.
  // Call it last.
  absl::Status StageIndex(const proto::Destination& destination, const OutputIndex& index,
                          const StorageAccess& access);

  // Follows the replacement of the upload of StageIndex by `destination`.
  void ReplaceOutputUpload(const proto::Destination& destination);

  // Must directly precede the output's commit. DiscardStagedFiles reverts it.
  absl::Status InvalidateOldIndexes(const StorageAccess& access);
  // Like PublishStagedFiles and DiscardStagedFiles, but these write a lost part again.
  absl::Status PublishFiles(const proto::Destination& output, const StorageAccess& access) const;
  absl::Status DiscardFiles(const StorageAccess& access) const;

  proto::StagedFiles GetFiles() const;

 private:
  using UploadSelector = std::function<proto::StagedFiles::Upload*(proto::StagedFiles&)>;

  void UpdateFiles(const std::function<void(proto::StagedFiles&)>& change);
  absl::Status StageUpload(const std::string& url, const std::string& content,
                           const UploadSelector& select_upload, const StorageAccess& access);
  absl::Status StageOldIndex(const std::string& url, bool is_readable, const StorageAccess& access);
  // `url` and `object_id` are those of the output. Replaces the entries of an earlier call.
  absl::Status StageOldIndexes(const std::string& url, const std::string& object_id,
                               const std::string& index_url, const StorageAccess& access);
  std::map<std::string, std::string> GetContents() const;

  const Observer on_change_;
  mutable absl::Mutex mutex_;
  proto::StagedFiles files_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, std::string> contents_ ABSL_GUARDED_BY(mutex_);         // By object ID.
  std::map<std::string, std::string> old_index_etags_ ABSL_GUARDED_BY(mutex_);  // By URL.
};

// These can be repeated, also concurrently. The first requires that the output is published, and
// the second that it never will be.
absl::Status PublishStagedFiles(const proto::Destination& output, const proto::StagedFiles& files,
                                const StorageAccess& access);
absl::Status DiscardStagedFiles(const proto::StagedFiles& files, const StorageAccess& access);

// Fences `destination`, and then publishes or discards `files`. Returns whether the output is
// published.
absl::StatusOr<bool> ResolvePublication(const proto::Destination& destination,
                                        const proto::StagedFiles& files,
                                        const StorageAccess& access);

// Has the cleanup process call ResolvePublication. Replaces the arguments of an earlier call.
void ScheduleResolution(const proto::Destination& destination, const proto::StagedFiles& files,
                        const StorageAccess& access);
void CancelResolution();

// Keeps the cleanup process from deleting `files`.
void CancelStagedFileCleanup(const proto::StagedFiles& files);

}  // namespace flockfork
