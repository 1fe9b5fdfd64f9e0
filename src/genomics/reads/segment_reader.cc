#include "genomics/reads/segment_reader.h"

#include "genomics/lanes/checked_file_reader.h"
#include "genomics/lanes/lane_reader.h"
#include "genomics/reads/range_decoder.h"
#include "genomics/reads/record_parser.h"
#include "storage/location.h"

namespace flockfork {
namespace {

// The tasks after the first do not wait as long for a host that is lost.
absl::Status ReadSpool(std::span<const proto::JobFileExtent> extents, std::span<char> bytes,
                       const StorageAccess& access, bool is_replaceable) {
  constexpr Duration kRetryTimeout = 500ms;
  static std::atomic<size_t> failed_host_hash = 0;
  size_t host_hash = std::hash<std::string>()(extents.front().file().host());
  JobFileReadOptions options{.stop_token = access.stop_token,
                             .losses = is_replaceable ? nullptr : access.losses};
  if (is_replaceable && host_hash == failed_host_hash) options.timeout = kRetryTimeout;
  absl::Status status = access.job_files->ReadExtents(extents, bytes, options);
  if (status.ok()) failed_host_hash.compare_exchange_strong(host_hash, 0);
  if (absl::IsDataLoss(status)) failed_host_hash = host_hash;
  return status;
}

// Returns the chunks of a segment in order, and only with the bytes that the scan has read.
class SegmentChunks {
 public:
  SegmentChunks(const proto::ReadSegment& segment, const StorageAccess& access,
                const LaneOpener& open_lane)
      : segment_(segment),
        access_(access),
        open_lane_(open_lane),
        first_index_(GetChunkIndex(segment.start().bit_offset())),
        read_stored_chunk_(CreateChunkSource(
            [this](uint64_t offset, std::span<char> bytes) {
              return ReadRange(segment_.location(), offset, bytes, access_);
            },
            segment.location().size_bytes(),
            (first_index_ + segment.chunk_checksums_size()) * kInputBlockBytes)) {}

  absl::StatusOr<SharedBytes> ReadChunk(uint64_t chunk_index) {
    absl::StatusOr<SharedBytes> chunk =
        ReadVerifiedChunk(static_cast<int>(chunk_index - first_index_));
    status_.Update(chunk.status());
    return chunk;
  }

  const absl::Status& GetStatus() const { return status_; }

 private:
  bool CanDecodeAgain() const { return segment_.location().size_bytes() > 0; }

  absl::StatusOr<SharedBytes> ReadVerifiedChunk(int index) {
    if (index >= segment_.chunk_checksums_size()) {
      return absl::InternalError("the task names too few chunks of " + segment_.location().name());
    }
    if (segment_.spooled_chunks().empty()) {
      return VerifyChunk(index, read_stored_chunk_(first_index_ + index));
    }
    if (lane_ == nullptr) {
      absl::StatusOr<SharedBytes> chunk = ReadSpooledChunk(index);
      if (!absl::IsDataLoss(chunk.status()) || !CanDecodeAgain()) return chunk;
      lane_ = open_lane_(segment_.location(), segment_.bam_mates(), access_);
      lane_reader_.emplace([this] { return lane_->ReadChunk(access_.stop_token); });
    }
    for (; decoded_chunk_count_ < first_index_ + index; ++decoded_chunk_count_) {
      if (access_.stop_token.stop_requested()) return absl::CancelledError();
      FF_RETURN_IF_ERROR(lane_reader_->ReadChunk().status());
    }
    ++decoded_chunk_count_;
    return VerifyChunk(index, lane_reader_->ReadChunk());
  }

  absl::StatusOr<SharedBytes> VerifyChunk(int index, absl::StatusOr<SharedBytes> chunk) const {
    if (!chunk.ok() || ComputeChunkChecksum(chunk->bytes) == segment_.chunk_checksums(index)) {
      return chunk;
    }
    return AddContext(MakeModifiedFileError(), segment_.location().name());
  }

  absl::StatusOr<SharedBytes> ReadSpooledChunk(int index) {
    if (index == 0) FF_RETURN_IF_ERROR(FetchSpooledBytes());
    SharedBytes chunk{unread_spool_.substr(0, segment_.spooled_chunks(index).size_bytes())};
    unread_spool_.remove_prefix(chunk.bytes.size());
    if (!segment_.is_gzip()) {
      const std::shared_ptr<BlockBuffer> text = AllocateBlockBuffer();
      chunk = {{text->data(), DecompressGzipMember(chunk.bytes, *text).value_or(0)}, text};
    }
    if (VerifyChunk(index, chunk).ok()) return chunk;
    return absl::DataLossError(absl::StrFormat("the job's copy of %s on host %s is corrupt",
                                               segment_.location().name(),
                                               segment_.spooled_chunks(index).file().host()));
  }

