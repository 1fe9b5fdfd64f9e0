#include "genomics/reads/range_scanner.h"

#include <deque>

#include "base/glob.h"
#include "genomics/compression/window_tracer.h"
#include "genomics/compression/zstd_frame.h"
#include "genomics/reads/record_search.h"
#include "genomics/reads/record_summary.h"

namespace flockfork {
namespace {

// A range ends anywhere if no entry point follows its end_offset within this distance.
constexpr uint64_t kMaxEntryPointDistance = uint64_t{512} << 10;
// It also ends after this much text, which bounds the time of a scan and the size of its result.
constexpr uint64_t kMaxRangeTextBytes = uint64_t{256} << 20;
// A checkpoint inside a deflate block is large, so it is this much later than one at a boundary.
constexpr uint64_t kBoundarySearchTextBytes = uint64_t{2} << 20;

// Decodes a range and what its last record needs, and finds the range's end and checkpoints.
class RangeScanner : private RangeDecoder {
 public:
  RangeScanner(const proto::ScanRequest& request, const ChunkSource& source,
               const GzipPosition& start)
      : RangeDecoder(source, request.is_gzip(), start,
                     request.has_context() ? DecodeMember(request.context().member())
                                           : MemberSummary{.is_partial = true}),
        request_(request),
        pending_checkpoints_{{0, start}} {}

  // Only one of these two can be called.
  std::optional<uint64_t> GuessFirstRecord() {
    return GuessRecordOffset(*this, std::bind_front(&RangeScanner::IsInRange, this));
  }

  // Keeps result.record_count() equal to the number of headers found, for `source`.
  void SummarizeRecords(uint64_t skipped_bytes, proto::ScanResult& result) {
    const proto::ScanContext& context = request_.context();
    RecordParser parser(request_.location().name(), *this,
                        {context.text_offset() + skipped_bytes, context.record_index(),
                         static_cast<char>(context.header_marker()), context.max_fasta_line_bytes(),
                         /*is_file_start=*/request_.has_context()});
    const absl::Status status = ParseRecords(skipped_bytes, parser, result);
    result.set_records(CompressZstdFrame(records_));
    if (const auto& gzip = GetGzipDecoder(); gzip.has_value()) {
      if (const std::optional<MemberTrailer>& trailer = gzip->GetUnverifiedTrailer()) {
        *result.mutable_trailer()->mutable_decoded() = EncodeMember(trailer->decoded);
        *result.mutable_trailer()->mutable_expected() = EncodeMember(trailer->expected);
      }
    }
    proto::ScanContext& end_context = *result.mutable_end_context();
    end_context.set_header_marker(parser.GetHeaderMarker());
    if (!status.ok()) {
      result.mutable_error()->set_code(status.raw_code());
      result.mutable_error()->set_message(std::string(status.message()));
    } else if (result.ends_lane() || !end_.has_value()) {
      result.set_lacks_bgzf_end_marker(GetLastBgzfMemberBytes() > 0);
    } else {
      *result.mutable_end() = EncodePosition(end_->position);
      end_context.set_text_offset(context.text_offset() + end_->text_offset);
      end_context.set_record_index(parser.GetRecordIndex());
      end_context.set_skipped_bytes(parser.GetOffset() - end_context.text_offset());
      end_context.set_max_fasta_line_bytes(parser.GetMaxFastaLineBytes());
      *end_context.mutable_member() = EncodeMember(end_member_);
    }
  }

 private:
  struct TextPosition {
    uint64_t text_offset = 0;  // From the start of the range.
    GzipPosition position;
  };

  bool IsCompressed() const override { return request_.is_compressed(); }
  bool IsInRange(uint64_t offset) const { return !end_.has_value() || offset <= end_->text_offset; }

  void InspectPosition() override {
    if (end_.has_value()) return;
    const std::optional<GzipDecoder>& gzip = GetGzipDecoder();
    const bool is_entry_point = !gzip.has_value() || gzip->IsAtEntryPoint();
    if (GetDecodedBytes() >= kMaxRangeTextBytes ||
        GetStoredOffset() >=
            request_.end_offset() + (is_entry_point ? 0 : kMaxEntryPointDistance)) {
      end_ = {GetDecodedBytes(), GetPosition()};
      if (gzip.has_value()) end_member_ = gzip->GetMember();
      return;
    }
    uint64_t interval_bytes = kInputBlockBytes;  // For a checkpoint without a window.
    if (gzip.has_value() && !gzip->IsAtMemberStart()) {
      interval_bytes = request_.checkpoint_interval_bytes() +
                       (gzip->IsAtBoundary() ? 0 : kBoundarySearchTextBytes);
    }
    if (GetDecodedBytes() - last_checkpoint_offset_ >= interval_bytes) {
      last_checkpoint_offset_ = GetDecodedBytes();
      pending_checkpoints_.push_back({last_checkpoint_offset_, GetPosition()});
    }
  }

