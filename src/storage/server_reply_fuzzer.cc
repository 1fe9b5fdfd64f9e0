// Reads an S3 object and writes another, while the statuses, headers and XML of the server's
// replies are edited. This file replaces http_client.cc at link time, so no request reaches a
// socket.

#include <absl/strings/str_split.h>

#include "base/testing/fuzz_edits.h"
#include "storage/http_client.h"
#include "storage/s3_output.h"
#include "storage/url_input.h"

namespace flockfork {
namespace {

constexpr char kUrl[] = "s3://bucket/out.bam";
constexpr char kObject[] = "ACGT";
constexpr int kStatusCodes[] = {200, 206, 202, 403, 404, 412, 416, 501};
// Has the elements of each kind of successful reply.
constexpr char kResultXml[] =
    "<Result><UploadId>u</UploadId><IsTruncated>true</IsTruncated>"
    "<NextPartNumberMarker>1</NextPartNumberMarker>"
    "<Part><PartNumber>1</PartNumber><ETag>&quot;e&quot;</ETag></Part>"
    "<Upload><Key>out.bam</Key><UploadId>u</UploadId></Upload></Result>";
constexpr char kErrorXml[] = "<Error><Code>NoSuchUpload</Code><Message>m.</Message></Error>";

std::string_view remaining_input;

void CheckInput(bool is_unedited) {
  const StorageAccess access;
  const absl::StatusOr<UrlDescription> description = DescribeUrl(kUrl, access);
  std::string bytes(std::size(kObject) - 1, '\0');
  const bool is_read =
      description.ok() && ReadUrlRange(description->location, 0, bytes, access).ok();
  FF_CHECK(!is_unedited || (is_read && bytes == kObject));

  AbortEmptyUploads(kUrl, access).IgnoreError();
  proto::Destination destination;
  destination.set_name(kUrl);
  if (!BeginS3Output(destination, access).ok()) return;
  const std::unique_ptr<DestinationStorage> output = OpenS3Output(destination, access);
  const absl::Status status = output->CommitParts({}, {".bai", "index"});
  FF_CHECK(!is_unedited || status.ok());
  proto::Destination successor = destination;
  output->TransferParts(successor).IgnoreError();
}

}  // namespace

absl::StatusOr<HttpResponse> SendHttpRequest(const HttpRequest& request,
                                             const StorageAccess& /*access*/) {
  const bool is_download = request.consume_body != nullptr;
  const size_t status_index = TakeFuzzByte(remaining_input) ^ (is_download ? 1 : 0);
  HttpResponse response{kStatusCodes[status_index % std::size(kStatusCodes)]};
  const std::string headers = ApplyFuzzEdits(
      "etag:\"e\"\ncontent-range:bytes 0-3/4\ncontent-length:4\nlast-modified:1", remaining_input);
  response.headers = absl::StrSplit(headers, absl::ByAnyChar(":\n"));
  const char* const content = is_download ? kObject : kResultXml;
  const std::string body =
      ApplyFuzzEdits(response.IsSuccess() ? content : kErrorXml, remaining_input);
  response.body_bytes = body.size();
  if (is_download && response.IsSuccess()) {
    request.consume_body(response, 0, body);
  } else {
    response.body = body;
  }
  if (request.is_temporary_error(response)) return absl::UnavailableError("temporary error");
  return response;
}

}  // namespace flockfork

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  flockfork::remaining_input = {reinterpret_cast<const char*>(data), size};
  flockfork::CheckInput(/*is_unedited=*/size == 0);
  return 0;
}
