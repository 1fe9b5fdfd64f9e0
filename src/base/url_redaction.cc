#include "base/url_redaction.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

namespace flockfork {
namespace {

constexpr size_t kAbsent = std::string::npos;
constexpr absl::string_view kSchemeSuffix = "://";

// Returns the offset of the first "?" from `start` on, if "NAME=" follows it.
size_t FindQueryParameter(const std::string& text, size_t start) {
  const size_t offset = text.find('?', start);
  if (offset == kAbsent) return kAbsent;
  size_t end = offset + 1;
  while (absl::ascii_isalnum(text[end]) || text[end] == '-' || text[end] == '_') ++end;
  return end > offset + 1 && text[end] == '=' ? offset : kAbsent;
}

size_t FindNextAuthority(const std::string& text, size_t start) {
  const size_t offset = text.find(kSchemeSuffix.data(), start);
  return offset == kAbsent ? kAbsent : offset + kSchemeSuffix.size();
}

// A name such as sample:lane@run/step has no domain, address or port.
bool StartsWithPasswordAndHost(const std::string& text) {
  const size_t colon = text.find_first_of(":/");
  if (colon == kAbsent || text[colon] != ':') return false;
  const size_t at_sign = text.find('@', colon);
  const size_t slash = text.find('/', at_sign);
  return slash != kAbsent && (text[colon + 1] == '/' || text.find_first_of(".:", at_sign) < slash);
}

size_t FindFirstAuthority(const std::string& text) {
  const size_t start = FindNextAuthority(text, 0);
  if (std::ranges::any_of(text, absl::ascii_isspace)) return start;
  if (FindQueryParameter(text, 0) < start) return 0;
  return start == kAbsent && StartsWithPasswordAndHost(text) ? 0 : start;
}

// Returns the offset that follows the user and the password of the authority at `start`.
size_t FindHost(const std::string& text, size_t start, bool allows_port) {
  const std::string authority = text.substr(start, text.find_first_of("/?#", start) - start);
  const size_t host_offset = authority.rfind('@') + 1;
  const size_t colon = authority.find(':', host_offset);
  const bool has_port = allows_port && colon + 1 < authority.size() &&
                        authority.find_first_not_of("0123456789", colon + 1) == kAbsent;
  const size_t at_sign = text.find('@', start + authority.size());
  if (colon == kAbsent || authority[host_offset] == '[' || has_port || at_sign == kAbsent) {
    return start + host_offset;
  }
  // The colon starts a password that has one of those delimiters. A query can have an "@" too.
  if (FindQueryParameter(text, start) < at_sign) return text.size();
  return text.rfind('@', text.find_first_of("?#", at_sign)) + 1;
}

}  // namespace

std::string RedactUrl(const std::string& text) {
  const size_t first_start = FindFirstAuthority(text);
  const bool is_s3 = absl::StartsWithIgnoreCase(text, "s3://");
  std::string result = text;
  for (size_t start = first_start; start != kAbsent; start = FindNextAuthority(result, start)) {
    result.erase(start, FindHost(result, start, /*allows_port=*/!is_s3) - start);
  }
  return is_s3 ? result : result.substr(0, result.find_first_of("?#", first_start));
}

}  // namespace flockfork