  absl::Status FetchSpooledBytes() {
    FF_CHECK(segment_.spooled_chunks_size() == segment_.chunk_checksums_size());
    const std::vector<proto::JobFileExtent> extents(segment_.spooled_chunks().begin(),
                                                    segment_.spooled_chunks().end());
    size_t size_bytes = 0;
    for (const proto::JobFileExtent& extent : extents) size_bytes += extent.size_bytes();
    spooled_bytes_.resize(size_bytes);
    unread_spool_ = spooled_bytes_;
    return AddContext(ReadSpool(extents, spooled_bytes_, access_, CanDecodeAgain()),
                      "cannot read the job's copy of " + segment_.location().name());
  }

  const proto::ReadSegment& segment_;
  const StorageAccess& access_;
  const LaneOpener& open_lane_;
  const uint64_t first_index_;
  const ChunkSource read_stored_chunk_;
  absl::Status status_;

  std::string spooled_bytes_;
  std::string_view unread_spool_;

  std::unique_ptr<LaneFile> lane_;  // Replaces a lost spool.
  std::optional<LaneReader> lane_reader_;
  uint64_t decoded_chunk_count_ = 0;
};

absl::Status RequireRecord(RecordParser& parser) {
  FF_ASSIGN_OR_RETURN(const bool has_record, parser.FindRecord());
  return has_record ? absl::OkStatus() : parser.MakeRecordError("the record is missing");
}

absl::Status ReadRecords(RecordParser& parser, uint64_t record_count, std::string* text) {
  for (; record_count > 0; --record_count) {
    if (parser.ReadNormalizedRecord(text)) continue;
    FF_RETURN_IF_ERROR(RequireRecord(parser));
    FF_RETURN_IF_ERROR(parser.ReadRecord(text));
  }
  return absl::OkStatus();
}

// Calls `read` with a parser before the first record of `segment`.
absl::Status ParseSegment(const proto::ReadSegment& segment, const StorageAccess& access,
                          const LaneOpener& open_lane,
                          const std::function<absl::Status(RecordParser&)>& read) {
  FF_ASSIGN_OR_RETURN(const GzipPosition start, DecodePosition(segment.start()));
  SegmentChunks chunks(segment, access, open_lane);
  RangeDecoder decoder(std::bind_front(&SegmentChunks::ReadChunk, &chunks), segment.is_gzip(),
                       start);
  absl::Status status = decoder.SkipText(segment.skipped_bytes());
  RecordParser parser("a task's range of " + segment.location().name(), decoder,
                      {.is_file_start = false});
  if (status.ok()) status = ReadRecords(parser, segment.skipped_record_count(), /*text=*/nullptr);
  if (status.ok()) status = read(parser);
  return status.ok() || chunks.GetStatus().ok() ? status : chunks.GetStatus();
}

}  // namespace

absl::StatusOr<std::string> ReadTaskText(const proto::TaskReads& reads, const StorageAccess& access,
                                         const LaneOpener& open_lane) {
  constexpr size_t kTypicalCompressionRatio = 5;
  std::string text;
  for (const proto::ReadSegment& segment : reads.segments()) {
    text.reserve(text.size() + segment.chunk_checksums_size() * kInputBlockBytes *
                                   (segment.is_gzip() ? kTypicalCompressionRatio : 1));
    FF_RETURN_IF_ERROR(ParseSegment(segment, access, open_lane, [&](RecordParser& parser) {
      return ReadRecords(parser, segment.record_count(), &text);
    }));
  }
  text += reads.literal_text();
  return text;
}

absl::StatusOr<std::string> ReadFirstTemplateName(const proto::ReadSegment& segment,
                                                  const StorageAccess& access,
                                                  const LaneOpener& open_lane) {
  std::string name;
  FF_RETURN_IF_ERROR(ParseSegment(segment, access, open_lane, [&name](RecordParser& parser) {
    absl::Status status = RequireRecord(parser);
    if (status.ok()) name = parser.GetTemplateName();
    return status;
  }));
  return name;
}

}  // namespace flockfork
