#include "genomics/reference/reference_scanner.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <openssl/evp.h>
#include <openssl/md5.h>

#include <deque>
#include <future>

#include "base/spool_file.h"
#include "genomics/compression/gzip_codec.h"
#include "genomics/reference/fasta_parser.h"
#include "storage/location.h"
#include "storage/url.h"

namespace flockfork {
namespace {

// A range of a sorted human genome covers about three blocks.
constexpr uint64_t kMinBlockBaseCount = 512 << 10;
constexpr uint64_t kReadBytes = 8 << 20;
constexpr size_t kConcurrentReadCount = 8;  // One connection to S3 is slower than MD5.

std::string ComputeMd5Sum(std::vector<std::string> pieces) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(),
                                                                        EVP_MD_CTX_free);
  // The sum is an identifier, which a host in FIPS mode must compute too.
  static const EVP_MD* const md5 = EVP_MD_fetch(nullptr, "MD5", "-fips");
  FF_CHECK(EVP_DigestInit(context.get(), md5) == 1);
  for (std::string& piece : pieces) {
    const std::string bases = std::move(piece);
    EVP_DigestUpdate(context.get(), bases.data(), bases.size());
  }
  std::string digest(MD5_DIGEST_LENGTH, '\0');
  EVP_DigestFinal(context.get(), reinterpret_cast<uint8_t*>(digest.data()), nullptr);
  return absl::BytesToHexString(digest);
}

// MD5 is sequential and several times slower than the parser, so each long sequence gets a thread.
class SequenceHasher {
 public:
  void AddBases(std::string_view bases) { pieces_.emplace_back(bases); }

  void FinishSequence(uint64_t base_count) {
    constexpr uint64_t kMinThreadBaseCount = 4 << 20;
    constexpr uint64_t kMaxPendingBaseCount = uint64_t{768} << 20;
    if (base_count < kMinThreadBaseCount) {
      md5_sums_.push_back(ComputeMd5Sum(std::exchange(pieces_, {})));
      return;
    }
    pending_sums_.push_back(
        {md5_sums_.size(), base_count,
         std::async(std::launch::async, ComputeMd5Sum, std::exchange(pieces_, {}))});
    md5_sums_.emplace_back();
    pending_base_count_ += base_count;
    WaitForSums(kMaxPendingBaseCount);
  }

  std::vector<std::string> TakeSums() {
    WaitForSums(0);
    return std::move(md5_sums_);
  }

 private:
  struct PendingSum {
    size_t sequence_index = 0;
    uint64_t base_count = 0;
    std::future<std::string> md5_sum;
  };

  void WaitForSums(uint64_t max_pending_base_count) {
    for (; pending_base_count_ > max_pending_base_count; pending_sums_.pop_front()) {
      PendingSum& sum = pending_sums_.front();
      md5_sums_[sum.sequence_index] = sum.md5_sum.get();
      pending_base_count_ -= sum.base_count;
    }
  }

  std::vector<std::string> pieces_;  // Of the unfinished sequence.
  std::deque<PendingSum> pending_sums_;
  uint64_t pending_base_count_ = 0;
  std::vector<std::string> md5_sums_;
};

class IndexBuilder {
 public:
  // Returns the bases of `text`, which are valid until the next call.
  absl::StatusOr<std::string_view> AddText(std::string_view text) {
    bases_.clear();
    hashed_base_count_ = 0;
    parser_.ParseText(text, bases_, std::bind_front(&IndexBuilder::StartSequence, this));
    HashBases();
    if (has_unnamed_bases_) {
      return absl::InvalidArgumentError("the file is not FASTA, either plain or with gzip");
    }
    block_base_count_ += bases_.size();
    block_checksum_ = crc64_ecma_refl(
        block_checksum_, reinterpret_cast<const uint8_t*>(bases_.data()), bases_.size());
    return bases_;
  }

  // Says that a decoder can start after the text so far, at `stored_offset`.
  void AddEntryPoint(uint64_t stored_offset) {
    if (block_base_count_ >= kMinBlockBaseCount) FinishBlock(stored_offset);
  }

  ScannedReference FinishIndex(uint64_t stored_bytes) {
    FinishSequence();
    FinishBlock(stored_bytes);
    result_.md5_sums = hasher_.TakeSums();
    return std::move(result_);
  }

