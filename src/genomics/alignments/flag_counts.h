#pragma once

#include <google/protobuf/repeated_field.h>

#include <array>
#include <cstdint>
#include <span>
#include <string>

namespace flockfork {

// The counts of `samtools flagstat`.
class FlagCounts {
 public:
  // `has_distant_mate` says that the record and its mate name different reference sequences.
  void AddRecord(uint32_t flags, uint32_t mapping_quality, bool has_distant_mate);

  std::span<const uint64_t> GetCounts() const { return counts_; }
  // Takes the result of GetCounts, or nothing.
  void AddCounts(const google::protobuf::RepeatedField<uint64_t>& counts);

  std::string FormatReport() const;

 private:
  // In the order of the report.
  enum Row : uint8_t {
    kTotal,
    kPrimary,
    kSecondary,
    kSupplementary,
    kDuplicate,
    kPrimaryDuplicate,
    kMapped,
    kPrimaryMapped,
    kPaired,
    kFirstMate,
    kSecondMate,
    kProperlyPaired,
    kBothMapped,
    kSingleton,
    kDistantMate,
    kConfidentDistantMate,
    kRowCount
  };

  // The rows of the records that have passed quality control, and then those of the others.
  std::array<uint64_t, size_t{2} * kRowCount> counts_{};
};

}  // namespace flockfork
