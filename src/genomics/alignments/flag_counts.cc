#include "genomics/alignments/flag_counts.h"

#include <absl/strings/str_format.h>

namespace flockfork {
namespace {

constexpr uint32_t kPairedFlag = 0x1;
constexpr uint32_t kProperPairFlag = 0x2;
constexpr uint32_t kUnmappedFlag = 0x4;
constexpr uint32_t kMateUnmappedFlag = 0x8;
constexpr uint32_t kFirstMateFlag = 0x40;
constexpr uint32_t kSecondMateFlag = 0x80;
constexpr uint32_t kSecondaryFlag = 0x100;
constexpr uint32_t kQualityFailureFlag = 0x200;
constexpr uint32_t kDuplicateFlag = 0x400;
constexpr uint32_t kSupplementaryFlag = 0x800;
constexpr uint32_t kMinConfidentMappingQuality = 5;

// samtools divides in single precision.
std::string FormatPercentage(uint64_t count, uint64_t total_count) {
  if (total_count == 0) return "N/A";
  const float fraction = static_cast<float>(count) / static_cast<float>(total_count);
  return absl::StrFormat("%.2f%%", static_cast<double>(fraction) * 100);
}

}  // namespace

void FlagCounts::AddRecord(uint32_t flags, uint32_t mapping_quality, bool has_distant_mate) {
  const auto has_flag = [flags](uint32_t flag) { return (flags & flag) != 0; };
  const auto count_if = [&](Row row, bool condition) {
    counts_[(has_flag(kQualityFailureFlag) ? kRowCount : 0) + row] += condition ? 1 : 0;
    return condition;
  };
  count_if(kTotal, true);
  count_if(kSecondary, has_flag(kSecondaryFlag));
  count_if(kSupplementary, has_flag(kSupplementaryFlag) && !has_flag(kSecondaryFlag));
  count_if(kDuplicate, has_flag(kDuplicateFlag));
  const bool is_mapped = count_if(kMapped, !has_flag(kUnmappedFlag));
  if (!count_if(kPrimary, !has_flag(kSecondaryFlag | kSupplementaryFlag))) return;
  count_if(kPrimaryDuplicate, has_flag(kDuplicateFlag));
  count_if(kPrimaryMapped, is_mapped);
  if (!count_if(kPaired, has_flag(kPairedFlag))) return;
  count_if(kFirstMate, has_flag(kFirstMateFlag));
  count_if(kSecondMate, has_flag(kSecondMateFlag));
  count_if(kProperlyPaired, is_mapped && has_flag(kProperPairFlag));
  count_if(kSingleton, is_mapped && has_flag(kMateUnmappedFlag));
  if (count_if(kBothMapped, is_mapped && !has_flag(kMateUnmappedFlag)) &&
      count_if(kDistantMate, has_distant_mate)) {
    count_if(kConfidentDistantMate, mapping_quality >= kMinConfidentMappingQuality);
  }
}

void FlagCounts::AddCounts(const google::protobuf::RepeatedField<uint64_t>& counts) {
  for (size_t index = 0; const uint64_t count : counts) counts_.at(index++) += count;
}

std::string FlagCounts::FormatReport() const {
  struct Line {
    const char* label;
    Row percentage_base = kRowCount;  // The default is for a line without percentages.
  };
  constexpr Line kLines[kRowCount] = {{"in total (QC-passed reads + QC-failed reads)"},
                                      {"primary"},
                                      {"secondary"},
                                      {"supplementary"},
                                      {"duplicates"},
                                      {"primary duplicates"},
                                      {"mapped", kTotal},
                                      {"primary mapped", kPrimary},
                                      {"paired in sequencing"},
                                      {"read1"},
                                      {"read2"},
                                      {"properly paired", kPaired},
                                      {"with itself and mate mapped"},
                                      {"singletons", kPaired},
                                      {"with mate mapped to a different chr"},
                                      {"with mate mapped to a different chr (mapQ>=5)"}};
  const auto passed_counts = GetCounts().first(kRowCount);
  const auto failed_counts = GetCounts().last(kRowCount);
  std::string report;
  for (size_t row = 0; row < kRowCount; ++row) {
    const auto& [label, base] = kLines[row];
    absl::StrAppendFormat(&report, "%d + %d %s", passed_counts[row], failed_counts[row], label);
    if (base != kRowCount) {
      absl::StrAppendFormat(&report, " (%s : %s)",
                            FormatPercentage(passed_counts[row], passed_counts[base]),
                            FormatPercentage(failed_counts[row], failed_counts[base]));
    }
    report += '\n';
  }
  return report;
}

}  // namespace flockfork
