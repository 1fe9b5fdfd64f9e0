#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/synchronization/mutex.h>
#include <sys/types.h>

#include <deque>
#include <memory>
#include <string>
#include <vector>

namespace flockfork {

// A path and a block index, which mean the same in every fork.
using BlockName = std::pair<std::string, uint64_t>;

// The order in which one fork's processes on this host have first read their blocks.
struct ReadSequence {
  uid_t owner_uid = 0;
  std::vector<BlockName> blocks;
  absl::flat_hash_map<BlockName, size_t> indexes;
};

// The sequences of a host's latest forks. Thread-safe.
class ReadHistory {
 public:
  void AddSequence(ReadSequence sequence);
  // The latest comes first.
  std::vector<std::shared_ptr<const ReadSequence>> ListSequences(uid_t owner_uid) const;

 private:
  mutable absl::Mutex mutex_;
  std::deque<std::shared_ptr<const ReadSequence>> sequences_ ABSL_GUARDED_BY(mutex_);
};

// Predicts one fork's reads from its user's earlier forks, and finally adds them to the history.
// Not thread-safe.
class ReadPredictor {
 public:
  ReadPredictor(ReadHistory& history, uid_t owner_uid);
  ReadPredictor(const ReadPredictor&) = delete;
  ~ReadPredictor() { history_.AddSequence(std::move(sequence_)); }

  // Returns blocks that have followed `block`. The more reads have matched, the further it looks.
  std::vector<BlockName> RecordRead(const BlockName& block);
  // Whether the latest new block had been predicted.
  bool IsMatching() const { return is_matching_; }

 private:
  struct Candidate {
    std::shared_ptr<const ReadSequence> sequence;
    size_t match_count = 0;
    size_t predicted_end = 0;
  };

  ReadHistory& history_;
  ReadSequence sequence_;
  std::vector<Candidate> candidates_;
  bool is_matching_ = false;
};

}  // namespace flockfork