 private:
  void HashBases() {
    const size_t base_count = bases_.size() - hashed_base_count_;
    if (result_.index.sequence_names().empty()) {
      has_unnamed_bases_ |= base_count > 0;
      return;
    }
    hasher_.AddBases(std::string_view(bases_).substr(hashed_base_count_));
    hashed_base_count_ += base_count;
    sequence_length_ += base_count;
  }

  void StartSequence(std::string_view header_line) {
    HashBases();
    FinishSequence();
    header_line.remove_prefix(std::min(header_line.find_first_not_of(" \t"), header_line.size()));
    result_.index.add_sequence_names(
        std::string(header_line.substr(0, header_line.find_first_of(" \t\r"))));
  }

  void FinishSequence() {
    if (result_.index.sequence_names().empty()) return;
    hasher_.FinishSequence(sequence_length_);
    result_.index.add_sequence_lengths(std::exchange(sequence_length_, 0));
  }

  void FinishBlock(uint64_t end_offset) {
    proto::ReferenceIndex& index = result_.index;
    index.add_block_stored_bytes(end_offset - std::exchange(block_offset_, end_offset));
    index.add_block_base_counts(std::exchange(block_base_count_, 0));
    index.add_block_starts_in_header(std::exchange(block_starts_in_header_, parser_.IsInHeader()));
    index.add_block_checksums(std::exchange(block_checksum_, 0));
  }

  ScannedReference result_;
  FastaParser parser_;
  std::string bases_;
  size_t hashed_base_count_ = 0;  // Of bases_.
  bool has_unnamed_bases_ = false;
  SequenceHasher hasher_;
  uint64_t sequence_length_ = 0;
  uint64_t block_offset_ = 0;
  uint64_t block_base_count_ = 0;
  uint64_t block_checksum_ = 0;
  bool block_starts_in_header_ = false;
};

// Reads a location in order, with several requests in flight.
class LocationReader {
 public:
  LocationReader(proto::Location location, JobStorage& storage)
      : location_(std::move(location)), storage_(storage) {}

  absl::StatusOr<SharedBytes> ReadChunk() {
    for (; reads_.size() < kConcurrentReadCount && offset_ < location_.size_bytes();
         offset_ += kReadBytes) {
      reads_.push_back(std::async(std::launch::async, &LocationReader::ReadAt, this, offset_));
    }
    if (unread_.bytes.empty() && !reads_.empty()) {
      FF_ASSIGN_OR_RETURN(unread_, reads_.front().get());
      reads_.pop_front();
    }
    const SharedBytes chunk{unread_.bytes.substr(0, kInputBlockBytes), unread_.owner};
    unread_.bytes.remove_prefix(chunk.bytes.size());
    return chunk;
  }

 private:
  absl::StatusOr<SharedBytes> ReadAt(uint64_t offset) const {
    std::string bytes(std::min(kReadBytes, location_.size_bytes() - offset), '\0');
    FF_RETURN_IF_ERROR(ReadRange(location_, offset, bytes, storage_.GetAccess()));
    return ShareString(std::move(bytes));
  }

  const proto::Location location_;
  JobStorage& storage_;
  uint64_t offset_ = 0;
  SharedBytes unread_;
  std::deque<std::shared_future<absl::StatusOr<SharedBytes>>> reads_;
};

