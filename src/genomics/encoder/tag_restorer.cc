#include "genomics/encoder/tag_restorer.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <htslib/sam.h>

#include <charconv>
#include <set>
#include <unordered_set>

#include "base/glob.h"
#include "genomics/alignments/tagged_reads.h"

namespace flockfork {
namespace {

// Returns the tag that starts with `prefix`, or nothing. Tabs separate `tags`.
std::string_view FindTag(std::string_view tags, std::string_view prefix) {
  while (!tags.empty()) {
    if (const std::string_view tag = TakeField(tags, '\t'); tag.starts_with(prefix)) return tag;
  }
  return {};
}

// Each of `tags` follows a tab.
void RemoveTag(std::string& tags, std::string_view tag) {
  const size_t offset = tags.find(std::string("\t").append(tag));
  if (offset != std::string::npos) tags.erase(offset, tag.size() + 1);
}

// `read_tags` are all tags of the read. An entry has a type if sequencers or barcode tools use the
// same name with another.
bool DescribesAlignment(std::string_view tag, std::string_view read_tags) {
  // These have one type in both uses, so their values or the read's other tags decide.
  // PacBio's deleted bases, or the kind of a duplicate.
  if (tag.starts_with("dt:Z")) return tag == "dt:Z:LB" || tag == "dt:Z:SQ";
  // Iso-Seq's list of tag names, or bwa's list of hits.
  if (tag.starts_with("XA:Z")) return !MatchesGlob("XA:Z:[A-Z]?*(-[A-Z]?)", std::string(tag));
  // Picard's noise flag, or a count of bwa, bowtie2 and hisat2.
  if (tag.starts_with("XN:i")) return !FindTag(read_tags, "XO:i").empty();
  // The bases that Drop-seq has trimmed, or a score of hisat2.
  if (tag.starts_with("ZS:i")) return !FindTag(read_tags, "YT:Z").empty();
  static const auto* const names = new std::unordered_set<std::string_view>{
      // The SAM specification, samtools and Picard.
      "AM", "AS", "BQ", "CC", "CG", "CM", "CP", "H0", "H1", "H2", "HI", "IH", "MC", "MD", "MQ",
      "NH", "NM", "OA", "OC", "OP", "PG", "PQ", "SA", "SM:i", "TS:A", "UQ", "ZQ", "ct:Z", "ms:i",
      "DI:i", "DS:i", "DT:Z", "do:Z",
      // bwa, bowtie2, hisat2 and STAR.
      "X0:i", "X1:i", "XA:i", "XC:i", "XG:i", "XM:i", "XO:i", "XS", "XT:A", "pa:f", "YF:Z", "YS:i",
      "YT:Z", "Zs:Z", "jI:B", "jM:B", "nM:i", "uT:A",
      // minimap2 and pbmm2.
      "cg:Z", "cm:i", "cs:Z", "de:f", "dv:f", "nn:i", "rl:i", "s1:i", "s2:i", "tp:A", "ts:A",
      "zd:i", "mc:f", "mg:f", "rm:i"};
  return names->contains(tag.substr(0, 2)) || names->contains(tag.substr(0, 4));
}

bool DescribesBaseModifications(std::string_view name) {
  return name == "MM" || name == "ML" || name == "MN" || name == "Mm" || name == "Ml";
}

// Removes the suffixes such as /1 from `name`, and returns the digit of the last, or NUL.
char TakeMateNumber(std::string_view& name) {
  const std::string_view whole_name = name;
  while (name.size() >= 2 && name[name.size() - 2] == '/' && absl::ascii_isdigit(name.back())) {
    name.remove_suffix(2);
  }
  return name.size() < whole_name.size() ? whole_name.back() : '\0';
}

std::string ReverseComplement(std::string_view bases) {
  constexpr std::string_view kComplements = "=TGKCYSBAWRDMHVN";  // Of seq_nt16_str.
  std::string result(bases.rbegin(), bases.rend());
  for (char& base : result) base = kComplements[seq_nt16_table[static_cast<uint8_t>(base)]];
  return result;
}

absl::Status MakeMatchError(std::string_view name, const char* problem) {
  return absl::FailedPreconditionError(absl::StrFormat(
      "cannot keep the tags of the BAM input: the program wrote a record named \"%s\", which "
      "matches %s; to drop the tags, convert the input with `samtools fastq`",
      absl::CHexEscape(std::string(name)), problem));
}

}  // namespace

TagRestorer::TagRestorer(std::string_view tagged_reads) {
  while (!tagged_reads.empty()) {
    std::array<std::string_view, 4> lines;
    for (std::string_view& line : lines) line = TakeField(tagged_reads, '\n');
    const std::string_view header = lines[0].substr(1);
    std::string_view name = header.substr(0, header.find_first_of(" \t"));
    Read read{.bases = lines[1], .mate_number = TakeMateNumber(name)};
    if (const size_t offset = header.find(kTagMarker); offset != std::string_view::npos) {
      read.tags = header.substr(std::min(offset + kTagMarker.size() + 1, header.size()));
    }
    reads_by_name_[name].push_back(read);
  }
}

absl::StatusOr<std::string> TagRestorer::MergeTags(const SamFields& record,
                                                   const ReadGroupRule& read_groups,
                                                   EncodingRequest::TagConflict conflict_rule) {
  std::string merged_tags(record.tags);
  std::vector<std::string> conflicts;
  FF_ASSIGN_OR_RETURN(const Read* const read, FindRead(record));
  const bool has_all_bases = record.bases != "*" && record.bases.size() == read->bases.size();
  for (std::string_view tags = read->tags; !tags.empty();) {
    const std::string_view tag = TakeField(tags, '\t');
    const std::string name(tag.substr(0, 2));
    const std::string_view program_tag = FindTag(record.tags, name + ":");
    if (DescribesAlignment(tag, read->tags) || tag == program_tag ||
        (name == "RG" && (!read_groups.keeps_tags || !program_tag.empty())) ||
        (DescribesBaseModifications(name) && !has_all_bases)) {
      continue;
    }
    if (!program_tag.empty()) {
      if (conflict_rule == EncodingRequest::KEEP_PROGRAM_TAG) continue;
      if (conflict_rule == EncodingRequest::FAIL_TASK) conflicts.emplace_back(tag.substr(0, 4));
      RemoveTag(merged_tags, program_tag);
    }
    if (tag.starts_with("RG:Z:") && !read_groups.program_ids.empty() &&
        !read_groups.program_ids.contains(std::string(tag.substr(5)))) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "the program's header has read groups of the BAM input, but not that of the tag %s; give "
          "the program all of its @RG lines, or none",
          std::string(tag)));
    }
    merged_tags.append("\t").append(tag);
  }
  if (conflicts.empty()) return merged_tags;
  return absl::FailedPreconditionError(absl::StrFormat(
      "cannot keep %s of the BAM input: the program wrote another tag of that name for the read "
      "\"%s\", and a record can have only one; choose with --tag-conflict input or --tag-conflict "
      "program",
      absl::StrJoin(conflicts, " and "), absl::CHexEscape(std::string(record.name))));
}

