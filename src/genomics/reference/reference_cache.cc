#include "genomics/reference/reference_cache.h"

#include <sys/mman.h>

#include <numeric>
#include <set>

#include "base/file_io.h"
#include "base/parallel.h"
#include "genomics/compression/gzip_codec.h"
#include "genomics/reference/fasta_parser.h"
#include "storage/location.h"

namespace flockfork {
namespace {

constexpr uint64_t kMaxFileCount = 128;
constexpr uint64_t kMinOwnFileBaseCount = 1 << 20;
constexpr size_t kConcurrentReadCount = 8;

std::vector<uint64_t> ComputeOffsets(const google::protobuf::RepeatedField<uint64_t>& sizes) {
  std::vector<uint64_t> offsets(1);
  std::partial_sum(sizes.begin(), sizes.end(), std::back_inserter(offsets));
  return offsets;
}

// Returns the index of the last element of `first_bases` that does not exceed `base_index`.
int FindInterval(const std::vector<uint64_t>& first_bases, uint64_t base_index) {
  return static_cast<int>(std::ranges::upper_bound(first_bases, base_index) - first_bases.begin()) -
         1;
}

absl::StatusOr<std::string> DecompressMembers(std::string members) {
  GzipDecoder decoder([&members] { return ShareString(std::exchange(members, {})); });
  std::string text;
  while (!decoder.HasEnded()) {
    FF_ASSIGN_OR_RETURN(const std::string_view piece, decoder.ReadPiece());
    text += piece;
  }
  return text;
}

}  // namespace

ReferenceLayout::ReferenceLayout(proto::ReferenceIndex index)
    : index_(std::move(index)),
      sequence_first_bases_(ComputeOffsets(index_.sequence_lengths())),
      block_first_bases_(ComputeOffsets(index_.block_base_counts())),
      block_offsets_(ComputeOffsets(index_.block_stored_bytes())) {
  for (size_t sequence_index = 0; const std::string& name : index_.sequence_names()) {
    sequence_indexes_.emplace(name, sequence_index++);
  }
}

absl::Status ReferenceLayout::MakeMismatchError(const std::string& cause) const {
  return absl::FailedPreconditionError(absl::StrFormat(
      "--reference %s does not match the @SQ lines: %s; give the FASTA file of the program's index",
      index_.location().name(), cause));
}

absl::StatusOr<size_t> ReferenceLayout::FindSequence(const std::string& name,
                                                     uint64_t length) const {
  const auto entry = sequence_indexes_.find(name);
  if (entry == sequence_indexes_.end()) return MakeMismatchError("it has no sequence " + name);
  const uint64_t actual_length = index_.sequence_lengths(static_cast<int>(entry->second));
  if (actual_length == length) return entry->second;
  return MakeMismatchError(
      absl::StrFormat("its sequence %s has the length %d, not %d", name, actual_length, length));
}

absl::StatusOr<std::string> ReferenceLayout::ReadBlock(int block_index,
                                                       const StorageAccess& access) const {
  std::string bytes(index_.block_stored_bytes(block_index), '\0');
  FF_RETURN_IF_ERROR(ReadRange(index_.location(), block_offsets_[block_index], bytes, access));
  if (index_.format() == proto::ReferenceIndex::BGZF_FASTA) {
    bytes = DecompressMembers(std::move(bytes)).value_or("");
  }
  if (index_.format() != proto::ReferenceIndex::BASES) {
    const std::string text = std::exchange(bytes, {});
    FastaParser(index_.block_starts_in_header(block_index)).ParseText(text, bytes);
  }
  if (bytes.size() == index_.block_base_counts(block_index) &&
      crc64_ecma_refl(0, reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()) ==
          index_.block_checksums(block_index)) {
    return bytes;
  }
  if (index_.format() == proto::ReferenceIndex::BASES) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the copy of --reference %s in the data_directory of %s is corrupt after offset %d",
        index_.location().name(), index_.location().job_file().host(),
        block_offsets_[block_index]));
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("--reference %s has changed during the job, after offset %d",
                      index_.location().name(), block_offsets_[block_index]));
}

