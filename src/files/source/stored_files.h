#pragma once

#include <absl/synchronization/mutex.h>

#include <functional>
#include <map>
#include <stop_token>

#include "files/source/file_origin.h"

namespace flockfork {

// The served files of a stored image: whatever a clone has read stays available without the
// parent's host. Thread-safe.
class StoredFiles final : public FileOrigin {
 public:
  static constexpr size_t kMaxBytes = size_t{64} << 20;

  using QueryFunction = std::function<absl::StatusOr<proto::FileResult>(const proto::FileQuery&)>;

  // `ask_origin` gives the results that are not stored. `on_use` follows each query after which
  // TakeChange or RefreshUsedResults has work.
  explicit StoredFiles(
      QueryFunction ask_origin, std::function<void()> on_use = [] {})
      : ask_origin_(std::move(ask_origin)), on_use_(std::move(on_use)) {}

  absl::StatusOr<proto::FileResult> AnswerQuery(const proto::FileQuery& query) override;

  // An earlier result of the same query stays. Those of the capture itself are final.
  void AddResults(const proto::FileReply& results, bool are_final);
  proto::FileReply ListResults() const;
  // Returns whether the origin has changed the results since the last call.
  bool TakeChange();

  // A result from after the capture can stem from a temporary state of the origin, such as an
  // absent mount. So this repeats the queries that clones have used, and adds what was denied or
  // absent. It removes nothing, and adds no file that was created after `fork_time_ns`.
  void RefreshUsedResults(int64_t fork_time_ns, const std::stop_token& stop_token);

 private:
  struct Entry {
    proto::FileResult result;
    bool is_final = false;
  };

  bool AddResult(const proto::FileResult& result, bool is_final)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const QueryFunction ask_origin_;
  const std::function<void()> on_use_;
  mutable absl::Mutex mutex_;
  // Keyed by the whole query, which names the version of its file.
  std::map<std::string, Entry> results_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, proto::FileQuery> used_queries_ ABSL_GUARDED_BY(mutex_);
  bool has_change_ ABSL_GUARDED_BY(mutex_) = false;
  size_t size_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace flockfork
