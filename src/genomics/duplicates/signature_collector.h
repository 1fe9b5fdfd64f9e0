#pragma once

#include <optional>

#include "genomics/alignments/run_codec.h"
#include "genomics/duplicates/signature.h"

namespace flockfork {

// A primary, mapped record.
struct PrimaryAlignment {
  ReadEnd end;
  int32_t mate_reference_id = -1;  // -1 without a mapped mate.
  bool is_first_read = false;
  int16_t score = 0;
  uint16_t read_group_index = 0;
  uint32_t library_index = 0;
};

// Picard's SUM_OF_BASE_QUALITIES. `qualities` is as in BAM.
int16_t ComputeDuplicateScore(std::span<const uint8_t> qualities, bool has_failed_quality_check);

// Finds the duplicates among the templates of one run, and writes the signatures of its sets.
class SignatureCollector {
 public:
  // Returns the ordinal that the next template gets. It continues across runs.
  uint32_t GetNextOrdinal() const { return first_ordinal_ + key_offsets_.size() - 1; }

  // `record_keys` has the key of each record of the template.
  void AddTemplate(std::string_view name, std::span<const PrimaryAlignment> alignments,
                   std::span<const SortKey> record_keys);

  // Appends a run as RunBuilder does, for the templates since the previous call. Returns for each
  // of them whether it is already known to be a duplicate.
  absl::StatusOr<std::vector<bool>> WriteRun(int fd, uint64_t& file_bytes);

  // Its checksum changes with the signatures, and with the order of the templates.
  const proto::RunSummary& GetSummary() const { return summary_; }

 private:
  struct Entry {
    SetKey key;
    SetMember member;
    bool is_end_of_pair = false;
  };

  // Adds `entry` to `signature`, which has its key. Returns the ordinal of a resulting duplicate.
  static std::optional<TemplateId> MergeEntry(const Entry& entry, Signature& signature);

  std::vector<Entry> entries_;
  std::vector<SortKey> record_keys_;
  std::vector<uint32_t> key_offsets_{0};  // The bounds of each template in record_keys_.
  uint32_t first_ordinal_ = 0;
  proto::RunSummary summary_;
};

}  // namespace flockfork
