#pragma once

#include <absl/synchronization/mutex.h>

#include <functional>
#include <map>

#include "files/source/file_origin.h"

namespace flockfork {

// The served files of a stored image: whatever a clone has read stays available without the
// parent's host. Thread-safe.
class StoredFiles final : public FileOrigin {
 public:
  static constexpr size_t kMaxBytes = size_t{64} << 20;

  using QueryFunction = std::function<absl::StatusOr<proto::FileResult>(const proto::FileQuery&)>;

  // `ask_origin` gives the results that are not stored, and `on_addition` follows each that is
  // kept.
  explicit StoredFiles(
      QueryFunction ask_origin, std::function<void()> on_addition = [] {})
      : ask_origin_(std::move(ask_origin)), on_addition_(std::move(on_addition)) {}

  absl::StatusOr<proto::FileResult> AnswerQuery(const proto::FileQuery& query) override;
  bool HasResult(const proto::FileQuery& query) const;

  // These replace only what `ask_origin` has given. kMaxBytes does not apply, because the next
  // version of the image's files must keep what another host has stored.
  void AddResults(const proto::FileReply& results);
  proto::FileReply ListResults() const;

 private:
  struct Entry {
    proto::FileResult result;
    bool is_stored = false;
  };

  bool AddResult(const proto::FileResult& result, bool is_stored);
  bool IsAbsentFromListing(const proto::FileQuery& query) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const QueryFunction ask_origin_;
  const std::function<void()> on_addition_;
  mutable absl::Mutex mutex_;
  // Keyed by the whole query, which names the version of its file.
  std::map<std::string, Entry> results_ ABSL_GUARDED_BY(mutex_);
  size_t size_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace flockfork
