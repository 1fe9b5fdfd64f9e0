#include "genomics/alignments/tagged_reads.h"

#include <algorithm>
#include <unordered_set>

namespace flockfork {

// An entry has a type if sequencers or barcode tools use the same name with another.
bool DescribesAlignment(std::string_view tag) {
  static const auto* const names = new std::unordered_set<std::string_view>{
      // The SAM specification, samtools and Picard.
      "AM", "AS", "BQ", "CC", "CG", "CM", "CP", "H0", "H1", "H2", "HI", "IH", "MC", "MD", "MQ",
      "NH", "NM", "OA", "OC", "OP", "PG", "PQ", "SA", "SM:i", "TS:A", "UQ", "ZQ", "ct:Z", "ms:i",
      "DI:i", "DS:i", "DT:Z", "do:Z", "dt:Z",
      // bwa, bowtie2, hisat2 and STAR.
      "X0:i", "X1:i", "XA", "XC:i", "XG:i", "XM:i", "XN:i", "XO:i", "XS", "XT:A", "pa:f", "YF:Z",
      "YS:i", "YT:Z", "ZS:i", "Zs:Z", "jI:B", "jM:B", "nM:i", "uT:A",
      // minimap2 and pbmm2.
      "cg:Z", "cm:i", "cs:Z", "de:f", "dv:f", "nn:i", "rl:i", "s1:i", "s2:i", "tp:A", "ts:A",
      "zd:i", "mc:f", "mg:f", "rm:i"};
  return names->contains(tag.substr(0, 2)) || names->contains(tag.substr(0, 4));
}

absl::Status CheckHasNoPlaceholder(std::string_view tagged_reads, const char* obstacle) {
  const size_t offset = tagged_reads.find(std::string("\t").append(kLoneReadTag) + "\n");
  if (offset == std::string_view::npos) return absl::OkStatus();
  const std::string_view header = tagged_reads.substr(tagged_reads.rfind('\n', offset) + 2);
  return absl::FailedPreconditionError(absl::StrFormat(
      "read %s has no mate, but {1} and {2} hold only pairs with %s; to keep such reads, give "
      "--input once to a program that pairs reads by name, such as `bwa mem -p` or `minimap2 -x "
      "sr`",
      std::string(header.substr(0, header.find('\t'))), obstacle));
}

std::string TakeTaggedReads(std::span<std::string> texts) {
  const auto has_tags = [](const std::string& text) {
    return text.find(kTagMarker) != std::string::npos;
  };
  std::string tagged_reads;
  if (std::ranges::none_of(texts, has_tags)) return tagged_reads;
  for (std::string& text : texts) {
    size_t offset = tagged_reads.size();
    tagged_reads += text;
    text.clear();
    while (offset < tagged_reads.size()) {
      const size_t marker_offset = tagged_reads.find(kTagMarker, offset);
      text.append(tagged_reads, offset, marker_offset - offset);
      offset = tagged_reads.find('\n', marker_offset);
    }
  }
  return tagged_reads;
}

}  // namespace flockfork
