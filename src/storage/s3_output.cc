#include "storage/s3_output.h"

#include <absl/strings/str_replace.h>
#include <tinyxml2.h>

#include "base/random.h"
#include "base/sleep.h"
#include "output/output_path.h"
#include "storage/s3_request.h"

namespace flockfork {
namespace {

constexpr uint64_t kMinPartBytes = uint64_t{5} << 20;
constexpr uint64_t kMaxPartBytes = uint64_t{5} << 30;
constexpr uint32_t kMaxPartCount = 10'000;
constexpr Duration kMissingPartTimeout = 10s;
constexpr Duration kMissingPartInterval = 200ms;
constexpr char kObjectIdHeader[] = "x-amz-meta-flockfork-id";

absl::StatusOr<HttpResponse> SendCheckedRequest(const HttpRequest& request,
                                                const StorageAccess& access) {
  FF_ASSIGN_OR_RETURN(HttpResponse response, SendHttpRequest(request, access));
  FF_RETURN_IF_ERROR(CheckS3Response(response, access.credentials));
  return response;
}

std::string FormatPartList(std::span<const proto::PartReceipt> parts) {
  std::string xml = "<CompleteMultipartUpload>";
  for (const proto::PartReceipt& part : parts) {
    absl::StrAppend(&xml, "<Part><PartNumber>", part.part_index() + 1, "</PartNumber><ETag>",
                    absl::StrReplaceAll(part.etag(), {{"&", "&amp;"}, {"<", "&lt;"}}),
                    "</ETag></Part>");
  }
  return xml + "</CompleteMultipartUpload>";
}

class S3Output final : public DestinationStorage {
 public:
  S3Output(const proto::Destination& destination, const StorageAccess& access)
      : destination_(destination), upload_(destination.s3_upload()), access_(access) {}

  absl::StatusOr<std::string> WritePart(uint32_t part_index, uint64_t /*offset*/,
                                        std::string_view bytes) const override {
    FF_ASSIGN_OR_RETURN(const HttpResponse response,
                        CallUpload("PUT", {{"partNumber", absl::StrCat(part_index + 1)}}, bytes));
    return response.GetHeader("etag");
  }

  absl::Status CommitParts(std::span<const proto::PartReceipt> parts,
                           const OutputIndex& index) const override {
    std::vector<proto::PartReceipt> receipts(parts.begin(), parts.end());
    if (receipts.empty()) {  // An upload needs a part.
      FF_ASSIGN_OR_RETURN(*receipts.emplace_back().mutable_etag(), WritePart(0, 0, ""));
    }
    // MinIO hides a part while a repeated write replaces it.
    const TimePoint deadline = Clock::now() + kMissingPartTimeout;
    absl::Status status = CompleteUpload(receipts);
    while (absl::IsDataLoss(status) && Clock::now() < deadline &&
           SleepUnlessStopped(kMissingPartInterval, access_.stop_token)) {
      status = CompleteUpload(receipts);
    }
    FF_RETURN_IF_ERROR(status);
    if (index.suffix.empty()) return absl::OkStatus();
    return AddContext(PutS3Object(destination_.name() + index.suffix, index.content, access_),
                      "the object is complete, but its index is missing");
  }

  absl::Status DeleteParts() const override {
    const absl::Status status = CallUpload("DELETE").status();
    return absl::IsAborted(status) ? absl::OkStatus() : status;
  }

  absl::Status TransferParts(proto::Destination& /*successor*/) const override {
    const absl::Status status = CallUpload("GET", {{"max-parts", "1"}}).status();
    if (!absl::IsAborted(status))
      return absl::IsPermissionDenied(status) ? absl::OkStatus() : status;
    FF_ASSIGN_OR_RETURN(const bool is_published, IsPublished());
    FF_ASSIGN_OR_RETURN(const IndexEtags indexes, FindIndexes());
    return is_published && (!destination_.has_index() || !indexes.empty())
               ? absl::AlreadyExistsError("it is published")
               : absl::DataLossError("its upload has ended without a complete output");
  }

