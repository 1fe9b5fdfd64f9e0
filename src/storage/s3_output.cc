#include "storage/s3_output.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <openssl/evp.h>
#include <tinyxml2.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <thread>

#include "base/random.h"
#include "base/sleep.h"
#include "storage/s3_request.h"
#include "storage/uploads/s3_object.h"

namespace flockfork {
namespace {

constexpr uint64_t kMinPartBytes = uint64_t{5} << 20;
constexpr uint64_t kMaxPartBytes = uint64_t{5} << 30;
constexpr uint32_t kMaxPartCount = 10'000;
// MinIO sends no byte during a completion, and drops all parts if the client disconnects. So this
// timeout is only for a server that hangs although its host answers.
constexpr Duration kCompletionTimeout = 600s;
constexpr Duration kCompletionTimeoutPerPart = 1s;
constexpr Duration kPublicationPollInterval = 10s;
constexpr char kConflictText[] = "a concurrent request has ended the upload";

// MD5 is slower than the network, so parts have it only once a server has asked for it.
ABSL_CONST_INIT std::atomic<bool> sends_content_md5 = false;

std::string FormatContentMd5(std::string_view bytes) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned int digest_bytes = 0;
  EVP_Digest(bytes.data(), bytes.size(), digest.data(), &digest_bytes, EVP_md5(), nullptr);
  return "Content-MD5: " +
         absl::Base64Escape({reinterpret_cast<const char*>(digest.data()), digest_bytes});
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

// Adds the parts of one page of ListParts.
void ParseStoredParts(const std::string& xml, StoredParts& parts) {
  tinyxml2::XMLDocument document;
  if (document.Parse(xml.data(), xml.size()) != 0 || document.RootElement() == nullptr) return;
  for (const tinyxml2::XMLElement* part = document.RootElement()->FirstChildElement("Part");
       part != nullptr; part = part->NextSiblingElement("Part")) {
    const tinyxml2::XMLElement* const number = part->FirstChildElement("PartNumber");
    const tinyxml2::XMLElement* const etag = part->FirstChildElement("ETag");
    const tinyxml2::XMLElement* const size = part->FirstChildElement("Size");
    if (number == nullptr || size == nullptr || etag == nullptr || etag->GetText() == nullptr) {
      continue;
    }
    proto::PartReceipt& receipt = parts[number->UnsignedText() - 1];
    receipt.set_size_bytes(size->Unsigned64Text());
    receipt.set_etag(etag->GetText());
  }
}

class S3Output final : public DestinationStorage {
 public:
  S3Output(const proto::Destination& destination, const StorageAccess& access,
           std::string commit_condition = "")
      : destination_(destination),
        upload_(destination.s3_upload()),
        access_(access),
        commit_condition_(std::move(commit_condition)) {}

  absl::StatusOr<std::string> WritePart(uint32_t part_index, uint64_t offset,
                                        std::string_view bytes) const override {
    FF_ASSIGN_OR_RETURN(
        HttpRequest request,
        MakeUploadRequest("PUT", {{"partNumber", absl::StrCat(part_index + 1)}}, bytes));
    const bool has_content_md5 = sends_content_md5;
    if (has_content_md5) request.headers.push_back(FormatContentMd5(bytes));
    FF_ASSIGN_OR_RETURN(const HttpResponse response, SendS3Request(request, HasEtag, access_));
    // As for a bucket with Object Lock.
    if (!has_content_md5 && response.status_code == 400 &&
        absl::StrContains(absl::AsciiStrToLower(response.body), "md5")) {
      sends_content_md5 = true;
      return WritePart(part_index, offset, bytes);
    }
    FF_RETURN_IF_ERROR(CheckUploadResponse(response));
    return response.GetHeader("etag");
  }

  absl::Status CommitParts(std::span<const proto::PartReceipt> parts,
                           const OutputIndex& /*index*/) const override {
    const std::string part_list = FormatPartList(parts);
    FF_ASSIGN_OR_RETURN(HttpRequest request, MakeUploadRequest("POST", {}, part_list));
    request.timeouts.slow_reply =
        kCompletionTimeout + std::ssize(parts) * kCompletionTimeoutPerPart;
    if (!commit_condition_.empty()) request.headers.push_back(commit_condition_);
    const absl::Status status = SendCompletion(request);
    if (status.ok()) return status;
    // An earlier attempt, whose reply was lost, or another process may have completed it.
    FF_ASSIGN_OR_RETURN(const bool is_published, IsPublished());
    return is_published ? absl::OkStatus() : status;
  }

  absl::Status DeleteParts() const override {
    FF_ASSIGN_OR_RETURN(const HttpRequest request, MakeUploadRequest("DELETE"));
    const absl::Status status = CallUpload(request, HasNoContent).status();
    return absl::IsAborted(status) ? absl::OkStatus() : status;
  }

  // An upload has no owner, so only its abort fences the earlier epochs.
  absl::StatusOr<bool> FenceParts() const override {
    FF_RETURN_IF_ERROR(DeleteParts());
    return IsPublished();
  }

