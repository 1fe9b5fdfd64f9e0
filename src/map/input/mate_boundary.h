#pragma once

#include <string>

#include "map/input/record_reader.h"

namespace flockfork {

// Finds the records of a file before which a cut separates no mates.
class MateBoundaryTracker {
 public:
  // Interleaved mates are recognized by equal names (minimap2, bwa) or by position (bowtie2).
  // An odd index is a boundary only where the names show that a pair has just ended.
  bool IsBoundary(const RecordReader& reader) const {
    const uint64_t record_index = reader.GetRecordIndex();
    return record_index > 0 && !IsMate(reader) && (was_mate_ || record_index % 2 == 0);
  }

  // Call it once for each record, before `reader` consumes the record.
  void AddRecord(const RecordReader& reader) {
    was_mate_ = IsMate(reader);
    previous_name_ = reader.GetTemplateName();
  }

 private:
  bool IsMate(const RecordReader& reader) const {
    return reader.GetRecordIndex() > 0 && reader.GetTemplateName() == previous_name_;
  }

  std::string previous_name_;
  bool was_mate_ = false;  // The previous record had the name of the one before it.
};

}  // namespace flockfork