  absl::Status ParseRecords(uint64_t skipped_bytes, RecordParser& parser,
                            proto::ScanResult& result) {
    FF_RETURN_IF_ERROR(AddContext(SkipText(skipped_bytes, [this] { return end_.has_value(); }),
                                  request_.location().name()));
    if (!IsInRange(skipped_bytes)) return absl::OkStatus();
    const uint64_t start_offset = request_.context().text_offset();
    while (true) {
      uint64_t offset = parser.GetOffset() - start_offset;
      const bool is_consumed = IsInRange(offset) && parser.ReadNormalizedRecord(/*text=*/nullptr);
      if (!is_consumed) {
        FF_ASSIGN_OR_RETURN(const bool has_record, parser.FindRecord());
        result.set_ends_lane(!has_record);
        offset = parser.GetOffset() - start_offset;
        if (!has_record || !IsInRange(offset)) return absl::OkStatus();
      }
      AddCheckpoint(offset, result);
      RecordSummary record = AddHeader(parser, result);
      absl::Status status = is_consumed ? absl::OkStatus() : parser.ReadRecord(/*text=*/nullptr);
      record.size = parser.GetLastRecordSize();
      AppendRecordSummary(records_, record);
      if (!status.ok()) {
        result.mutable_error()->set_is_in_last_record(true);
        return status;
      }
    }
  }

  void AddCheckpoint(uint64_t record_offset, proto::ScanResult& result) {
    const auto precedes_record = [&](size_t index) {
      return index < pending_checkpoints_.size() &&
             pending_checkpoints_[index].text_offset <= record_offset;
    };
    if (pending_checkpoints_.empty() || !precedes_record(0)) return;
    while (precedes_record(1)) pending_checkpoints_.pop_front();
    if (result.record_count() == 0) result.set_first_record_offset(record_offset);
    proto::ScanResult::Checkpoint& checkpoint = *result.add_checkpoints();
    *checkpoint.mutable_position() = EncodePosition(pending_checkpoints_.front().position);
    checkpoint.set_skipped_bytes(record_offset - pending_checkpoints_.front().text_offset);
    checkpoint.set_record_index(result.record_count());
    pending_checkpoints_.pop_front();
  }

  RecordSummary AddHeader(const RecordParser& parser, proto::ScanResult& result) const {
    const std::string_view name = parser.GetTemplateName();
    if (result.record_count() == 0) *result.mutable_first_name() = name;
    RecordSummary record{.repeats_name = name == result.last_name()};
    *result.mutable_last_name() = name;
    result.set_record_count(result.record_count() + 1);
    for (const std::string& glob : request_.header_globs()) {
      if (MatchesGlob(glob, std::string(parser.GetHeader()))) record.glob_matches = kHeaderGlobBit;
    }
    for (int index = 0; index < request_.name_globs_size(); ++index) {
      if (MatchesGlob(request_.name_globs(index), result.last_name())) {
        record.glob_matches |= GetNameGlobBit(index);
      }
    }
    return record;
  }