  absl::StatusOr<std::optional<StoredParts>> ListParts() const {
    StoredParts parts;
    for (std::string marker = "0";;) {
      FF_ASSIGN_OR_RETURN(const HttpRequest request,
                          MakeUploadRequest("GET", {{"part-number-marker", marker}}));
      const auto response = CallUpload(request, RequireXmlRoot("ListPartsResult"));
      if (absl::IsFailedPrecondition(response.status())) return std::nullopt;
      FF_RETURN_IF_ERROR(response.status());
      const size_t earlier_count = parts.size();
      ParseStoredParts(response->body, parts);
      if (FindXmlText(response->body, "IsTruncated") != "true") return parts;
      if (parts.size() == earlier_count) return std::nullopt;
      marker = FindXmlText(response->body, "NextPartNumberMarker");
    }
  }

 private:
  absl::StatusOr<HttpRequest> MakeUploadRequest(const std::string& method, S3Query query = {},
                                                std::string_view body = {}) const {
    query["uploadId"] = upload_.upload_id();
    return MakeS3Request(method, destination_.name(), access_.credentials, query, body);
  }

  absl::Status CheckUploadResponse(const HttpResponse& response) const {
    const absl::Status status = CheckS3Response(response, access_.credentials);
    const std::string code = FindS3ErrorCode(response);
    // Ceph calls an ended upload a missing key.
    if (code == "NoSuchUpload" || code == "NoSuchKey" || code == "NoSuchBucket") {
      return absl::AbortedError(status.message());
    }
    if (code == "InvalidPart") return absl::DataLossError(status.message());
    if (response.status_code == 409 && !IsHostStorageError(status)) {
      return absl::AbortedError(absl::StrCat(kConflictText, ": ", status.message()));
    }
    const bool may_be_refused_condition =
        !commit_condition_.empty() &&
        std::ranges::count(std::array{400, 412, 501}, response.status_code) > 0;
    return may_be_refused_condition ? absl::AlreadyExistsError(status.message()) : status;
  }

  absl::StatusOr<HttpResponse> CallUpload(const HttpRequest& request,
                                          const ReplyCheck& is_complete) const {
    FF_ASSIGN_OR_RETURN(HttpResponse response, SendS3Request(request, is_complete, access_));
    FF_RETURN_IF_ERROR(CheckUploadResponse(response));
    return response;
  }

  // Returns Cancelled once the object is published, since the reply can be lost without an error.
  absl::Status SendCompletion(const HttpRequest& request) const {
    std::stop_source stop_source;
    const std::stop_callback forward_stop(access_.stop_token, [&] { stop_source.request_stop(); });
    const std::jthread poller([&](const std::stop_token& stop_token) {
      const StorageAccess access{.credentials = access_.credentials, .stop_token = stop_token};
      while (SleepUnlessStopped(kPublicationPollInterval, stop_token)) {
        if (S3Output(destination_, access).IsPublished().value_or(false))
          stop_source.request_stop();
      }
    });
    const StorageAccess access{.credentials = access_.credentials,
                               .stop_token = stop_source.get_token()};
    return S3Output(destination_, access, commit_condition_)
        .CallUpload(request, RequireXmlRoot("CompleteMultipartUploadResult"))
        .status();
  }

  absl::StatusOr<bool> IsPublished() const {
    FF_ASSIGN_OR_RETURN(const S3ObjectInfo object, InspectS3Object(destination_.name(), access_));
    return object.object_id == upload_.object_id();
  }

  const proto::Destination& destination_;
  const proto::Destination::S3Upload& upload_;
  const StorageAccess& access_;
  const std::string commit_condition_;
};

}  // namespace

absl::Status BeginS3Output(proto::Destination& destination, const StorageAccess& access) {
  proto::Destination::S3Upload& upload = *destination.mutable_s3_upload();
  if (upload.object_id().empty()) {
    upload.set_object_id(absl::StrFormat("%016x", GenerateRandom<uint64_t>()));
  }
  FF_ASSIGN_OR_RETURN(HttpRequest request, MakeS3Request("POST", destination.name(),
                                                         access.credentials, {{"uploads", ""}}));
  request.headers.push_back(absl::StrCat(kObjectIdHeader, ": ", upload.object_id()));
  if (destination.has_index()) request.headers.push_back(absl::StrCat(kIndexFlagHeader, ": 1"));
  request.is_first_contact = true;
  const auto has_upload_id = [](const HttpResponse& response) {
    return !FindXmlText(response.body, "UploadId").empty();
  };
  FF_ASSIGN_OR_RETURN(const HttpResponse response, SendS3Request(request, has_upload_id, access));
  FF_RETURN_IF_ERROR(CheckS3Response(response, access.credentials));
  upload.set_upload_id(FindXmlText(response.body, "UploadId"));
  upload.set_has_private_server(response.has_private_server);
  destination.set_part_alignment_bytes(1);
  destination.set_min_part_bytes(kMinPartBytes);
  destination.set_max_part_bytes(kMaxPartBytes);
  destination.set_max_part_count(kMaxPartCount);
  return absl::OkStatus();
}

bool IsUploadConflict(const absl::Status& status) {
  return absl::IsAborted(status) && absl::StrContains(status.message(), kConflictText);
}

std::unique_ptr<DestinationStorage> OpenS3Output(const proto::Destination& destination,
                                                 const StorageAccess& access,
                                                 const std::string& commit_condition) {
  return std::make_unique<S3Output>(destination, access, commit_condition);
}

absl::StatusOr<std::optional<StoredParts>> ListS3Parts(const proto::Destination& destination,
                                                       const StorageAccess& access) {
  return S3Output(destination, access).ListParts();
}

}  // namespace flockfork
