// Scans arbitrary bytes, as text and as gzip, whole and as two ranges. The two must agree with each
// other and with the line-by-line parser, which has no fast path.

#include "genomics/compression/window_tracer.h"
#include "genomics/reads/lane_spool.h"
#include "genomics/reads/range_joiner.h"
#include "genomics/reads/record_parser.h"

namespace flockfork {
namespace {

// The number of valid records, and the error that follows them.
using Outcome = std::pair<uint64_t, std::string>;

Outcome ParseByLines(const ChunkSource& source, bool is_gzip) {
  RangeDecoder decoder(source, is_gzip, {});
  RecordParser parser("", decoder);
  while (true) {
    const absl::StatusOr<bool> has_record = parser.FindRecord();
    const absl::Status status =
        has_record.value_or(false) ? parser.ReadRecord(/*text=*/nullptr) : has_record.status();
    if (!status.ok() || !*has_record) return Outcome(parser.GetRecordIndex(), status.message());
  }
}

Outcome ScanInRanges(const ChunkSource& source, bool is_gzip, uint64_t range_bytes) {
  proto::ScanRequest request;
  request.set_is_gzip(is_gzip);
  request.set_is_compressed(is_gzip);
  request.mutable_context();
  while (true) {
    request.set_end_offset(request.start().bit_offset() / 8 + range_bytes);
    const proto::ScanResult result = ScanRecords(request, source).value();
    proto::ScanRequest speculation = request;
    speculation.clear_context();
    proto::ScanResult guess = ScanRecords(speculation, source).value();
    if (request.start().bit_offset() > 0 && AdoptScanResult(request.context(), is_gzip, guess)) {
      FF_CHECK(!result.has_error() && guess.records() == result.records());
      FF_CHECK(result.ends_lane() ||
               guess.end_context().SerializeAsString() == result.end_context().SerializeAsString());
    }
    if (IsLastResult(result)) {
      return {request.context().record_index() + result.record_count() -
                  (result.error().is_in_last_record() ? 1 : 0),
              result.error().message()};
    }
    AdvanceRequest(request, result);
  }
}

void CheckScans(std::string_view bytes, bool is_gzip, uint64_t range_bytes) {
  const ChunkSource source = [bytes](uint64_t chunk_index) {
    return SharedBytes{
        bytes.substr(std::min(bytes.size(), chunk_index * kInputBlockBytes), kInputBlockBytes)};
  };
  FF_CHECK(ScanInRanges(source, is_gzip, range_bytes) == ParseByLines(source, is_gzip));
}

void CheckInput(const std::string& bytes) {
  const size_t half_size = bytes.size() / 2;
  // A range of text ends in the middle of the bytes.
  const size_t padding_bytes =
      RangeDecoder::kTextPieceBytes - half_size % RangeDecoder::kTextPieceBytes;
  CheckScans(std::string(padding_bytes - 1, ' ') + "\n" + bytes, /*is_gzip=*/false, 1);
  CheckScans(bytes, /*is_gzip=*/true, half_size / 2);
  TraceFromFirstEntryPoint(bytes, half_size);
  TraceFromLastMember(bytes, half_size);
}

}  // namespace
}  // namespace flockfork

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  flockfork::CheckInput({reinterpret_cast<const char*>(data), size});
  return 0;
}
