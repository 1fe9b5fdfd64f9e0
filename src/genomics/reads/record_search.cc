#include "genomics/reads/record_search.h"

#include <deque>

#include "genomics/reads/record_parser.h"

namespace flockfork {
namespace {

// A quality line can start like a header, so the following records must be valid too.
constexpr int kCheckedRecordCount = 2;
// A candidate is accepted once this much text has been parsed for all candidates.
constexpr uint64_t kMaxCheckedBytes = uint64_t{16} << 20;

// Keeps the text of a source from the last candidate on, and returns it again for each check.
class CandidateSource : public TextSource {
 public:
  explicit CandidateSource(TextSource& source) : source_(source) {}

  // Moves to the next line that starts with a header's marker.
  std::optional<uint64_t> FindCandidate(const std::function<bool(uint64_t)>& is_in_range) {
    bool is_line_start = false;
    while (is_in_range(front_offset_ + candidate_index_) && (!pieces_.empty() || AppendPiece())) {
      const std::string& piece = pieces_.front();
      if (is_line_start && (piece[candidate_index_] == '@' || piece[candidate_index_] == '>')) {
        next_piece_index_ = 0;
        return front_offset_ + candidate_index_;
      }
      candidate_index_ = piece.find('\n', candidate_index_) + 1;
      is_line_start = candidate_index_ > 0;
      if (is_line_start && candidate_index_ < piece.size()) continue;
      front_offset_ += piece.size();
      candidate_index_ = 0;
      pieces_.pop_front();
    }
    return std::nullopt;
  }

  bool HasReachedLimit() const { return checked_bytes_ >= kMaxCheckedBytes; }

  absl::StatusOr<std::string_view> ReadText() override {
    if (HasReachedLimit() || (next_piece_index_ == pieces_.size() && !AppendPiece())) return "";
    const std::string_view piece = pieces_[next_piece_index_++];
    if (next_piece_index_ == 1) return piece.substr(candidate_index_);
    checked_bytes_ += piece.size();
    return piece;
  }

 private:
  bool AppendPiece() {
    const std::string_view piece = source_.ReadText().value_or("");
    if (!piece.empty()) pieces_.emplace_back(piece);
    return !piece.empty();
  }

  TextSource& source_;
  std::deque<std::string> pieces_;
  uint64_t front_offset_ = 0;
  size_t candidate_index_ = 0;  // In the first piece.
  size_t next_piece_index_ = 0;
  uint64_t checked_bytes_ = 0;
};

bool StartsWithRecords(TextSource& source) {
  RecordParser parser("", source, {.is_file_start = false});
  for (int index = 0; index < kCheckedRecordCount; ++index) {
    const absl::StatusOr<bool> has_record = parser.FindRecord();
    if (!has_record.value_or(false)) return has_record.ok();
    if (!parser.ReadRecord(/*text=*/nullptr).ok()) return false;
  }
  return true;
}

}  // namespace

std::optional<uint64_t> GuessRecordOffset(TextSource& source,
                                          const std::function<bool(uint64_t)>& is_in_range) {
  CandidateSource candidates(source);
  while (const std::optional<uint64_t> offset = candidates.FindCandidate(is_in_range)) {
    if (StartsWithRecords(candidates) || candidates.HasReachedLimit()) return offset;
  }
  return std::nullopt;
}

}  // namespace flockfork