 private:
  using IndexEtags = std::map<std::string, std::string>;  // By URL.

  absl::Status CompleteUpload(std::vector<proto::PartReceipt> receipts) const {
    // While the upload exists, no successor has published it. So these indexes are older.
    FF_ASSIGN_OR_RETURN(const IndexEtags old_indexes, FindIndexes());
    FF_RETURN_IF_ERROR(CheckStoredParts(receipts));
    for (const auto& [url, etag] : old_indexes) {
      FF_RETURN_IF_ERROR(AddContext(DeleteObject(url, etag), "deleting " + url));
    }
    const absl::Status status = CallUpload("POST", {}, FormatPartList(receipts)).status();
    // The reply to an earlier attempt may have been lost.
    return status.ok() || IsPublished().value_or(false) ? absl::OkStatus() : status;
  }

  absl::StatusOr<HttpResponse> CallUpload(const std::string& method, S3Query query = {},
                                          std::string_view body = {}) const {
    query["uploadId"] = upload_.upload_id();
    FF_ASSIGN_OR_RETURN(const HttpRequest request, MakeS3Request(method, destination_.name(),
                                                                 access_.credentials, query, body));
    FF_ASSIGN_OR_RETURN(HttpResponse response, SendHttpRequest(request, access_));
    const absl::Status status = CheckS3Response(response, access_.credentials);
    if (status.ok()) return response;
    const std::string code = FindS3ErrorCode(response);
    if (code == "NoSuchUpload") return absl::AbortedError(status.message());
    if (code == "InvalidPart") return absl::DataLossError(status.message());
    if (code == "AccessDenied") return absl::PermissionDeniedError(status.message());
    return status;
  }

  absl::StatusOr<HttpResponse> FetchHeaders(const std::string& url) const {
    FF_ASSIGN_OR_RETURN(const HttpRequest request, MakeS3Request("HEAD", url, access_.credentials));
    FF_ASSIGN_OR_RETURN(HttpResponse response, SendHttpRequest(request, access_));
    // Without the permission to list the bucket, a missing object gives status 403.
    if (response.status_code != 403 && response.status_code != 404) {
      FF_RETURN_IF_ERROR(CheckS3Response(response, access_.credentials));
    }
    return response;
  }

  absl::StatusOr<bool> IsPublished() const {
    FF_ASSIGN_OR_RETURN(const HttpResponse response, FetchHeaders(destination_.name()));
    return response.GetHeader(kObjectIdHeader) == upload_.object_id();
  }

  absl::StatusOr<IndexEtags> FindIndexes() const {
    IndexEtags etags;
    for (const std::string& url : ListIndexPaths(destination_.name())) {
      FF_ASSIGN_OR_RETURN(const HttpResponse response, FetchHeaders(url));
      if (response.IsSuccess()) etags[url] = response.GetHeader("etag");
    }
    return etags;
  }

  absl::Status DeleteObject(const std::string& url, const std::string& etag) const {
    FF_ASSIGN_OR_RETURN(HttpRequest request, MakeS3Request("DELETE", url, access_.credentials));
    request.headers.push_back("If-Match: " + etag);
    FF_ASSIGN_OR_RETURN(const HttpResponse response, SendHttpRequest(request, access_));
    if (response.status_code == 404) return absl::OkStatus();
    if (response.status_code != 501) return CheckS3Response(response, access_.credentials);
    request.headers.pop_back();  // The server does not implement the condition.
    return SendCheckedRequest(request, access_).status();
  }

