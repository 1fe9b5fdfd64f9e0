#include "storage/aws_profile.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <cstdlib>

#include "base/text_file.h"

namespace flockfork {
namespace {

// Adds the settings of `section` to `profile`, with a nested one as "s3.endpoint_url". Returns
// whether the file has that section.
absl::StatusOr<bool> ReadSection(const char* path_variable, const char* default_file_name,
                                 const std::string& section, AwsProfile& profile) {
  std::string path = ReadFirstVariable({path_variable});
  if (path.empty()) path = absl::StrCat(ReadFirstVariable({"HOME"}), "/.aws/", default_file_name);
  const absl::StatusOr<std::string> text = ReadTextFile(path);
  if (absl::IsNotFound(text.status()) || absl::IsPermissionDenied(text.status())) return false;
  FF_RETURN_IF_ERROR(text.status());
  bool has_section = false;
  bool is_in_section = false;
  size_t key_indent = std::string::npos;
  std::string outer_key;
  for (absl::string_view line : absl::StrSplit(*text, '\n', absl::SkipWhitespace())) {
    const size_t indent = line.find_first_not_of(" \t");
    line = absl::StripAsciiWhitespace(line);
    if (absl::ConsumePrefix(&line, "[")) {
      std::string name(line.substr(0, line.find(']')));
      absl::RemoveExtraAsciiWhitespace(&name);
      is_in_section = name == section || (name == "default" && section == "profile default");
      has_section |= is_in_section;
      key_indent = std::string::npos;
    } else if (is_in_section && line[0] != '#' && line[0] != ';') {
      const std::pair<absl::string_view, absl::string_view> setting =
          absl::StrSplit(line, absl::MaxSplits('=', 1));
      std::string key = absl::AsciiStrToLower(absl::StripAsciiWhitespace(setting.first));
      if (indent <= key_indent) {
        key_indent = indent;
        outer_key = key;
      } else {
        key = absl::StrCat(outer_key, ".", key);
      }
      profile[key] = std::string(absl::StripAsciiWhitespace(setting.second));
    }
  }
  return has_section;
}

// The endpoint for S3 in the profile's `services` section overrides its endpoint for all services.
absl::Status ApplyServicesSection(AwsProfile& profile) {
  const std::string name = profile["services"];
  if (name.empty()) return absl::OkStatus();
  AwsProfile services;
  FF_ASSIGN_OR_RETURN(const bool has_section,
                      ReadSection("AWS_CONFIG_FILE", "config", "services " + name, services));
  if (!has_section) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the AWS profile has `services = %s`, but its config file has no [services %s]", name,
        name));
  }
  if (const std::string& url = services["s3.endpoint_url"]; !url.empty()) {
    profile["endpoint_url"] = url;
  }
  return absl::OkStatus();
}

}  // namespace

std::string ReadFirstVariable(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') return value;
  }
  return "";
}

absl::StatusOr<AwsProfile> ReadAwsProfile() {
  std::string name = ReadFirstVariable({"AWS_PROFILE"});
  if (name.empty()) name = "default";
  AwsProfile profile;
  FF_ASSIGN_OR_RETURN(const bool has_settings,
                      ReadSection("AWS_CONFIG_FILE", "config", "profile " + name, profile));
  FF_ASSIGN_OR_RETURN(const bool has_keys,
                      ReadSection("AWS_SHARED_CREDENTIALS_FILE", "credentials", name, profile));
  FF_RETURN_IF_ERROR(ApplyServicesSection(profile));
  if (has_settings || has_keys || name == "default") return profile;
  return absl::InvalidArgumentError(absl::StrFormat(
      "AWS_PROFILE is \"%s\", but no readable config or credentials file of AWS has that profile",
      name));
}

}  // namespace flockfork
