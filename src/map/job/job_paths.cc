#include "map/job/job_paths.h"

#include <unistd.h>

#include <algorithm>

#include "base/status.h"
#include "genomics/lanes/lane_paths.h"
#include "map/job/file_options.h"
#include "output/output_format.h"
#include "output/output_path.h"
#include "storage/destination.h"
#include "storage/url.h"
#include "storage/url_identity.h"

namespace flockfork {
namespace {

// Returns `path` and the indexes that its commit replaces or deletes.
std::vector<std::string> ListReplacedPaths(const std::string& path) {
  if (path.empty()) return {};
  if (path == "-") return {"/dev/stdout"};
  std::vector<std::string> paths = {path};
  if (std::error_code error; std::filesystem::is_character_file(path, error)) return paths;
  for (const std::filesystem::path& name : {ResolveOutputPath(path).value_or(path), {path}}) {
    std::ranges::move(ListIndexPaths(name), std::back_inserter(paths));
  }
  return paths;
}

absl::Status CheckPathsAreDistinct(const std::vector<std::string>& written_paths,
                                   const std::vector<std::string>& paths,
                                   const std::string& message) {
  for (const std::string& path : paths) {
    if (IsUrl(path) ? std::ranges::any_of(written_paths, std::bind_front(MayNameS3Object, path))
                    : std::ranges::any_of(written_paths, std::bind_front(IsSameFile, path))) {
      return absl::InvalidArgumentError(message + RedactUrl(path));
    }
  }
  return absl::OkStatus();
}

bool IsMistypedOutputUrl(const std::string& name) {
  return IsMistypedUrl(name, std::filesystem::path(name).parent_path() / ".");
}

absl::Status CheckS3UrlHasNoKeys(const std::string& name) {
  if (!IsS3Url(name) || RedactUrl(name) == name) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "the URL of %s must not contain keys; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
      RedactUrl(name)));
}

absl::Status CheckOutputName(const char* option_name, const std::string& name) {
  if (!IsHttpUrl(name) && !IsMistypedOutputUrl(name)) return CheckS3UrlHasNoKeys(name);
  return absl::InvalidArgumentError(
      absl::StrFormat("%s must be a path or an s3:// URL, not %s", option_name, RedactUrl(name)));
}

// As a path, a mistyped URL would appear with its secrets in the error and in the job's record.
absl::Status CheckInputName(const char* option_name, const std::string& name) {
  if (!IsMistypedUrl(name, name)) return CheckS3UrlHasNoKeys(name);
  const std::string redacted_name = RedactUrl(name);
  const size_t scheme_end = redacted_name.find("://");
  if (scheme_end == std::string::npos) {
    return absl::NotFoundError(absl::StrFormat(
        "cannot open input %s: no such file, and a URL must start with s3://, http:// or https://",
        redacted_name));
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("a URL of %s must start with s3://, http:// or https://, not '%s://'",
                      option_name, redacted_name.substr(0, scheme_end)));
}

absl::Status CheckTextExtension(const char* option_name, const std::string& path) {
  if (path.empty() || IsStreamOutput(path)) return absl::OkStatus();
  const auto check = OutputFormatCheck::Create(path, /*is_encoded=*/false);
  if (check.ok() && check->CheckEnd().ok()) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "%s writes plain text, but the extension of %s names a binary format; choose another",
      option_name, path));
}

absl::Status CheckSideOutputPath(const MapOptions& options, const FileOption& option) {
  const std::vector<std::string> paths = ListReplacedPaths(options.*option.path);
  const std::string message = absl::StrCat(option.name, " would overwrite the ");
  FF_RETURN_IF_ERROR(CheckPathsAreDistinct(paths, ListReadPaths(options), message + "input "));
  for (const FileOption& other : kSideOutputOptions) {
    if (other.path == option.path) continue;
    FF_RETURN_IF_ERROR(CheckPathsAreDistinct(paths, ListReplacedPaths(options.*other.path),
                                             absl::StrCat(message, "file of ", other.name, " ")));
  }
  FF_RETURN_IF_ERROR(
      CheckPathsAreDistinct(paths, ListReplacedPaths(options.output_path), message + "output "));
  return CheckTextExtension(option.name, options.*option.path);
}

}  // namespace

