#pragma once

#include <absl/synchronization/mutex.h>

#include <deque>
#include <future>

#include "output/output_file.h"
#include "storage/credential_source.h"
#include "storage/destination.h"

namespace flockfork {

// The job's --output, as its controller writes and publishes it: a stream, or a destination whose
// first parts other hosts may have written. Only GetDestination and DiscardOutput can be concurrent
// with other calls.
class OutputSink {
 public:
  // `on_begin`, unless it is empty, gets each new destination before its first part.
  OutputSink(std::string name, const DestinationOptions& options,
             std::shared_ptr<CredentialSource> credentials,
             std::function<void(const proto::Destination&)> on_begin = {})
      : name_(std::move(name)),
        options_(options),
        credentials_(std::move(credentials)),
        on_begin_(std::move(on_begin)) {}

  absl::Status OpenOutput();

  OutputFile* GetStream() { return stream_.has_value() ? &*stream_ : nullptr; }
  proto::Destination GetDestination() const;
  bool OutlivesProcess() const { return options_.outlives_process; }

  // Makes WriteBytes continue after these parts.
  void SetWrittenParts(std::vector<proto::PartReceipt> receipts);
  absl::Status WriteBytes(std::string_view bytes);

  bool CanRestart() const { return !stream_.has_value() || stream_->CanTruncate(); }
  // Discards all bytes and parts, and fences their writers.
  absl::Status RestartOutput();

  // Makes all bytes durable, which can lack space. A job does that for all its files before it
  // commits the first.
  absl::Status PrepareCommit();
  // Requires that nothing was written since PrepareCommit.
  absl::Status CommitOutput(const OutputIndex& index);
  void DiscardOutput();

 private:
  StorageAccess GetAccess() const { return {credentials_->GetCredentials()}; }
  absl::Status ReplaceDestination();
  absl::Status WaitForWrites(size_t max_unfinished_count);

  const std::string name_;
  const DestinationOptions options_;
  const std::shared_ptr<CredentialSource> credentials_;
  const std::function<void(const proto::Destination&)> on_begin_;
  std::optional<OutputFile> stream_;

  mutable absl::Mutex mutex_;
  proto::Destination destination_ ABSL_GUARDED_BY(mutex_);
  bool is_discarded_ ABSL_GUARDED_BY(mutex_) = false;

  // The parts, in their order: finished, in progress, and the last one.
  std::vector<proto::PartReceipt> receipts_;
  std::deque<std::future<absl::StatusOr<proto::PartReceipt>>> writes_;
  std::string last_part_;
  uint64_t last_part_offset_ = 0;
  proto::PartReceipt last_receipt_;  // For a prefix of last_part_.
};

}  // namespace flockfork
