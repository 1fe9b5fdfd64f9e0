#include "genomics/reads/range_joiner.h"

#include "genomics/compression/window_tracer.h"
#include "genomics/compression/zstd_frame.h"

namespace flockfork {
namespace {

// Only a scan with a context finds the record of an error, and whether a lane seems truncated.
bool NeedsContext(const proto::ScanContext& context, bool is_gzip,
                  const proto::ScanResult& result) {
  if (result.has_error()) return true;
  if (result.has_trailer()) {
    const MemberTrailer trailer{JoinMemberSummaries(DecodeMember(context.member()),
                                                    DecodeMember(result.trailer().decoded())),
                                DecodeMember(result.trailer().expected())};
    if (!trailer.IsValid()) return true;
  }
  return result.ends_lane() && is_gzip &&
         (context.member().is_bgzf() || context.header_marker() == '>');
}

}  // namespace

bool AdoptScanResult(const proto::ScanContext& context, bool is_gzip, proto::ScanResult& result) {
  if (NeedsContext(context, is_gzip, result)) return false;
  proto::ScanContext& end = *result.mutable_end_context();
  if (result.record_count() == 0) {
    if (result.ends_lane() || context.skipped_bytes() <= end.text_offset()) return false;
    end.set_skipped_bytes(context.skipped_bytes() - end.text_offset());
    end.set_header_marker(context.header_marker());
  } else if (result.first_record_offset() != context.skipped_bytes() ||
             end.header_marker() != context.header_marker()) {
    return false;
  }
  end.set_text_offset(context.text_offset() + end.text_offset());
  end.set_record_index(context.record_index() + end.record_index());
  end.set_max_fasta_line_bytes(
      std::max(context.max_fasta_line_bytes(), end.max_fasta_line_bytes()));
  *end.mutable_member() =
      EncodeMember(JoinMemberSummaries(DecodeMember(context.member()), DecodeMember(end.member())));
  return true;
}

std::optional<GzipPosition> ApplyWindowTrace(const proto::WindowTrace& trace,
                                             const std::optional<GzipPosition>& start) {
  const auto bytes = DecompressZstdFrame(trace.symbols(), 2 * kGzipWindowBytes);
  if (!trace.has_end() || !bytes.ok()) return std::nullopt;
  TracedWindow window{trace.start_bit_offset(),
                      {trace.end().bit_offset(), trace.end().is_inside_member()},
                      std::u16string(bytes->size() / 2, 0)};
  bytes->copy(reinterpret_cast<char*>(window.symbols.data()), 2 * window.symbols.size());
  return ResolveTrace(window, start);
}

}  // namespace flockfork
