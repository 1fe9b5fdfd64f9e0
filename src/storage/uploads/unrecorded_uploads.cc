#include "storage/uploads/unrecorded_uploads.h"

#include <tinyxml2.h>

#include "output/output_path.h"
#include "storage/s3_output.h"
#include "storage/s3_request.h"
#include "storage/url.h"

namespace flockfork {
namespace {

std::string GetChildText(const tinyxml2::XMLElement& element, const char* name) {
  const tinyxml2::XMLElement* const child = element.FirstChildElement(name);
  return child != nullptr && child->GetText() != nullptr ? child->GetText() : "";
}

// MinIO lists uploads only by their whole key.
absl::Status AbortEmptyUploads(const std::string& url, const StorageAccess& access) {
  const std::string key = url.substr(url.find('/', std::size("s3://")) + 1);
  FF_ASSIGN_OR_RETURN(HttpRequest request, MakeS3Request("GET", url, access.credentials,
                                                         {{"uploads", ""}, {"prefix", key}}));
  request.is_first_contact = true;  // Each retry of a job whose server is down comes here.
  FF_ASSIGN_OR_RETURN(const HttpResponse response,
                      SendS3Request(request, RequireXmlRoot("ListMultipartUploadsResult"), access));
  FF_RETURN_IF_ERROR(CheckS3Response(response, access.credentials));
  tinyxml2::XMLDocument document;
  document.Parse(response.body.data(), response.body.size());
  for (const tinyxml2::XMLElement* upload = document.RootElement()->FirstChildElement("Upload");
       upload != nullptr; upload = upload->NextSiblingElement("Upload")) {
    if (GetChildText(*upload, "Key") != key) continue;
    proto::Destination destination;
    destination.set_name(url);
    destination.mutable_s3_upload()->set_upload_id(GetChildText(*upload, "UploadId"));
    const std::optional<StoredParts> parts =
        ListS3Parts(destination, access).value_or(std::nullopt);
    if (parts.has_value() && parts->empty()) {
      FF_RETURN_IF_ERROR(AbortDestination(destination, access));
    }
  }
  return absl::OkStatus();
}

}  // namespace

void AbortUnrecordedUploads(const std::string& output_name,
                            std::span<const std::string> side_output_names,
                            const StorageAccess& access) {
  for (const std::string& name : side_output_names) {
    if (IsS3Url(name)) AbortEmptyUploads(name, access).IgnoreError();
  }
  if (!IsS3Url(output_name) || !AbortEmptyUploads(output_name, access).ok()) return;
  for (const std::string& url : ListIndexPaths(output_name)) {
    if (!AbortEmptyUploads(url, access).ok()) return;
  }
}

}  // namespace flockfork