absl::StatusOr<ChunkReader> OpenStream(const std::string& name, JobStorage& storage) {
  std::function<absl::StatusOr<size_t>(std::span<char>)> read_bytes;
  if (IsUrl(name)) {
    FF_ASSIGN_OR_RETURN(const std::shared_ptr<InputStream> stream,
                        storage.OpenUrlStream(name, InputRole::kReference));
    read_bytes = std::bind_front(&InputStream::ReadBytes, stream);
  } else {
    const auto file = std::make_shared<UniqueFd>(open(name.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file->IsValid()) return MakeErrnoError("cannot open the file");
    read_bytes = [file](std::span<char> bytes) -> absl::StatusOr<size_t> {
      const ssize_t byte_count = TEMP_FAILURE_RETRY(read(file->Get(), bytes.data(), bytes.size()));
      if (byte_count < 0) return MakeErrnoError("cannot read the file");
      return byte_count;
    };
  }
  return [read_bytes]() -> absl::StatusOr<SharedBytes> {
    const std::shared_ptr<BlockBuffer> buffer = AllocateBlockBuffer();
    FF_ASSIGN_OR_RETURN(const size_t byte_count, read_bytes(*buffer));
    return SharedBytes{{buffer->data(), byte_count}, buffer};
  };
}

// Returns the first `min_bytes` or more, which `read_chunk` then returns again.
absl::StatusOr<std::string> PeekBytes(ChunkReader& read_chunk, size_t min_bytes) {
  std::string prefix;
  while (prefix.size() < min_bytes) {
    FF_ASSIGN_OR_RETURN(const SharedBytes chunk, read_chunk());
    if (chunk.bytes.empty()) break;
    prefix += chunk.bytes;
  }
  read_chunk = [prefix, read_chunk]() mutable {
    return prefix.empty() ? read_chunk() : ShareString(std::exchange(prefix, {}));
  };
  return prefix;
}

// Unless `spool` is null, it gets the bases, and the blocks are those of that file.
absl::StatusOr<ScannedReference> ScanChunks(const ChunkReader& read_chunk, bool is_gzip,
                                            const JobFile* spool) {
  IndexBuilder builder;
  GzipDecoder decoder(read_chunk);
  uint64_t stored_offset = 0;
  for (bool has_ended = false; !has_ended;) {
    SharedBytes text;
    if (is_gzip) {
      FF_ASSIGN_OR_RETURN(text.bytes, decoder.ReadPiece());
    } else {
      FF_ASSIGN_OR_RETURN(text, read_chunk());
    }
    has_ended = is_gzip ? decoder.HasEnded() : text.bytes.empty();
    FF_ASSIGN_OR_RETURN(const std::string_view bases, builder.AddText(text.bytes));
    if (spool != nullptr) {
      FF_RETURN_IF_ERROR(WriteToSpoolFile(spool->fd.Get(), bases));
      stored_offset += bases.size();
    } else if (!is_gzip) {
      stored_offset += text.bytes.size();
    } else if (has_ended || decoder.IsAtMemberStart()) {
      stored_offset = decoder.GetBitOffset() / CHAR_BIT;
    } else {
      continue;
    }
    builder.AddEntryPoint(stored_offset);
  }
  return builder.FinishIndex(stored_offset);
}

}  // namespace

absl::StatusOr<ScannedReference> ScanReference(const std::string& name, JobStorage& storage) {
  constexpr size_t kBgzfSignatureBytes = 14;  // They end with the ID of the first extra subfield.
  FF_ASSIGN_OR_RETURN(const auto location, storage.ResolveInput(name, InputRole::kReference));
  ChunkReader read_chunk;
  if (location.has_value()) {
    read_chunk = std::bind_front(&LocationReader::ReadChunk,
                                 std::make_shared<LocationReader>(*location, storage));
  } else {
    FF_ASSIGN_OR_RETURN(read_chunk, OpenStream(name, storage));
  }
  FF_ASSIGN_OR_RETURN(const std::string prefix, PeekBytes(read_chunk, kBgzfSignatureBytes));
  const bool is_gzip = prefix.starts_with(kGzipMagicBytes);
  if (location.has_value() && (!is_gzip || prefix.substr(0, kBgzfSignatureBytes).ends_with("BC"))) {
    FF_ASSIGN_OR_RETURN(ScannedReference reference, ScanChunks(read_chunk, is_gzip, nullptr));
    if (is_gzip) reference.index.set_format(proto::ReferenceIndex::BGZF_FASTA);
    *reference.index.mutable_location() = *location;
    return reference;
  }
  FF_ASSIGN_OR_RETURN(const JobFile spool, storage.GetLease().GetClient().CreateFile());
  SetMinFreeDiskBytes(spool.min_free_disk_bytes);
  FF_ASSIGN_OR_RETURN(ScannedReference reference, ScanChunks(read_chunk, is_gzip, &spool));
  reference.index.set_format(proto::ReferenceIndex::BASES);
  *reference.index.mutable_location() =
      MakeJobFileLocation(RedactUrl(name), spool.name, lseek(spool.fd.Get(), 0, SEEK_END));
  return reference;
}

}  // namespace flockfork