  // Fails before an index is deleted if the completion would fail. Where a repeated write of equal
  // bytes changes the ETag, takes the current one.
  absl::Status CheckStoredParts(std::vector<proto::PartReceipt>& receipts) const {
    std::map<uint32_t, std::string> etags;
    for (std::string marker = "0"; !marker.empty();) {
      const absl::StatusOr<HttpResponse> response =
          CallUpload("GET", {{"part-number-marker", marker}});
      if (absl::IsPermissionDenied(response.status())) return absl::OkStatus();
      FF_RETURN_IF_ERROR(response.status());
      const size_t earlier_count = etags.size();
      ParseStoredParts(response->body, etags);
      const bool continues =
          etags.size() > earlier_count && FindXmlText(response->body, "IsTruncated") == "true";
      marker = continues ? FindXmlText(response->body, "NextPartNumberMarker") : "";
    }
    for (proto::PartReceipt& receipt : receipts) {
      const std::string& etag = etags[receipt.part_index() + 1];
      if (upload_.has_random_etags() && !etag.empty()) receipt.set_etag(etag);
      if (absl::StrReplaceAll(etag, {{"\"", ""}}) !=
          absl::StrReplaceAll(receipt.etag(), {{"\"", ""}})) {
        return absl::DataLossError(
            absl::StrFormat("part %d is missing or has other bytes", receipt.part_index() + 1));
      }
    }
    return absl::OkStatus();
  }

  static void ParseStoredParts(const std::string& xml, std::map<uint32_t, std::string>& etags) {
    tinyxml2::XMLDocument document;
    if (document.Parse(xml.data(), xml.size()) != 0 || document.RootElement() == nullptr) return;
    for (const tinyxml2::XMLElement* part = document.RootElement()->FirstChildElement("Part");
         part != nullptr; part = part->NextSiblingElement("Part")) {
      const tinyxml2::XMLElement* const number = part->FirstChildElement("PartNumber");
      const tinyxml2::XMLElement* const etag = part->FirstChildElement("ETag");
      if (number != nullptr && etag != nullptr && etag->GetText() != nullptr) {
        etags[number->UnsignedText()] = etag->GetText();
      }
    }
  }

  const proto::Destination& destination_;
  const proto::Destination::S3Upload& upload_;
  const StorageAccess& access_;
};

}  // namespace

absl::Status BeginS3Output(proto::Destination& destination, const StorageAccess& access) {
  proto::Destination::S3Upload& upload = *destination.mutable_s3_upload();
  upload.set_object_id(absl::StrFormat("%016x", GenerateRandom<uint64_t>()));
  FF_ASSIGN_OR_RETURN(HttpRequest request, MakeS3Request("POST", destination.name(),
                                                         access.credentials, {{"uploads", ""}}));
  request.headers.push_back(absl::StrCat(kObjectIdHeader, ": ", upload.object_id()));
  request.is_first_contact = true;
  FF_ASSIGN_OR_RETURN(const HttpResponse response, SendCheckedRequest(request, access));
  upload.set_upload_id(FindXmlText(response.body, "UploadId"));
  if (upload.upload_id().empty()) {
    return absl::FailedPreconditionError("the reply has no UploadId; check AWS_ENDPOINT_URL");
  }
  upload.set_has_random_etags(!response.GetHeader("x-amz-server-side-encryption").empty());
  upload.set_has_private_server(response.has_private_server);
  destination.set_part_alignment_bytes(1);
  destination.set_min_part_bytes(kMinPartBytes);
  destination.set_max_part_bytes(kMaxPartBytes);
  destination.set_max_part_count(kMaxPartCount);
  return absl::OkStatus();
}

std::unique_ptr<DestinationStorage> OpenS3Output(const proto::Destination& destination,
                                                 const StorageAccess& access) {
  return std::make_unique<S3Output>(destination, access);
}

absl::Status PutS3Object(const std::string& url, std::string_view content,
                         const StorageAccess& access) {
  FF_ASSIGN_OR_RETURN(HttpRequest request,
                      MakeS3Request("PUT", url, access.credentials, {}, content));
  return SendCheckedRequest(request, access).status();
}

}  // namespace flockfork
