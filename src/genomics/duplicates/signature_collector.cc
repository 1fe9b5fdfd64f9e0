#include "genomics/duplicates/signature_collector.h"

namespace flockfork {
namespace {

// Signatures hardly compress, and a negative level omits the entropy coding. The overhead is about
// the memory of an entry in DuplicateFinder.
constexpr RunOptions kSignatureRunOptions{
    .block_bytes = 2 << 10, .compression_level = -20, .entry_overhead_bytes = 48};

void ExtendChecksum(std::string_view bytes, proto::RunSummary& summary) {
  summary.set_checksum(crc64_ecma_refl(
      summary.checksum(), reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()));
}

}  // namespace

int16_t ComputeDuplicateScore(std::span<const uint8_t> qualities, bool has_failed_quality_check) {
  constexpr int8_t kMinQuality = 15;
  constexpr int64_t kMaxScore = INT16_MAX / 2;
  int64_t sum = 0;
  // The value 0xff stands for absent qualities.
  for (const uint8_t quality : qualities) {
    sum += static_cast<int8_t>(quality) >= kMinQuality ? quality : 0;
  }
  return static_cast<int16_t>(std::min(sum, kMaxScore) +
                              (has_failed_quality_check ? INT16_MIN / 2 : 0));
}

void SignatureCollector::AddTemplate(std::string_view name,
                                     std::span<const PrimaryAlignment> alignments,
                                     std::span<const SortKey> record_keys) {
  const ClusterLocation location = ParseClusterLocation(name);
  const auto add_entry = [&](const PrimaryAlignment& alignment) -> Entry& {
    Entry& entry = entries_.emplace_back();
    entry.key = {.first_end = alignment.end.PackFields(), .library_index = alignment.library_index};
    entry.member = {GetNextOrdinal(), {alignment.read_group_index, 0, location}, alignment.score};
    return entry;
  };
  const PrimaryAlignment* mate = nullptr;
  for (const PrimaryAlignment& alignment : alignments) {
    add_entry(alignment).is_end_of_pair = alignment.mate_reference_id >= 0;
    if (alignment.mate_reference_id < 0) continue;
    if (mate == nullptr || mate->mate_reference_id != alignment.end.reference_id) {
      mate = &alignment;
      continue;
    }
    Entry& pair = add_entry(*mate);
    pair.key.first_end = std::min(mate->end, alignment.end).PackFields();
    pair.key.second_end = std::max(mate->end, alignment.end).PackFields();
    pair.member.score = static_cast<int16_t>(mate->score + alignment.score);
    pair.member.cluster.is_first_read_reverse =
        (alignment.is_first_read ? alignment : *mate).end.is_reverse ? 1 : 0;
    mate = nullptr;
  }
  record_keys_.insert(record_keys_.end(), record_keys.begin(), record_keys.end());
  key_offsets_.push_back(record_keys_.size());
  ExtendChecksum(name, summary_);
}

std::optional<TemplateId> SignatureCollector::MergeEntry(const Entry& entry, Signature& signature) {
  if (entry.is_end_of_pair) {
    if (std::exchange(signature.is_end_of_pair, true)) return std::nullopt;
    return signature.best_member.template_id;
  }
  SetMember duplicate = entry.member;
  if (!signature.is_end_of_pair && duplicate.IsBetterThan(signature.best_member)) {
    std::swap(duplicate, signature.best_member);
  }
  if (entry.key.IsPair()) signature.other_clusters.push_back(duplicate.cluster);
  return duplicate.template_id;
}

absl::StatusOr<std::vector<bool>> SignatureCollector::WriteRun(int fd, uint64_t& file_bytes) {
  std::vector<std::pair<SortKey, const Entry*>> order;
  order.reserve(entries_.size());
  for (const Entry& entry : entries_) order.emplace_back(entry.key.ComputeSortKey(), &entry);
  std::ranges::stable_sort(order, [](const auto& left, const auto& right) {
    return left.first != right.first ? left.first < right.first
                                     : left.second->key < right.second->key;
  });
  std::vector<bool> is_duplicate(key_offsets_.size() - 1);
  RunBuilder encoder(kSignatureRunOptions, summary_);
  Signature signature;
  std::string bytes;
  for (auto next = order.begin(); next != order.end();) {
    signature.key = next->second->key;
    signature.is_end_of_pair = next->second->is_end_of_pair;
    signature.best_member = next->second->member;
    signature.record_keys.clear();
    signature.other_clusters.clear();
    for (++next; next != order.end() && next->second->key == signature.key; ++next) {
      const std::optional<TemplateId> ordinal = MergeEntry(*next->second, signature);
      if (ordinal.has_value()) is_duplicate[*ordinal - first_ordinal_] = true;
    }
    if (!signature.is_end_of_pair) {
      const size_t index = signature.best_member.template_id - first_ordinal_;
      signature.record_keys.assign(record_keys_.begin() + key_offsets_[index],
                                   record_keys_.begin() + key_offsets_[index + 1]);
    }
    bytes.clear();
    AppendSignature(signature, bytes);
    ExtendChecksum(bytes, summary_);
    encoder.AddEntry(signature.key.ComputeSortKey(), bytes);
  }
  first_ordinal_ = GetNextOrdinal();
  entries_.clear();
  record_keys_.clear();
  key_offsets_.resize(1);
  FF_RETURN_IF_ERROR(encoder.WriteRun(fd, file_bytes));
  return is_duplicate;
}

}  // namespace flockfork
