// Decodes arbitrary bytes as a payload, and as the text inside a payload. The second checks the
// worker's parser, with its fast path, against the line-by-line parser.

#include "genomics/reads/record_parser.h"
#include "genomics/reads/task_payload.h"

namespace flockfork {
namespace {

absl::StatusOr<std::string> NormalizeByLines(std::string_view text) {
  StringSource source(text);
  RecordParser parser("task payload", source, /*is_file_start=*/false);
  std::string normalized_text;
  absl::StatusOr<bool> has_record;
  while ((has_record = parser.FindRecord()).value_or(false)) {
    FF_RETURN_IF_ERROR(parser.ReadRecord(&normalized_text));
  }
  FF_RETURN_IF_ERROR(has_record.status());
  return normalized_text;
}

void CheckDecoder(const std::string& bytes) {
  DecodeTaskPayload(bytes).IgnoreError();
  const auto texts = DecodeTaskPayload(EncodeTextPayload({&bytes, 1}).JoinParts());
  const absl::StatusOr<std::string> expected_text = NormalizeByLines(bytes);
  FF_CHECK(texts.status() == expected_text.status());
  FF_CHECK(!texts.ok() || *texts == std::vector{*expected_text});
}

}  // namespace
}  // namespace flockfork

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  flockfork::CheckDecoder({reinterpret_cast<const char*>(data), size});
  return 0;
}
