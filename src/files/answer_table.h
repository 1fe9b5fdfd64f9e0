#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/synchronization/mutex.h>

#include <deque>
#include <string>

#include "base/status.h"
#include "proto/files.pb.h"

namespace flockfork {

// Returns a text that is equal for queries with one answer.
std::string GetQueryKey(const proto::FileQuery& query);

// The answers about one parent's files that a host has. An answer never changes, and lives as long
// as the table. Thread-safe.
class AnswerTable {
 public:
  static constexpr size_t kMaxBytes = size_t{256} << 20;

  // Returns null if the table has no answer.
  const proto::FileAnswer* FindAnswer(const proto::FileQuery& query) const;
  // Returns the first answer to the query of `answer`. Fails beyond kMaxBytes.
  absl::StatusOr<const proto::FileAnswer*> AddAnswer(proto::FileAnswer answer);
  // Returns about 1 MiB of the answers from `first_index` on, in the order of their addition.
  proto::AnswerLogReply ReadLog(uint64_t first_index) const;

 private:
  mutable absl::Mutex mutex_;
  std::deque<proto::FileAnswer> answers_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<std::string, const proto::FileAnswer*> answers_by_key_
      ABSL_GUARDED_BY(mutex_);
  size_t size_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

inline absl::Status GetResultStatus(const proto::FileResult& result) {
  return {static_cast<absl::StatusCode>(result.status_code()), result.status_message()};
}

inline proto::FileResult ToFileResult(absl::StatusOr<proto::FileResult> result) {
  if (result.ok()) return *std::move(result);
  proto::FileResult failure;
  failure.set_status_code(result.status().raw_code());
  failure.set_status_message(std::string(result.status().message()));
  return failure;
}

}  // namespace flockfork
