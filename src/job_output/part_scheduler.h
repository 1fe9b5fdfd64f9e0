#pragma once

#include <deque>

#include "base/status.h"
#include "job_output/loss_tracker.h"
#include "job_output/part_planner.h"

namespace flockfork {

// Decides when and where the parts of one staging file are written.
class PartScheduler {
 public:
  struct Write {
    proto::WriteRequest request;
    bool is_local = false;
  };

  // `outputs` has the bytes of the pieces.
  PartScheduler(const std::deque<Producer>& outputs, const PartLimits& limits,
                size_t max_task_count)
      : outputs_(outputs), max_task_count_(max_task_count), planner_(limits) {}

  // Appends `literal` and then output `index`.
  void AppendOutput(size_t index, const std::string& literal);

  std::optional<Write> StartWrite();
  // Repeats a failed write, in this process if `prefers_local`. Fails if that cannot help.
  absl::Status FinishWrite(uint32_t part_index, const proto::TaskSummary& summary,
                           bool prefers_local);

  // These two return the index of the first such output, or SIZE_MAX.
  size_t FindOutputOfUnwrittenPart() const;
  size_t FindOutputOfTail() const;
  // Returns what follows the last part, if all parts are written and its pieces are available.
  std::optional<proto::WriteRequest> DescribeTail() const;
  const std::vector<proto::PartReceipt>& GetReceipts() const { return receipts_; }

 private:
  struct UnwrittenPart {
    Part part;
    int failure_count = 0;
    bool is_local = false;
  };

  bool AreAvailable(const std::vector<Piece>& pieces) const;
  const proto::StoredBytes& GetBytes(const Piece& piece) const;
  proto::WriteRequest DescribePart(const Part& part) const;

  const std::deque<Producer>& outputs_;
  const size_t max_task_count_;
  PartPlanner planner_;
  std::map<uint32_t, UnwrittenPart> parts_;
  std::set<uint32_t> waiting_indexes_;
  std::vector<proto::PartReceipt> receipts_;
  size_t local_write_count_ = 0;
  size_t task_count_ = 0;
  size_t failed_task_count_ = 0;
  bool has_successful_task_ = false;
};

}  // namespace flockfork
