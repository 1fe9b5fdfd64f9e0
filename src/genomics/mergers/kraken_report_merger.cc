#include "genomics/mergers/kraken_report_merger.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>

#include <algorithm>
#include <fstream>
#include <numeric>

namespace flockfork {
namespace {

constexpr int kUnclassifiedIndex = 0;  // Its node is all zeros.
constexpr int kRootIndex = 1;
constexpr size_t kColumnCount = 6;

struct TaxonomyHeader {
  char magic[8];
  uint64_t node_count;
  uint64_t name_bytes;
  uint64_t rank_bytes;
};

// A record of taxo.k2d.
struct Node {
  uint64_t parent_index;
  uint64_t first_child_index;
  uint64_t child_count;
  uint64_t name_offset;
  uint64_t rank_offset;
  uint64_t taxon_id;
  uint64_t reserved;
};

}  // namespace

absl::Status ReadTaxonomy(const std::filesystem::path& path, proto::MergePlan::Taxonomy& taxonomy) {
  std::ifstream file(path, std::ios::binary);
  TaxonomyHeader header{};
  file.read(reinterpret_cast<char*>(&header), sizeof header);
  for (Node node{};
       header.node_count-- > 0 && file.read(reinterpret_cast<char*>(&node), sizeof node);) {
    taxonomy.add_taxon_ids(node.taxon_id);
    taxonomy.add_child_counts(node.child_count);
    taxonomy.add_first_child_indexes(node.child_count == 0 ? 0 : node.first_child_index);
  }
  if (file && std::string_view(header.magic, sizeof header.magic) == "K2TAXDAT")
    return absl::OkStatus();
  return absl::FailedPreconditionError("cannot read the taxonomy " + path.native());
}

absl::StatusOr<std::string> KrakenReportMerger::AddContent(std::string content) {
  for (const absl::string_view line : SplitNonEmptyLines(content)) {
    const std::vector<absl::string_view> fields = absl::StrSplit(line, '\t');
    uint64_t clade_count = 0;
    uint64_t taxon_count = 0;
    uint64_t taxon_id = 0;
    if (fields.size() != kColumnCount || !absl::SimpleAtoi(fields[1], &clade_count) ||
        !absl::SimpleAtoi(fields[2], &taxon_count) || !absl::SimpleAtoi(fields[4], &taxon_id)) {
      return MakeLineError(line);
    }
    Row& row = rows_[taxon_id];
    row.clade_count += clade_count;
    row.taxon_count += taxon_count;
    row.description.assign(fields[3].begin(), line.end());
  }
  return "";
}

absl::StatusOr<std::string> KrakenReportMerger::FinishFile() {
  std::string text;
  AppendClade(kUnclassifiedIndex, text);
  AppendClade(kRootIndex, text);
  if (SplitNonEmptyLines(text).size() == rows_.size()) return text;
  return absl::FailedPreconditionError("a reported taxon is not in the database's taxo.k2d");
}

const KrakenReportMerger::Row& KrakenReportMerger::GetRow(int node_index) const {
  static const Row* const empty_row = new Row();
  const auto entry = node_index < taxonomy_.taxon_ids_size()
                         ? rows_.find(taxonomy_.taxon_ids(node_index))
                         : rows_.end();
  return entry == rows_.end() ? *empty_row : entry->second;
}

void KrakenReportMerger::AppendClade(int node_index, std::string& text) const {
  const Row& row = GetRow(node_index);
  if (row.description.empty()) return;
  const uint64_t read_count =
      GetRow(kUnclassifiedIndex).clade_count + GetRow(kRootIndex).clade_count;
  absl::StrAppendFormat(
      &text, "%6.2f\t%d\t%d\t%s\n",
      100 * static_cast<double>(row.clade_count) / static_cast<double>(read_count), row.clade_count,
      row.taxon_count, row.description);
  // kraken2 uses the unstable std::sort, so the order of ties depends on the children without reads
  // too.
  std::vector<int> child_indexes(taxonomy_.child_counts(node_index));
  std::iota(child_indexes.begin(), child_indexes.end(), taxonomy_.first_child_indexes(node_index));
  std::ranges::sort(child_indexes, std::greater(),
                    [this](int index) { return GetRow(index).clade_count; });
  for (const int index : child_indexes) AppendClade(index, text);
}

}  // namespace flockfork
