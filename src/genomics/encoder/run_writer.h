#pragma once

#include "genomics/encoder/run_record.h"
#include "proto/map_task.pb.h"

namespace flockfork {

// Changes the @HD line as `samtools sort` does.
absl::Status DeclareCoordinateOrder(sam_hdr_t* header);

// Sorts one task's records in bounded memory, and appends the runs to the file at kRunFileFd.
class RunWriter {
 public:
  absl::Status AddRecord(const bam1_t& record);
  // Writes the last run.
  absl::StatusOr<proto::RunSummary> FinishRuns();

 private:
  struct RecordReference {
    SortKey key = 0;
    uint32_t offset = 0;  // In records_.
    uint32_t size = 0;
  };

  absl::Status WriteRun();
  void SampleKeys();

  std::string records_;
  std::vector<RecordReference> references_;
  proto::RunSummary summary_;
  uint64_t file_bytes_ = 0;
};

}  // namespace flockfork
