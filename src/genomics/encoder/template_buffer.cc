#include "genomics/encoder/template_buffer.h"

#include <cstring>

#include "genomics/duplicates/duplicate_metrics.h"
#include "genomics/encoder/sam_fields.h"

namespace flockfork {
namespace {

// Each signature of a template lists all of its records.
constexpr size_t kMaxPrimaryAlignmentCount = 64;

// `prefix` is a tab, a tag and a colon.
std::optional<std::string> FindHeaderValue(std::string_view line, std::string_view prefix) {
  const size_t offset = line.find(prefix);
  if (offset == std::string_view::npos) return std::nullopt;
  line.remove_prefix(offset + prefix.size());
  return std::string(TakeField(line, '\t'));
}

int GetMateFlag(const bam1_core_t& core) {
  return (core.flag & BAM_FPAIRED) != 0 ? core.flag & (BAM_FREAD1 | BAM_FREAD2) : 0;
}

std::span<const uint32_t> GetCigar(const bam1_t& record) {
  return {bam_get_cigar(&record), record.core.n_cigar};
}

template <typename Iterator>
int64_t CountClippedBases(Iterator operation, Iterator end) {
  int64_t base_count = 0;
  for (; operation != end; ++operation) {
    const uint32_t type = bam_cigar_op(*operation);
    if (type != BAM_CSOFT_CLIP && type != BAM_CHARD_CLIP) break;
    base_count += bam_cigar_oplen(*operation);
  }
  return base_count;
}

ReadEnd ComputeReadEnd(const bam1_t& record) {
  const std::span<const uint32_t> cigar = GetCigar(record);
  const bool is_reverse = bam_is_rev(&record);
  const int64_t offset = is_reverse ? bam_cigar2rlen(static_cast<int>(cigar.size()), cigar.data()) +
                                          CountClippedBases(cigar.rbegin(), cigar.rend())
                                    : 1 - CountClippedBases(cigar.begin(), cigar.end());
  return {record.core.tid, static_cast<int32_t>(record.core.pos + offset), is_reverse};
}

}  // namespace

absl::Status ReadGroupTable::ParseHeader(std::string_view text, proto::DuplicateCounts& counts) {
  absl::flat_hash_map<std::string, uint32_t> library_indexes{{kUnknownLibraryName, 0}};
  while (!text.empty()) {
    const std::string_view line = TakeField(text, '\n');
    if (!line.starts_with("@RG\t")) continue;
    if (indexes_by_id_.size() == Cluster::kMaxReadGroupCount) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "--mark-duplicates supports at most %d read groups", Cluster::kMaxReadGroupCount));
    }
    const std::string library = FindHeaderValue(line, "\tLB:").value_or(kUnknownLibraryName);
    const Indexes indexes{
        static_cast<uint16_t>(indexes_by_id_.size()),
        library_indexes.try_emplace(library, library_indexes.size()).first->second};
    indexes_by_id_.try_emplace(FindHeaderValue(line, "\tID:").value_or(""), indexes);
    (*counts.mutable_library_names())[indexes.library_index] = library;
  }
  return absl::OkStatus();
}

// The indexes for a missing and for an undeclared read group are Picard's.
ReadGroupTable::Indexes ReadGroupTable::FindIndexes(const bam1_t& record) const {
  const uint8_t* const tag = indexes_by_id_.empty() ? nullptr : bam_aux_get(&record, "RG");
  const char* const id = tag != nullptr ? bam_aux2Z(tag) : nullptr;
  if (id == nullptr) return {};
  const auto entry = indexes_by_id_.find(id);
  return entry != indexes_by_id_.end() ? entry->second
                                       : Indexes{static_cast<uint16_t>(indexes_by_id_.size())};
}

bool TemplateBuffer::IsCompletedBy(const bam1_t& record) const {
  return entry_count_ > 0 &&
         std::strcmp(bam_get_qname(entries_[0].record), bam_get_qname(&record)) != 0;
}

void TemplateBuffer::AddRecord(const bam1_t& record, ReadGroupTable::Indexes indexes) {
  if (entry_count_ == entries_.size()) entries_.emplace_back();
  Entry& entry = entries_[entry_count_++];
  FF_CHECK(bam_copy1(entry.record.get(), &record) != nullptr);
  entry.record->core.flag &= ~BAM_FDUP;
  entry.indexes = indexes;
}

absl::StatusOr<std::span<const TemplateBuffer::Entry>> TemplateBuffer::FinishTemplate(
    SignatureCollector& collector) {
  const std::span<const Entry> entries(entries_.data(), std::exchange(entry_count_, 0));
  if (entries.empty()) return entries;
  alignments_.clear();
  record_keys_.clear();
  int described_mates = 0;  // BAM_FREAD1 and BAM_FREAD2.
  for (const auto& [record, indexes] : entries) {
    const bam1_core_t& core = record->core;
    record_keys_.push_back(ComputeSortKey(core));
    if ((core.flag & (BAM_FUNMAP | BAM_FSECONDARY | BAM_FSUPPLEMENTARY)) != 0) continue;
    const std::span<const uint8_t> qualities(bam_get_qual(record), core.l_qseq);
    alignments_.push_back(
        {.end = ComputeReadEnd(*record),
         .mate_reference_id = HasMappedMate(core) ? core.mtid : -1,
         .is_first_read = (core.flag & BAM_FREAD1) != 0,
         .score = ComputeDuplicateScore(qualities, (core.flag & BAM_FQCFAIL) != 0),
         .read_group_index = indexes.read_group_index,
         .library_index = indexes.library_index});
    if ((GetMateFlag(core) & ~described_mates) == 0) continue;
    described_mates |= GetMateFlag(core);
    FF_RETURN_IF_ERROR(SetMateTags(*record, entries));
  }
  if (alignments_.size() > kMaxPrimaryAlignmentCount) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "--mark-duplicates needs distinct read names, but %d consecutive reads have the name %s",
        alignments_.size(), bam_get_qname(entries[0].record)));
  }
  collector.AddTemplate(bam_get_qname(entries[0].record), alignments_, record_keys_);
  return entries;
}

absl::Status TemplateBuffer::SetMateTags(const bam1_t& mate, std::span<const Entry> entries) {
  cigar_text_.clear();
  for (const uint32_t operation : GetCigar(mate)) {
    absl::StrAppend(&cigar_text_, bam_cigar_oplen(operation));
    cigar_text_ += bam_cigar_opchr(operation);
  }
  for (const Entry& entry : entries) {
    bam1_t* const record = entry.record.get();
    if ((GetMateFlag(record->core) ^ GetMateFlag(mate.core)) != (BAM_FREAD1 | BAM_FREAD2)) continue;
    if (bam_aux_update_str(record, "MC", /*len=*/-1, cigar_text_.c_str()) != 0 ||
        bam_aux_update_int(record, "MQ", mate.core.qual) != 0) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "cannot set MC and MQ, because the read %s has one of these tags with another type",
          bam_get_qname(record)));
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
