#include "storage/uploads/presigned_request.h"

#include <absl/strings/escaping.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <array>

#include "storage/s3_request.h"

namespace flockfork {
namespace {

std::string ComputeHmac(const std::string& key, const std::string& text) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
       reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data(), nullptr);
  return {digest.begin(), digest.end()};
}

}  // namespace

void PresignS3Request(HttpRequest& request, const proto::StorageCredentials& credentials,
                      absl::Time server_time, Duration lifetime) {
  const size_t host_index = request.url.find("//") + 2;
  const size_t path_index = request.url.find('/', host_index);
  const std::string host = request.url.substr(host_index, path_index - host_index);
  const std::string time = absl::FormatTime("%Y%m%dT%H%M%SZ", server_time, absl::UTCTimeZone());
  std::string key = "AWS4" + credentials.secret_access_key();
  std::string scope;
  for (const std::string& field : {time.substr(0, time.find('T')), request.s3_region,
                                   std::string("s3"), std::string("aws4_request")}) {
    key = ComputeHmac(key, field);
    absl::StrAppend(&scope, scope.empty() ? "" : "/", field);
  }
  S3Query fields = {{"X-Amz-Algorithm", "AWS4-HMAC-SHA256"},
                    {"X-Amz-Credential", absl::StrCat(credentials.access_key_id(), "/", scope)},
                    {"X-Amz-Date", time},
                    {"X-Amz-Expires", absl::StrCat(lifetime / 1s)},
                    {"X-Amz-SignedHeaders", "host"}};
  if (!credentials.session_token().empty()) {
    fields["X-Amz-Security-Token"] = credentials.session_token();
  }
  const std::string query = FormatS3Query(fields);
  const std::string canonical_request =
      absl::StrFormat("%s\n%s\n%s\nhost:%s\n\nhost\nUNSIGNED-PAYLOAD", request.method,
                      request.url.substr(path_index), query, host);
  const std::string signature = ComputeHmac(
      key,
      absl::StrFormat("AWS4-HMAC-SHA256\n%s\n%s\n%s", time, scope, HashBody(canonical_request)));
  absl::StrAppend(&request.url, "?", query, "&X-Amz-Signature=", absl::BytesToHexString(signature));
  request.headers = {"Host: " + host};
  request.is_presigned = true;
}

}  // namespace flockfork