std::vector<std::string> ListLanePaths(const MapOptions& options) {
  std::vector<std::string> lane_paths;
  for (const std::string& input_value : options.input_values) {
    std::ranges::copy(SplitLanePaths(input_value), std::back_inserter(lane_paths));
  }
  std::ranges::replace(lane_paths, "-", "/dev/stdin");
  return lane_paths;
}

std::string RedactInputName(const std::string& name) {
  return IsUrl(name) || IsMistypedUrl(name, name) ? RedactUrl(name) : name;
}

std::string RedactOutputName(const std::string& name) {
  return IsUrl(name) || IsMistypedOutputUrl(name) ? RedactUrl(name) : name;
}

std::vector<std::string> ListReadPaths(const MapOptions& options) {
  std::vector<std::string> paths = ListLanePaths(options);
  std::ranges::move(ListOptionPaths(options, kReferenceOptions), std::back_inserter(paths));
  return paths;
}

std::vector<std::string> ListOutputPaths(const MapOptions& options) {
  std::vector<std::string> paths = ListOptionPaths(options, kSideOutputOptions);
  paths.insert(paths.begin(), options.output_path);
  return paths;
}

std::vector<std::string> ListWrittenPaths(const MapOptions& options) {
  std::vector<std::string> paths;
  for (const std::string& path : ListOutputPaths(options)) {
    std::ranges::move(ListReplacedPaths(path), std::back_inserter(paths));
  }
  return paths;
}

absl::StatusOr<std::shared_ptr<CredentialSource>> LoadJobCredentials(const MapOptions& options) {
  for (const std::string& name : ListLanePaths(options)) {
    FF_RETURN_IF_ERROR(CheckInputName("--input", name));
  }
  for (const FileOption& option : kReferenceOptions) {
    FF_RETURN_IF_ERROR(CheckInputName(option.name, options.*option.path));
  }
  FF_RETURN_IF_ERROR(CheckOutputName("--output", options.output_path));
  for (const FileOption& option : kSideOutputOptions) {
    FF_RETURN_IF_ERROR(CheckOutputName(option.name, options.*option.path));
  }
  for (const std::optional<std::string>& name : {options.file_prefix, options.collection_path}) {
    if (name.has_value() && (IsUrl(*name) || IsMistypedOutputUrl(*name))) {
      return absl::InvalidArgumentError(
          "--file-prefix and --collect-directory must be paths, not " + RedactUrl(*name));
    }
  }
  std::vector<std::string> names = ListReadPaths(options);
  std::ranges::move(ListOutputPaths(options), std::back_inserter(names));
  return CredentialSource::Load(names);
}

absl::Status CheckReportPath(const MapOptions& options) {
  FF_RETURN_IF_ERROR(CheckOutputName(kReportOption.name, options.report_path));
  // A job that fails before LoadJobCredentials has succeeded would send it to the default endpoint.
  if (IsS3Url(options.report_path) && options.credentials->GetCredentials().region().empty()) {
    return absl::FailedPreconditionError("the S3 settings for --report are not loaded");
  }
  return CheckSideOutputPath(options, kReportOption);
}

absl::Status CheckJobPaths(const MapOptions& options) {
  const std::vector<std::string> inputs = ListReadPaths(options);
  for (const std::string& path : inputs) {
    // Before the command opens descriptors of its own, which /dev/fd/N could name by mistake.
    if (!IsUrl(path) && access(path.c_str(), F_OK) != 0) {
      return MakeErrnoError("cannot open input %s", path);
    }
  }
  const std::vector<std::string> outputs = ListReplacedPaths(options.output_path);
  FF_RETURN_IF_ERROR(CheckPathsAreDistinct(outputs, inputs, "--output would overwrite the input "));
  for (const FileOption& option : kSideOutputOptions) {
    FF_RETURN_IF_ERROR(CheckSideOutputPath(options, option));
    if (!IsUrl(options.*option.path)) continue;
    FF_RETURN_IF_ERROR(
        ProbeDestination(options.*option.path, {options.credentials->GetCredentials()}).status());
  }
  return absl::OkStatus();
}

}  // namespace flockfork