  const proto::ScanRequest& request_;
  std::deque<TextPosition> pending_checkpoints_;  // No record has followed them yet.
  uint64_t last_checkpoint_offset_ = 0;
  std::optional<TextPosition> end_;
  MemberSummary end_member_;
  std::string records_;
};

// Reads no further chunk, which a stream might not have yet.
absl::Status ShrinkCheckpoints(std::span<const SharedBytes> chunks, uint64_t first_chunk_index,
                               proto::ScanResult& result) {
  const auto get_chunk = [&](uint64_t chunk_index) -> absl::StatusOr<SharedBytes> {
    if (chunk_index - first_chunk_index >= chunks.size()) return absl::CancelledError();
    return chunks[chunk_index - first_chunk_index];
  };
  for (proto::ScanResult::Checkpoint& checkpoint : *result.mutable_checkpoints()) {
    FF_ASSIGN_OR_RETURN(GzipPosition position, DecodePosition(checkpoint.position()));
    ClearUnusedWindowBytes(position, [&] { return OpenChunks(get_chunk, position); });
    *checkpoint.mutable_position() = EncodePosition(position);
  }
  return absl::OkStatus();
}

// Looks for a member near the end first, since a file with small members needs no other bytes.
absl::StatusOr<proto::ScanResult> TraceWindow(const proto::ScanRequest& request,
                                              const RangeReader& read_range,
                                              const RangeKeeper& keep_range) {
  const uint64_t lane_bytes = request.location().size_bytes();
  const uint64_t end_offset = std::min(request.end_offset(), lane_bytes);
  const uint64_t begin_offset = std::min(request.start().bit_offset() / 8, end_offset);
  const size_t size = std::min(end_offset + kMaxEntryPointDistance, lane_bytes) - begin_offset;
  const auto buffer = std::make_unique_for_overwrite<char[]>(size);

  uint64_t offset = end_offset - std::min(end_offset - begin_offset, kMaxEntryPointDistance);
  const std::span tail = std::span(buffer.get(), size).subspan(offset - begin_offset);
  FF_RETURN_IF_ERROR(read_range(offset, tail));
  auto trace = TraceFromLastMember({tail.data(), tail.size()}, end_offset - offset);
  if (!trace.has_value()) {
    offset = begin_offset;
    FF_RETURN_IF_ERROR(read_range(offset, {buffer.get(), tail.data()}));
    trace = TraceFromFirstEntryPoint({buffer.get(), size}, end_offset - offset);
    if (keep_range) keep_range(offset, {buffer.get(), size});
  }
  proto::ScanResult result;
  if (!trace.has_value()) return result;
  trace->end.bit_offset += 8 * offset;
  result.mutable_trace()->set_start_bit_offset(trace->start_bit_offset + 8 * offset);
  *result.mutable_trace()->mutable_end() = EncodePosition(trace->end);
  result.mutable_trace()->set_symbols(CompressZstdFrame(
      {reinterpret_cast<const char*>(trace->symbols.data()), 2 * trace->symbols.size()}));
  return result;
}

}  // namespace

absl::Status CheckTaskBytes(uint64_t lane_bytes, bool is_gzip) {
  const uint64_t max_bytes = uint64_t{is_gzip ? 500U : 2000U} << 20;
  if (lane_bytes <= max_bytes) return absl::OkStatus();
  return absl::OutOfRangeError(absl::StrFormat(
      "a task exceeds the limit of %d %s, because no cut can divide a record, records of one name "
      "or a batch of the program; give the reads distinct names, or lower the batch size (-K for "
      "bwa mem)",
      max_bytes, is_gzip ? "compressed bytes" : "bytes of text"));
}

absl::StatusOr<proto::ScanResult> ScanRecords(const proto::ScanRequest& request,
                                              const ChunkSource& source) {
  FF_ASSIGN_OR_RETURN(const GzipPosition start, DecodePosition(request.start()));
  const uint64_t skipped_bytes =
      request.has_context()
          ? request.context().skipped_bytes()
          : RangeScanner(request, std::cref(source), start).GuessFirstRecord().value_or(UINT64_MAX);

  proto::ScanResult result;
  std::vector<SharedBytes> gzip_chunks;
  const auto read_chunk = [&](uint64_t chunk_index) -> absl::StatusOr<SharedBytes> {
    FF_RETURN_IF_ERROR(
        CheckTaskBytes(result.chunk_checksums_size() * kInputBlockBytes, request.is_gzip()));
    FF_ASSIGN_OR_RETURN(SharedBytes chunk, source(chunk_index));
    result.add_chunk_checksums(ComputeChunkChecksum(chunk.bytes));
    result.add_chunk_header_counts(result.record_count());
    if (request.is_gzip() &&
        chunk_index * kInputBlockBytes < request.end_offset() + kMaxEntryPointDistance) {
      gzip_chunks.push_back(chunk);
    }
    return chunk;
  };
  RangeScanner(request, read_chunk, start).SummarizeRecords(skipped_bytes, result);
  FF_RETURN_IF_ERROR(ShrinkCheckpoints(gzip_chunks, GetChunkIndex(start.bit_offset), result));
  return result;
}

absl::StatusOr<proto::ScanResult> RunScanRequest(const proto::ScanRequest& request,
                                                 const RangeReader& read_range,
                                                 const RangeKeeper& keep_range) {
  if (request.traces_window()) return TraceWindow(request, read_range, keep_range);
  absl::Status read_status;
  const auto read_and_keep_error = [&](uint64_t offset, std::span<char> bytes) {
    if (read_status.ok()) read_status = read_range(offset, bytes);
    return read_status;
  };
  absl::StatusOr<proto::ScanResult> result =
      ScanRecords(request, CreateChunkSource(read_and_keep_error, request.location().size_bytes(),
                                             request.end_offset() + 1));
  FF_RETURN_IF_ERROR(read_status);
  return result;
}

}  // namespace flockfork
