#pragma once

#include <absl/container/flat_hash_map.h>

#include "genomics/duplicates/signature_collector.h"
#include "genomics/encoder/run_record.h"

namespace flockfork {

// Numbers the read groups and the libraries in the order of a SAM header, which all tasks share.
class ReadGroupTable {
 public:
  struct Indexes {
    uint16_t read_group_index = 0;
    uint32_t library_index = 0;
  };

  // Adds the names of the libraries to `counts`.
  absl::Status ParseHeader(std::string_view text, proto::DuplicateCounts& counts);
  Indexes FindIndexes(const bam1_t& record) const;

 private:
  absl::flat_hash_map<std::string, Indexes> indexes_by_id_;
};

// The records of one template.
class TemplateBuffer {
 public:
  struct RecordDeleter {
    void operator()(bam1_t* record) const { bam_destroy1(record); }
  };
  struct Entry {
    std::unique_ptr<bam1_t, RecordDeleter> record{bam_init1()};
    ReadGroupTable::Indexes indexes;
  };

  // Returns whether `record` starts another template than the buffered one.
  bool IsCompletedBy(const bam1_t& record) const;
  void AddRecord(const bam1_t& record, ReadGroupTable::Indexes indexes);
  // Sets MC and MQ on each record whose mate has a primary alignment, and adds the template to
  // `collector`. Empties the buffer, and returns its entries, which are valid until AddRecord.
  absl::StatusOr<std::span<const Entry>> FinishTemplate(SignatureCollector& collector);

 private:
  absl::Status SetMateTags(const bam1_t& mate, std::span<const Entry> entries);

  std::vector<Entry> entries_;  // Those from entry_count_ on only keep their allocations.
  size_t entry_count_ = 0;
  std::vector<PrimaryAlignment> alignments_;
  std::vector<SortKey> record_keys_;
  std::string cigar_text_;
};

}  // namespace flockfork
