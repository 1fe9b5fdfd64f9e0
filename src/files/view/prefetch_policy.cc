#include "files/view/prefetch_policy.h"

#include <sys/stat.h>

#include <filesystem>

namespace flockfork {
namespace {

constexpr uint64_t kMaxWindowBlockCount = 32;
constexpr uint64_t kMaxWholeFileBlockCount = 16;
constexpr uint64_t kBatchBlockCount = 4;
constexpr uint64_t kMaxSiblingBytes = uint64_t{4} << 20;
constexpr size_t kMaxSubdirectoryCount = 16;

}  // namespace

bool CanPrefetchFile(const FileNode& file) {
  return file.attributes != nullptr && S_ISREG(file.attributes->mode()) &&
         file.attributes->is_readable() && !file.attributes->has_changed();
}

const proto::FileAnswer* FilePrefetchPolicy::FindIndex(const std::string& path) const {
  proto::FileQuery query;
  query.set_kind(proto::FileQuery::INDEX);
  query.set_path(path);
  return answers_.FindAnswer(query);
}

std::vector<BlockName> FilePrefetchPolicy::SelectSubpackages(const FileNode& file) const {
  const size_t length = file.path.rfind("/__pycache__/__init__.");
  const auto* const index =
      length == std::string::npos ? nullptr : FindIndex(file.path.substr(0, length));
  if (index == nullptr) return {};
  std::vector<BlockName> blocks;
  for (const proto::FileAnswer::Entry& entry : index->entries()) {
    if (!S_ISDIR(entry.attributes().mode())) continue;
    blocks.emplace_back(JoinPath(index->query().path(), entry.name()) + file.path.substr(length),
                        0);
  }
  return blocks;
}

std::vector<FilePrefetchPolicy::Batch> FilePrefetchPolicy::RecordRead(const FileNode& file,
                                                                      uint64_t block_index) {
  if (file.CountBlocks() == 1) return SelectSiblings(file);
  Scan& scan = scans_[file.attributes];
  // The kernel's readahead sends its requests slightly out of order.
  if (block_index + 1 < scan.last_index || block_index > scan.last_index + 1) {
    scan = {block_index, block_index};
  }
  scan.last_index = std::max(scan.last_index, block_index);
  const uint64_t window =
      file.CountBlocks() <= kMaxWholeFileBlockCount
          ? kMaxWholeFileBlockCount
          : std::min(2 * (scan.last_index - scan.first_index), kMaxWindowBlockCount);
  std::vector<Batch> batches;
  uint64_t& index = scan.prefetch_end = std::max(scan.prefetch_end, block_index + 1);
  while (index < std::min(block_index + 1 + window, file.CountBlocks())) {
    for (Batch& batch = batches.emplace_back();
         batch.size() < kBatchBlockCount && index < file.CountBlocks(); ++index) {
      batch.push_back(MakeQuery(proto::FileQuery::BLOCK, file, index));
    }
  }
  return batches;
}

std::vector<FilePrefetchPolicy::Batch> FilePrefetchPolicy::SelectSiblings(const FileNode& file) {
  const std::filesystem::path path = file.path;
  const std::string extension = path.extension();
  const std::string directory = path.parent_path();
  const proto::FileAnswer* const index = FindIndex(directory);
  if (index == nullptr || extension.empty() ||
      !prefetched_patterns_.insert(directory + "/*" + extension).second) {
    return {};
  }
  Batch batch;
  for (uint64_t size_bytes = 0; const proto::FileAnswer::Entry& entry : index->entries()) {
    const FileNode sibling{JoinPath(directory, entry.name()), &entry.attributes()};
    if (CanPrefetchFile(sibling) && sibling.CountBlocks() == 1 && sibling.path != file.path &&
        entry.name().ends_with(extension) &&
        (size_bytes += sibling.GetSize()) <= kMaxSiblingBytes) {
      batch.push_back(MakeQuery(proto::FileQuery::BLOCK, sibling));
    }
  }
  if (batch.empty()) return {};
  return {std::move(batch)};
}

std::vector<FilePrefetchPolicy::Batch> FilePrefetchPolicy::RecordListing(
    const proto::FileAnswer& listing) {
  const proto::FileQuery& query = listing.query();
  if (!prefetched_patterns_.insert(query.path() + "/*/").second) return {};
  Batch batch;
  for (const proto::FileAnswer::Entry& entry : listing.entries()) {
    // Another mount may be shared, automatic or unresponsive.
    if (S_ISDIR(entry.attributes().mode()) && listing.is_exhaustive() &&
        entry.attributes().version().device() == query.expected_version().device()) {
      batch.push_back(MakeQuery(proto::FileQuery::INDEX,
                                {JoinPath(query.path(), entry.name()), &entry.attributes()}));
    }
  }
  if (batch.empty() || batch.size() > kMaxSubdirectoryCount) return {};
  return {std::move(batch)};
}

}  // namespace flockfork