absl::Status TagRestorer::CheckHasNoTags(absl::string_view cause) const {
  std::set<std::string> tag_names;
  for (const auto& [read_name, reads] : reads_by_name_) {
    for (const Read& read : reads) {
      for (std::string_view tags = read.tags; !tags.empty();) {
        const std::string_view tag = TakeField(tags, '\t');
        if (!DescribesAlignment(tag, read.tags)) tag_names.emplace(tag.substr(0, 2));
      }
    }
  }
  if (tag_names.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "cannot keep the tags of the BAM input: %s, or convert the input with `samtools fastq -T %s` "
      "to pass the tags to the program, or without -T to drop them",
      cause, absl::StrJoin(tag_names, ",")));
}

// Mates share a name, a program that treats them as single reads sets no flag for them, and lanes
// can repeat a name.
absl::StatusOr<const TagRestorer::Read*> TagRestorer::FindRead(const SamFields& record) {
  std::string_view name = record.name;
  char mate_number = TakeMateNumber(name);
  const auto entry = reads_by_name_.find(name);
  if (entry == reads_by_name_.end()) return MakeMatchError(record.name, "no read");
  if (entry->second.size() == 1) return previous_read_ = entry->second.data();

  uint32_t flags = 0;
  std::from_chars(record.flags.begin(), record.flags.end(), flags);
  if ((flags & BAM_FPAIRED) != 0) mate_number = (flags & BAM_FREAD2) != 0 ? '2' : '1';
  const bool is_primary = (flags & (BAM_FSECONDARY | BAM_FSUPPLEMENTARY)) == 0;
  std::string bases(record.bases == "*" ? "" : record.bases);
  if ((flags & BAM_FREVERSE) != 0) bases = ReverseComplement(bases);

  std::vector<Read*> candidates;
  for (Read& read : entry->second) candidates.push_back(&read);
  const auto prefer_reads = [&candidates](const auto& predicate) {
    const bool has_match = std::ranges::any_of(candidates, predicate);
    if (has_match) std::erase_if(candidates, std::not_fn(predicate));
    return has_match;
  };
  const bool has_matching_bases =
      prefer_reads([&](const Read* read) { return read->bases == bases; }) ||
      prefer_reads([&](const Read* read) { return read->bases.find(bases) != std::string::npos; });
  prefer_reads([&](const Read* read) { return read->mate_number == mate_number; });
  const auto has_other_tags = [&](const Read* read) { return read->tags != candidates[0]->tags; };
  if (!has_matching_bases && std::ranges::any_of(candidates, has_other_tags)) {
    return MakeMatchError(record.name, "several reads with different tags");
  }
  prefer_reads([&](const Read* read) {
    return is_primary ? !read->has_primary_record : read == previous_read_;
  });
  candidates[0]->has_primary_record |= is_primary;
  return previous_read_ = candidates[0];
}

}  // namespace flockfork
