#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "genomics/reads/record_parser.h"

namespace flockfork {

// Finds the records before which a cut separates no mates. It can start at any record.
class MateTracker {
 public:
  // Call it for consecutive records. Returns whether the input can be cut before this one.
  // `repeats_name` says that it has the template name of the previous record.
  //
  // Interleaved mates are recognized by equal names (minimap2, bwa) or by position (bowtie2).
  // An odd index is a boundary only where the names show that a pair has just ended.
  bool AddRecord(uint64_t record_index, bool repeats_name) {
    const bool is_mate = has_previous_record_ && repeats_name;
    const bool is_boundary =
        has_previous_record_ && !is_mate && (was_mate_ || record_index % 2 == 0);
    was_mate_ = is_mate;
    has_previous_record_ = true;
    return is_boundary;
  }

 private:
  bool has_previous_record_ = false;
  bool was_mate_ = false;  // The previous record had the name of the one before it.
};

// Decides where one task ends. The output of some programs depends on the cuts, so a change to
// these rules belongs in the changelog. journal/map-task-input.md derives the sizes.
class CutSelector {
 public:
  static constexpr uint64_t kBaseCountIncrement = 10'000;
  static constexpr uint64_t kMaxTargetBaseCount = 12'000'000;

  CutSelector(uint64_t task_index, uint64_t batch_base_count)
      : target_weight_(std::min((task_index + 1) * kBaseCountIncrement, kMaxTargetBaseCount)),
        batch_base_count_(batch_base_count) {}

  // Call it for the record of each input, and then FinishRecords.
  // With `needs_successor`, no task ends with this record if it has no bases.
  void AddRead(const RecordSize& size, bool needs_successor) {
    has_empty_record_ |= needs_successor && size.base_count == 0;
    // Counting headers bounds a task of reads without bases.
    weight_ += std::max(size.base_count, size.header_bytes);
    base_count_ += size.base_count;
    ++read_count_;
  }

  // bseq_read in bwa.c ends a batch once it has enough bases and an even number of reads.
  void FinishRecords() {
    ends_with_empty_record_ = std::exchange(has_empty_record_, false);
    is_at_batch_end_ = base_count_ - batch_start_ >= batch_base_count_ && read_count_ % 2 == 0;
    if (is_at_batch_end_) batch_start_ = base_count_;
  }

  bool HasReachedTarget() const {
    return weight_ >= target_weight_ && (batch_base_count_ == 0 || is_at_batch_end_);
  }

  // Call it for the next record of the first input whenever HasReachedTarget is true. A program
  // with batches relates no records across their ends, whatever their names.
  bool ShouldCutBefore(uint64_t record_index, bool repeats_name) {
    if (batch_base_count_ > 0) return true;
    return mate_tracker_.AddRecord(record_index, repeats_name) && !ends_with_empty_record_;
  }

  uint64_t GetBaseCount() const { return base_count_; }

 private:
  uint64_t target_weight_;
  uint64_t batch_base_count_;
  uint64_t weight_ = 0;
  uint64_t base_count_ = 0;
  uint64_t read_count_ = 0;
  uint64_t batch_start_ = 0;  // base_count_ at the start of the current batch.
  bool is_at_batch_end_ = false;
  bool has_empty_record_ = false;  // Since the last FinishRecords.
  bool ends_with_empty_record_ = false;
  MateTracker mate_tracker_;
};

}  // namespace flockfork
