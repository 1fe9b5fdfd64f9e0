#pragma once

#include <absl/synchronization/mutex.h>

#include <atomic>
#include <deque>
#include <future>

#include "map/output/part_sources.h"
#include "map/record/job_recorder.h"
#include "storage/staged_files.h"

namespace flockfork {

// The job's --output, as its controller writes and publishes it: a stream, or a destination whose
// first parts other hosts may have written. Only GetDestination, DiscardOutput and the methods that
// keep parts can be concurrent with other calls.
class OutputSink {
 public:
  OutputSink(std::string name, const DestinationOptions& options,
             std::shared_ptr<CredentialSource> credentials, JobRecorder& recorder)
      : name_(std::move(name)),
        options_(options),
        credentials_(std::move(credentials)),
        recorder_(recorder) {}

  absl::Status OpenOutput();

  OutputFile* GetStream() { return stream_.has_value() ? &*stream_ : nullptr; }
  proto::Destination GetDestination() const;
  bool OutlivesProcess() const { return options_.outlives_process; }

  // These two keep what is needed to repeat another writer's `request`, should S3 lose its part.
  void KeepPartRequest(const proto::WriteRequest& request, const JobFileClient& client);
  void KeepPartBytes(const proto::WriteRequest& request, std::string_view bytes);

  // Makes WriteBytes continue after these parts. DataLoss and Aborted ask for RestartOutput.
  absl::Status SetWrittenParts(std::vector<proto::PartReceipt> receipts);
  absl::Status WriteBytes(std::string_view bytes);

  bool CanRestart() const { return !stream_.has_value() || stream_->CanTruncate(); }
  // Discards all bytes and parts, and fences their writers.
  absl::Status RestartOutput();

  // Makes the bytes so far durable, which can lack space. A job does that for all its files before
  // it commits the first. Omits an upload's last part, which must not get a second content.
  // `end_marker` makes these bytes a valid file, until further ones replace it.
  absl::Status FlushOutput(std::string_view end_marker);
  // Writes the bytes of FlushOutput to the first unused key NAME.failed[.N], and returns its URL.
  // Requires an upload. Can be concurrent with the calls that follow FlushOutput.
  absl::StatusOr<std::string> CopyFlushedUpload() const;
  // Makes all bytes durable, and fences the writers of parts. No bytes can follow.
  absl::Status PrepareCommit();

  // These stage files that are published right after the output, as FileStager does.
  absl::Status StageFile(const std::string& name, const std::string& content);
  absl::Status StageFile(OutputFile& file, bool keeps_earlier_file) {
    return stager_.StageFile(file, keeps_earlier_file);
  }
  // A wrapper can move or archive the directory of `file`, so the backup is beside the output.
  absl::Status PublishEarlyFile(OutputFile& file) {
    const std::filesystem::path path = GetDestination().shared_file().real_path();
    return stager_.PublishEarlyFile(file, path.parent_path());
  }
  void StageCollection(const std::string& path) { stager_.StageCollection(path); }
  absl::Status StageIndex(OutputIndex index);
  proto::StagedFiles GetStagedFiles() const { return stager_.GetFiles(); }

  // Publishes the output, and then the staged files. Requires PrepareCommit and StageIndex. In a
  // detached job, Unavailable leaves the outcome to a successor.
  absl::Status CommitOutput();
  // False until CommitOutput, and if its failure has left the earlier output.
  bool MayBePublished() const { return may_be_published_; }
  // Also discards the staged files. Does nothing if the output may be published.
  absl::Status DiscardOutput();

 private:
  StorageAccess GetAccess() const { return {credentials_->GetCredentials()}; }
  bool IsCurrentUpload(const proto::Destination& destination) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Gives `error` the code that starts a successor, if the job can have one.
  absl::Status RequestRetry(const absl::Status& error) const;
  absl::Status ReplaceDestination();
  absl::StatusOr<proto::PartReceipt> WriteOwnPart(const proto::Destination& destination,
                                                  uint32_t part_index, uint64_t offset,
                                                  std::string_view bytes);
  absl::Status WaitForWrites(size_t max_unfinished_count);
  absl::Status WriteLastPart();
  absl::Status RenewUpload(const absl::Status& error);
  absl::StatusOr<std::string> LoadPart(uint32_t part_index) const;
  void RecordStagedFiles(const proto::StagedFiles& files);
  absl::Status CommitParts();

  const std::string name_;
  const DestinationOptions options_;
  const std::shared_ptr<CredentialSource> credentials_;
  JobRecorder& recorder_;
  std::optional<OutputFile> stream_;
  FileStager stager_{std::bind_front(&OutputSink::RecordStagedFiles, this)};
  OutputIndex index_;
  PartSources part_sources_;

  mutable absl::Mutex mutex_;
  proto::Destination destination_ ABSL_GUARDED_BY(mutex_);
  bool is_discarded_ ABSL_GUARDED_BY(mutex_) = false;
  int running_upload_count_ ABSL_GUARDED_BY(mutex_) = 0;
  ConditionVariable write_finished_;
  std::atomic<bool> may_be_published_ = false;

  // The parts, in their order: finished, in progress, and the last one.
  std::vector<proto::PartReceipt> receipts_;
  std::deque<std::future<absl::StatusOr<proto::PartReceipt>>> writes_;
  std::string last_part_;
  uint64_t last_part_offset_ = 0;
  proto::PartReceipt last_receipt_;  // For a prefix of last_part_.
  int renewal_count_ = 0;
  // Of an upload, at the time of FlushOutput.
  uint32_t flushed_part_count_ = 0;
  std::string flushed_last_part_;
};

}  // namespace flockfork
