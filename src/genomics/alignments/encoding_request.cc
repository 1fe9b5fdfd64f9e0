#include "genomics/alignments/encoding_request.h"

#include <nlohmann/json.hpp>

namespace flockfork {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReadExtraction::File, path, flag_mask, flags, is_compressed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReadExtraction, files, omits_unaligned_records)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EncodingRequest, format, sort_step, excluded_file_ids,
                                   fastq_mates, read_group_lines, header_line_count, is_first_task,
                                   read_group_id, read_extraction)

namespace {

// A payload without a request starts with a segment count, which never has this value.
constexpr uint64_t kRequestMagic = UINT64_MAX;

// Followed by the fields in CBOR, and by parent_output.
struct RequestHeader {
  uint64_t magic = 0;
  uint64_t field_bytes = 0;
  uint64_t parent_output_bytes = 0;
};

RequestHeader ReadHeader(std::string_view bytes) {
  RequestHeader header;
  bytes.copy(reinterpret_cast<char*>(&header), sizeof header);
  return header;
}

}  // namespace

void PrependEncodingRequest(const EncodingRequest& request, TaskPayload& payload) {
  std::string fields;
  nlohmann::json::to_cbor(request, fields);
  const RequestHeader header{kRequestMagic, fields.size(), request.parent_output.bytes.size()};
  const SharedBytes prefix =
      ShareString(std::string(reinterpret_cast<const char*>(&header), sizeof header) + fields);
  payload.parts.insert(payload.parts.begin(), {prefix.bytes, request.parent_output.bytes});
  payload.owners.insert(payload.owners.begin(), {prefix.owner, request.parent_output.owner});
}

std::string_view TakeEncodingRequest(std::string_view& payload) {
  const RequestHeader header = ReadHeader(payload);
  if (header.magic != kRequestMagic) return {};
  const std::string_view request =
      payload.substr(0, sizeof header + header.field_bytes + header.parent_output_bytes);
  payload.remove_prefix(request.size());
  return request;
}

absl::StatusOr<EncodingRequest> ParseEncodingRequest(std::string_view bytes) {
  try {
    const RequestHeader header = ReadHeader(bytes);
    const std::string_view body = bytes.substr(sizeof header);
    EncodingRequest request = nlohmann::json::from_cbor(body.substr(0, header.field_bytes));
    request.parent_output.bytes = body.substr(header.field_bytes);
    return request;
  } catch (const std::exception& error) {
    return absl::DataLossError(absl::StrFormat("an encoding request of %d bytes is malformed: %s",
                                               bytes.size(), error.what()));
  }
}

}  // namespace flockfork
