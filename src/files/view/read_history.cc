#include "files/view/read_history.h"

#include <algorithm>

namespace flockfork {
namespace {

constexpr size_t kMaxSequenceCount = 8;
constexpr size_t kMinBlockCount = 8;
constexpr size_t kMaxBlockCount = 8192;
constexpr size_t kWindowPerMatch = 8;
constexpr size_t kMaxWindow = 256;

}  // namespace

void ReadHistory::AddSequence(ReadSequence sequence) {
  if (sequence.blocks.size() < kMinBlockCount) return;
  const absl::MutexLock lock(&mutex_);
  sequences_.push_front(std::make_shared<const ReadSequence>(std::move(sequence)));
  if (sequences_.size() > kMaxSequenceCount) sequences_.pop_back();
}

std::vector<std::shared_ptr<const ReadSequence>> ReadHistory::ListSequences(uid_t owner_uid) const {
  const absl::MutexLock lock(&mutex_);
  std::vector sequences(sequences_.begin(), sequences_.end());
  std::erase_if(sequences, [=](const auto& sequence) { return sequence->owner_uid != owner_uid; });
  return sequences;
}

ReadPredictor::ReadPredictor(ReadHistory& history, uid_t owner_uid)
    : history_(history), sequence_{.owner_uid = owner_uid} {
  for (auto& sequence : history.ListSequences(owner_uid))
    candidates_.push_back({std::move(sequence)});
}

std::vector<BlockName> ReadPredictor::RecordRead(const BlockName& block) {
  if (sequence_.blocks.size() == kMaxBlockCount ||
      !sequence_.indexes.try_emplace(block, sequence_.blocks.size()).second) {
    return {};
  }
  sequence_.blocks.push_back(block);
  is_matching_ = false;
  for (Candidate& candidate : candidates_) {
    const auto entry = candidate.sequence->indexes.find(block);
    if (entry == candidate.sequence->indexes.end()) continue;
    const size_t next_index = entry->second + 1;
    is_matching_ = next_index <= candidate.predicted_end;
    const size_t window = std::min(++candidate.match_count * kWindowPerMatch, kMaxWindow);
    if (candidate.predicted_end > next_index + window / 2) break;
    const std::vector<BlockName>& blocks = candidate.sequence->blocks;
    const size_t first_index = std::max(candidate.predicted_end, next_index);
    candidate.predicted_end = std::min(next_index + window, blocks.size());
    return {blocks.data() + first_index, blocks.data() + candidate.predicted_end};
  }
  return {};
}

}  // namespace flockfork
