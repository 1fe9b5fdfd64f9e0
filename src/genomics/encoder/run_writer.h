#pragma once

#include "genomics/encoder/template_buffer.h"
#include "proto/map_task.pb.h"

namespace flockfork {

// Changes the @HD line as `samtools sort` does.
absl::Status DeclareCoordinateOrder(sam_hdr_t* header);

// Sorts one task's records in bounded memory, and appends the runs to the file at kRunFileFd.
class RunWriter {
 public:
  explicit RunWriter(bool marks_duplicates) : marks_duplicates_(marks_duplicates) {}

  // Call it before the first record, with the part of the SAM header that has the @RG lines.
  absl::Status SetHeader(std::string_view text);
  absl::Status AddRecord(const bam1_t& record);
  // Writes the last run, and describes all runs in `summary`.
  absl::Status FinishRuns(proto::EncodingSummary& summary);

 private:
  struct RecordReference {
    SortKey key = 0;
    uint32_t offset = 0;  // In records_.
    uint32_t size = 0;
  };

  // A template is never split between runs.
  absl::Status StoreTemplate();
  void StoreRecord(const bam1_t& record, RecordHeader header);
  absl::Status WriteRun();

  const bool marks_duplicates_;
  ReadGroupTable read_groups_;
  TemplateBuffer template_;
  SignatureCollector signatures_;
  proto::DuplicateCounts duplicate_counts_;
  std::string records_;
  std::vector<RecordReference> references_;
  proto::RunSummary summary_;
  uint64_t file_bytes_ = 0;
};

}  // namespace flockfork
