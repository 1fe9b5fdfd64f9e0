#include "storage/url_identity.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <vector>

#include "storage/url.h"

namespace flockfork {
namespace {

// The parameters of each kind of signature, in any case. The first one identifies the kind.
constexpr std::array kSignatureParameters = {
    "X-Amz-Signature X-Amz-Algorithm X-Amz-Credential X-Amz-Date X-Amz-Expires "
    "X-Amz-Security-Token X-Amz-SignedHeaders",
    "X-Goog-Signature X-Goog-Algorithm X-Goog-Credential X-Goog-Date X-Goog-Expires "
    "X-Goog-SignedHeaders",
    "AWSAccessKeyId Signature Expires x-amz-security-token",
    "GoogleAccessId Signature Expires",
    "Key-Pair-Id Signature Expires Policy",
    "sv sig se sp spr sr st si sip ske skoid sks skt sktid skv"};

std::string RemovePassword(const std::string& url) {
  const size_t authority_start = url.find("://") + 3;
  const size_t user_end = url.rfind('@', url.find('/', authority_start));
  const size_t password_start = url.find(':', authority_start);
  if (user_end == std::string::npos || password_start > user_end) return url;
  return url.substr(0, password_start) + url.substr(user_end);
}

std::string DecodePercentEscapes(const std::string& text) {
  std::string decoded_text;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const std::string digits = text.substr(offset + 1, 2);
    if (text[offset] == '%' && digits.size() == 2 && absl::c_all_of(digits, absl::ascii_isxdigit)) {
      decoded_text += absl::HexStringToBytes(digits);
      offset += digits.size();
    } else {
      decoded_text += text[offset];
    }
  }
  return decoded_text;
}

// Servers that store objects as files ignore repeated slashes, "." and "..".
std::string NormalizeKey(const std::string& key) {
  return std::filesystem::path("/." + key).lexically_normal();
}

// Returns the host or the bucket in lower case, and the rest from its slash on.
std::pair<std::string, std::string> SplitUrl(const std::string& url) {
  const size_t start = url.find("://") + 3;
  const size_t end = std::min(url.find('/', start), url.size());
  return {absl::AsciiStrToLower(url.substr(start, end - start)), url.substr(end)};
}

}  // namespace

std::string RemoveUrlSignature(const std::string& url) {
  if (!IsHttpUrl(url)) return url;
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(url.substr(0, url.find('#')), absl::MaxSplits('?', 1));
  std::vector<std::string> parameters = absl::StrSplit(parts.second, '&', absl::SkipEmpty());
  const auto get_name = [](const std::string& text) {
    return absl::AsciiStrToLower(text.substr(0, text.find('=')));
  };
  for (const char* name_list : kSignatureParameters) {
    const std::vector<std::string> names = absl::StrSplit(absl::AsciiStrToLower(name_list), ' ');
    if (std::ranges::find(parameters, names.front(), get_name) == parameters.end()) continue;
    std::erase_if(parameters, [&](const std::string& parameter) {
      return absl::c_linear_search(names, get_name(parameter));
    });
  }
  return absl::StrCat(RemovePassword(parts.first), parameters.empty() ? "" : "?",
                      absl::StrJoin(parameters, "&"));
}

bool MayNameS3Object(const std::string& url, const std::string& s3_url) {
  if (!IsUrl(url) || !IsS3Url(s3_url)) return false;
  const auto [bucket, key] = SplitUrl(s3_url);
  const auto [host, path] = SplitUrl(RedactUrl(url));
  if (IsS3Url(url)) return host == bucket && NormalizeKey(path) == NormalizeKey(key);
  const std::string normal_path = NormalizeKey(DecodePercentEscapes(path));
  return normal_path == "/" + bucket + NormalizeKey(key) ||
         (host.starts_with(bucket + ".") && normal_path == NormalizeKey(key));
}

}  // namespace flockfork
