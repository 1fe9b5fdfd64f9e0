#include "worker/interleaved_reads.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "genomics/reads/mate_name_check.h"
#include "genomics/reads/record_parser.h"

namespace flockfork {
namespace {

uint64_t GetPositionBit(size_t index) { return uint64_t{1} << std::min<size_t>(index, 63); }

std::string QuoteName(std::string_view name) {
  return absl::StrCat("\"", absl::CHexEscape(std::string(name)), "\"");
}

}  // namespace

absl::StatusOr<std::vector<InterleavedReads::Read>> InterleavedReads::ParseReads(
    std::string_view text) {
  StringSource source(text);
  RecordParser parser("the output of --input-filter", source);
  std::vector<Read> reads;
  while (true) {
    FF_ASSIGN_OR_RETURN(const bool has_record, parser.FindRecord());
    if (!has_record) return reads;
    Read& read = reads.emplace_back();
    const std::string_view header = parser.GetHeader();
    read.name_bytes = std::min(header.find_first_of(" \t"), header.size());
    read.template_name_bytes = parser.GetTemplateName().size();
    FF_RETURN_IF_ERROR(parser.ReadRecord(&read.text));
  }
}

absl::StatusOr<InterleavedReads> InterleavedReads::Create(std::span<const std::string> texts,
                                                          bool withholds_single_reads) {
  std::vector<Read> reads;
  for (size_t input_index = 0; input_index < texts.size(); ++input_index) {
    FF_ASSIGN_OR_RETURN(std::vector<Read> input_reads, ParseReads(texts[input_index]));
    if (input_index == 0) reads.resize(input_reads.size() * texts.size());
    if (input_reads.size() * texts.size() != reads.size() ||
        (!reads.empty() && texts[input_index][0] != texts[0][0])) {
      return absl::FailedPreconditionError(
          "--input-filter needs inputs that can be interleaved: all FASTQ or all FASTA, and with "
          "equal numbers of records");
    }
    for (size_t index = 0; index < input_reads.size(); ++index) {
      reads[index * texts.size() + input_index] = std::move(input_reads[index]);
    }
  }
  InterleavedReads result;
  result.input_count_ = texts.size();
  for (size_t start = 0, group_index = 0; start < reads.size(); ++group_index) {
    const bool is_pair = start + 1 < reads.size() &&
                         reads[start].GetTemplateName() == reads[start + 1].GetTemplateName();
    const size_t read_count = texts.size() == 1 && is_pair ? 2 : texts.size();
    if (withholds_single_reads && read_count == 1) {
      result.withheld_text_ += reads[start++].text;
      continue;
    }
    for (size_t index = 0; index < read_count; ++index) {
      const Read& read = reads[start + index];
      Origin& origin =
          result.origins_by_name_.try_emplace(std::string(read.GetName()), Origin{group_index})
              .first->second;
      origin.position_mask |= GetPositionBit(index);
      origin.is_always_grouped &= read_count > 1;
      origin.has_several_groups |= origin.group_index != group_index;
      result.has_unequal_mate_names_ |= read.GetName() != reads[start].GetName();
      result.text_ += read.text;
    }
    start += read_count;
  }
  return result;
}

const InterleavedReads::Origin* InterleavedReads::FindOrigin(std::string_view name) const {
  const auto entry = origins_by_name_.find(absl::string_view(name.data(), name.size()));
  return entry == origins_by_name_.end() ? nullptr : &entry->second;
}

const InterleavedReads::Origin* InterleavedReads::FindRenamedOrigin(std::string_view name) const {
  const Origin* const origin = FindOrigin(name);
  return origin != nullptr ? origin : FindOrigin(name.substr(0, name.rfind(':')));
}

bool InterleavedReads::IsOriginalGroup(std::span<const Read> reads) const {
  const Origin* const first_origin = FindRenamedOrigin(reads[0].GetName());
  for (size_t index = 0; index < reads.size(); ++index) {
    const Origin* const origin = FindRenamedOrigin(reads[index].GetName());
    if (origin != nullptr && (origin->position_mask & GetPositionBit(index)) == 0) return false;
    const std::string_view name = reads[index].GetTemplateName();
    if (name == reads[0].GetTemplateName()) continue;
    if (!has_unequal_mate_names_) return false;
    const bool are_mates = origin != nullptr && first_origin != nullptr
                               ? origin->group_index == first_origin->group_index
                               : MateNameCheck().AddPair(reads[0].GetTemplateName(), name);
    if (!are_mates) return false;
  }
  return true;
}

// Returns how many of `reads` the group of the first must have.
size_t InterleavedReads::CountGroupReads(std::span<const Read> reads) const {
  if (input_count_ > 1) return input_count_;
  const Origin* const origin = FindRenamedOrigin(reads[0].GetName());
  return origin != nullptr && origin->is_always_grouped ? 2 : 1;
}

absl::StatusOr<std::vector<std::string>> InterleavedReads::SplitText(std::string_view filtered_text,
                                                                     bool restores_order) const {
  const absl::StatusOr<std::vector<Read>> reads = ParseReads(filtered_text);
  if (!reads.ok()) return absl::FailedPreconditionError(reads.status().message());
  std::vector<std::pair<size_t, std::span<const Read>>> groups;  // With their original indexes.
  for (std::span<const Read> remainder = *reads; !remainder.empty();) {
    const size_t read_count = CountGroupReads(remainder);
    if (remainder.size() < read_count ||
        (read_count > 1 && !IsOriginalGroup(remainder.first(read_count)))) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "--input-filter has broken a pair: it wrote the read %s before %s; it must keep or drop "
          "mates together and in their order (--interleaved_in for fastp)",
          QuoteName(remainder[0].GetName()),
          remainder.size() > 1 ? QuoteName(remainder[1].GetName()) : "the end of its output"));
    }
    const Origin* const origin =
        restores_order ? FindRenamedOrigin(remainder[0].GetName()) : nullptr;
    // A read with a new or repeated name stays after its predecessor.
    const bool has_index = origin != nullptr && !origin->has_several_groups;
    const size_t previous_index = groups.empty() ? 0 : groups.back().first;
    groups.emplace_back(has_index ? origin->group_index : previous_index,
                        remainder.first(read_count));
    remainder = remainder.subspan(read_count);
  }
  std::ranges::stable_sort(groups, {}, [](const auto& group) { return group.first; });
  std::vector<std::string> texts(input_count_);
  for (const auto& group : groups) {
    for (size_t index = 0; const Read& read : group.second)
      texts[index++ % input_count_] += read.text;
  }
  texts[0] += withheld_text_;
  return texts;
}

}  // namespace flockfork
