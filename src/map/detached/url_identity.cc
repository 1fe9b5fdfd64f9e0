#include "map/detached/url_identity.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <vector>

#include "storage/url.h"

namespace flockfork {
namespace {

// The parameters of each kind of signature. The first one identifies the kind.
constexpr std::array kSignatureParameters = {
    "X-Amz-Signature X-Amz-Algorithm X-Amz-Credential X-Amz-Date X-Amz-Expires "
    "X-Amz-Security-Token X-Amz-SignedHeaders",
    "X-Goog-Signature X-Goog-Algorithm X-Goog-Credential X-Goog-Date X-Goog-Expires "
    "X-Goog-SignedHeaders",
    "AWSAccessKeyId Signature Expires x-amz-security-token",
    "GoogleAccessId Signature Expires",
    "Key-Pair-Id Signature Expires Policy",
    "sv sig se sp spr sr st ske skoid sks skt sktid skv"};

}  // namespace

std::string RemoveUrlSignature(const std::string& url) {
  const std::string request = url.substr(0, url.find('#'));
  const size_t query_offset = request.find('?');
  if (!IsHttpUrl(url) || query_offset == std::string::npos) return RedactUrl(url);
  std::vector<std::string> parameters = absl::StrSplit(request.substr(query_offset + 1), '&');
  const auto get_name = [](const std::string& text) { return text.substr(0, text.find('=')); };
  for (const char* name_list : kSignatureParameters) {
    const std::vector<std::string> names = absl::StrSplit(name_list, ' ');
    if (std::ranges::find(parameters, names.front(), get_name) == parameters.end()) continue;
    std::erase_if(parameters, [&](const std::string& parameter) {
      return absl::c_linear_search(names, get_name(parameter));
    });
  }
  return absl::StrCat(RedactUrl(url), parameters.empty() ? "" : "?",
                      absl::StrJoin(parameters, "&"));
}

}  // namespace flockfork
