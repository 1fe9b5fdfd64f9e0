#include "files/standby_copy.h"

#include "files/file_lookup.h"

namespace flockfork {
namespace {

constexpr Duration kLogPollInterval = 200ms;
constexpr Duration kLogTimeout = 5s;
// A program can need any further page of its executable and libraries.
constexpr uint64_t kMaxCompletedFileBytes = uint64_t{16} << 20;
constexpr size_t kCopyBatchSize = 8;

}  // namespace

TimePoint StandbyCopy::CopyNewAnswers() {
  const bool has_read_log = client_.CopyAnswerLog(Clock::now() + kLogTimeout).ok();
  const proto::AnswerLogReply log = client_.GetAnswers().ReadLog(copied_answer_count_);
  std::vector<proto::FileQuery> queries;
  absl::flat_hash_set<std::string> paths;
  for (const proto::FileAnswer& answer : log.answers()) {
    const proto::FileQuery& query = answer.query();
    const uint64_t size_bytes = query.expected_version().size_bytes();
    if (query.kind() != proto::FileQuery::BLOCK) continue;
    if (size_bytes > kMaxCompletedFileBytes) {
      queries.push_back(query);
    } else if (!completed_paths_.contains(query.path()) && paths.insert(query.path()).second) {
      for (uint64_t index = 0; index * kFileBlockBytes < size_bytes; ++index) {
        queries.emplace_back(query).set_block_index(index);
      }
    }
  }
  for (auto first = queries.begin(); first != queries.end();) {
    const auto last = first + std::min<ptrdiff_t>(kCopyBatchSize, queries.end() - first);
    if (!client_.PrefetchResults({first, last})) return Clock::now() + kLogPollInterval;
    first = last;
  }
  completed_paths_.merge(paths);
  copied_answer_count_ += log.answers_size();
  if (has_read_log) has_caught_up_ = true;
  return Clock::now() + kLogPollInterval;
}

}  // namespace flockfork