absl::StatusOr<std::vector<int>> ReferenceCache::LoadSpans(ReferenceSpans& spans,
                                                           const StorageAccess& access) {
  std::vector<int> fds;
  std::set<int> block_indexes;
  for (proto::ReferenceSpan& span : spans) {
    FF_ASSIGN_OR_RETURN(const size_t sequence_index,
                        layout_.FindSequence(span.name(), span.sequence_length()));
    FF_ASSIGN_OR_RETURN(const SequenceFile file, OpenSequenceFile(sequence_index));
    span.set_file_index(std::ranges::find(fds, file.fd) - fds.begin());
    span.set_file_offset(file.offset);
    if (span.file_index() == fds.size()) fds.push_back(file.fd);
    // A record can extend beyond its sequence.
    span.set_begin_position(std::min(span.begin_position(), span.sequence_length()));
    span.set_end_position(std::min(span.end_position(), span.sequence_length()));
    const uint64_t first_base = layout_.sequence_first_bases_[sequence_index];
    for (int index = FindInterval(layout_.block_first_bases_, first_base + span.begin_position());
         layout_.block_first_bases_[index] < first_base + span.end_position(); ++index) {
      block_indexes.insert(index);
    }
  }
  FF_RETURN_IF_ERROR(LoadBlocks(block_indexes, access));
  return fds;
}

absl::Status ReferenceCache::LoadBlocks(const std::set<int>& needed_indexes,
                                        const StorageAccess& access) {
  const absl::MutexLock lock(&load_mutex_);
  std::vector<int> block_indexes;
  for (const int index : needed_indexes) {
    if (!is_block_loaded_[index]) block_indexes.push_back(index);
  }
  std::vector<absl::Status> statuses(block_indexes.size());
  std::atomic<bool> has_failed = false;
  RunInParallel(statuses.size(), kConcurrentReadCount, [&](size_t index) {
    if (!has_failed) statuses[index] = LoadBlock(block_indexes[index], access);
    if (!statuses[index].ok()) has_failed = true;
  });
  for (const absl::Status& status : statuses) FF_RETURN_IF_ERROR(status);
  for (const int index : block_indexes) is_block_loaded_[index] = true;
  return absl::OkStatus();
}

absl::Status ReferenceCache::LoadBlock(int block_index, const StorageAccess& access) {
  FF_ASSIGN_OR_RETURN(
      const std::string bases,
      RetryWhileUnreachable(std::bind_front(&ReferenceLayout::ReadBlock, &layout_, block_index),
                            access));
  const std::vector<uint64_t>& first_bases = layout_.sequence_first_bases_;
  uint64_t base_index = layout_.block_first_bases_[block_index];
  for (auto bytes = std::as_bytes(std::span(bases)); !bytes.empty();) {
    const int sequence_index = FindInterval(first_bases, base_index);
    const size_t base_count = std::min(bytes.size(), first_bases[sequence_index + 1] - base_index);
    FF_ASSIGN_OR_RETURN(const SequenceFile file, OpenSequenceFile(sequence_index));
    FF_RETURN_IF_ERROR(WriteFullyAt(file.fd, file.offset + base_index - first_bases[sequence_index],
                                    bytes.first(base_count)));
    bytes = bytes.subspan(base_count);
    base_index += base_count;
  }
  return absl::OkStatus();
}

absl::StatusOr<ReferenceCache::SequenceFile> ReferenceCache::OpenSequenceFile(
    size_t sequence_index) {
  const std::vector<uint64_t>& first_bases = layout_.sequence_first_bases_;
  const uint64_t length = first_bases[sequence_index + 1] - first_bases[sequence_index];
  const bool has_own_file =
      length >= std::max(kMinOwnFileBaseCount, first_bases.back() / kMaxFileCount);
  const absl::MutexLock lock(&mutex_);
  UniqueFd& file = files_[has_own_file ? sequence_index : SIZE_MAX];
  if (!file.IsValid()) {
    FF_ASSIGN_OR_RETURN(file, CreateSequenceFile(has_own_file ? length : first_bases.back()));
  }
  return SequenceFile{file.Get(), has_own_file ? 0 : first_bases[sequence_index]};
}

absl::StatusOr<UniqueFd> CreateSequenceFile(uint64_t base_count) {
  UniqueFd file(memfd_create("reference-bases", MFD_CLOEXEC));
  if (file.IsValid() && ftruncate(file.Get(), static_cast<off_t>(base_count)) == 0) return file;
  return MakeErrnoError("cannot create a memory file for %d bases of --reference", base_count);
}

}  // namespace flockfork
