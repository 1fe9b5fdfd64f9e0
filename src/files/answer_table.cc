#include "files/answer_table.h"

namespace flockfork {

std::string GetQueryKey(const proto::FileQuery& query) {
  return absl::StrCat(query.kind(), " ", query.block_index(), " ", query.path());
}

const proto::FileAnswer* AnswerTable::FindAnswer(const proto::FileQuery& query) const {
  const std::string key = GetQueryKey(query);
  const absl::MutexLock lock(&mutex_);
  const auto entry = answers_by_key_.find(key);
  return entry == answers_by_key_.end() ? nullptr : entry->second;
}

absl::StatusOr<const proto::FileAnswer*> AnswerTable::AddAnswer(proto::FileAnswer answer) {
  std::string key = GetQueryKey(answer.query());
  const size_t answer_bytes = answer.ByteSizeLong() + key.size();
  const absl::MutexLock lock(&mutex_);
  if (const auto entry = answers_by_key_.find(key); entry != answers_by_key_.end()) {
    return entry->second;
  }
  if (size_bytes_ + answer_bytes > kMaxBytes) {
    return absl::OutOfRangeError(absl::StrFormat(
        "the names, attributes and digests of the served files exceed %d MiB at %s; put the files "
        "on a file system that the hosts share",
        kMaxBytes >> 20, answer.query().path()));
  }
  size_bytes_ += answer_bytes;
  return answers_by_key_[std::move(key)] = &answers_.emplace_back(std::move(answer));
}

proto::AnswerLogReply AnswerTable::ReadLog(uint64_t first_index) const {
  constexpr size_t kMaxReplyBytes = size_t{1} << 20;
  proto::AnswerLogReply reply;
  const absl::MutexLock lock(&mutex_);
  for (size_t index = first_index, reply_bytes = 0;
       index < answers_.size() && reply_bytes < kMaxReplyBytes; ++index) {
    reply_bytes += (*reply.add_answers() = answers_[index]).ByteSizeLong();
  }
  return reply;
}

}  // namespace flockfork
