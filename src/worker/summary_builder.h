#pragma once

#include "job_output/stored_bytes.h"
#include "proto/map_task.pb.h"

namespace flockfork {

// Turns the standard output of an alignment task's program, or that of its encoder, into the inline
// fields of a summary.
class SummaryBuilder {
 public:
  explicit SummaryBuilder(const proto::TaskInput& input);

  void AppendBytes(std::string_view bytes);
  size_t GetStoredBytes() const { return prefix_.size() + output_.GetStoredBytes(); }
  proto::TaskSummary FinishSummary(const proto::EncodingSummary& encoding);

 private:
  void SeparateHeader(bool is_complete);

  const proto::TaskInput& input_;
  StoredBytesEncoder output_;
  proto::TaskSummary summary_;
  bool is_in_header_;
  std::string prefix_;  // All bytes, while is_in_header_.
  size_t checked_prefix_bytes_ = 0;
};

}  // namespace flockfork
