#include "map/job/job_paths.h"

#include <unistd.h>

#include <algorithm>

#include "base/status.h"
#include "genomics/lanes/lane_paths.h"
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
  for (const std::filesystem::path& name : {ResolveOutputPath(path).value_or(path), {path}}) {
    std::ranges::move(ListIndexPaths(name), std::back_inserter(paths));
  }
  return paths;
}

absl::Status CheckPathsAreDistinct(const std::vector<std::string>& written_paths,
                                   const std::vector<std::string>& paths, const char* message) {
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

absl::Status CheckOutputName(const std::string& name) {
  if (!IsHttpUrl(name) && !IsMistypedOutputUrl(name)) return CheckS3UrlHasNoKeys(name);
  return absl::InvalidArgumentError("--output and --report must be paths or s3:// URLs, not " +
                                    RedactUrl(name));
}

// As a path, a mistyped URL would appear with its secrets in the error and in the job's record.
absl::Status CheckInputName(const std::string& name) {
  if (!IsMistypedUrl(name, name)) return CheckS3UrlHasNoKeys(name);
  const std::string redacted_name = RedactUrl(name);
  const size_t scheme_end = redacted_name.find("://");
  if (scheme_end == std::string::npos) {
    return absl::NotFoundError(absl::StrFormat(
        "cannot open input %s: no such file, and a URL must start with s3://, http:// or https://",
        redacted_name));
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("a URL of --input must start with s3://, http:// or https://, not '%s://'",
                      redacted_name.substr(0, scheme_end)));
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

std::vector<std::string> ListWrittenPaths(const MapOptions& options) {
  std::vector<std::string> paths = ListReplacedPaths(options.output_path);
  std::ranges::move(ListReplacedPaths(options.report_path), std::back_inserter(paths));
  return paths;
}

absl::StatusOr<std::shared_ptr<CredentialSource>> LoadJobCredentials(const MapOptions& options) {
  std::vector<std::string> names = ListLanePaths(options);
  for (const std::string& name : names) FF_RETURN_IF_ERROR(CheckInputName(name));
  for (const std::string& name : {options.output_path, options.report_path}) {
    FF_RETURN_IF_ERROR(CheckOutputName(name));
    names.push_back(name);
  }
  for (const std::optional<std::string>& name : {options.file_prefix, options.collection_path}) {
    if (name.has_value() && (IsUrl(*name) || IsMistypedOutputUrl(*name))) {
      return absl::InvalidArgumentError(
          "--file-prefix and --collect-directory must be paths, not " + RedactUrl(*name));
    }
  }
  return CredentialSource::Load(names);
}

absl::Status CheckReportPath(const MapOptions& options) {
  FF_RETURN_IF_ERROR(CheckOutputName(options.report_path));
  // A job that fails before LoadJobCredentials has succeeded would send it to the default endpoint.
  if (IsS3Url(options.report_path) && options.credentials->GetCredentials().region().empty()) {
    return absl::FailedPreconditionError("the S3 settings for --report are not loaded");
  }
  const std::vector<std::string> reports = ListReplacedPaths(options.report_path);
  FF_RETURN_IF_ERROR(CheckPathsAreDistinct(reports, ListLanePaths(options),
                                           "--report would overwrite the input "));
  return CheckPathsAreDistinct(reports, ListReplacedPaths(options.output_path),
                               "--report would overwrite the output ");
}

absl::Status CheckJobPaths(const MapOptions& options) {
  const std::vector<std::string> inputs = ListLanePaths(options);
  for (const std::string& path : inputs) {
    // Before the command opens descriptors of its own, which /dev/fd/N could name by mistake.
    if (!IsUrl(path) && access(path.c_str(), F_OK) != 0) {
      return MakeErrnoError("cannot open input %s", path);
    }
  }
  const std::vector<std::string> outputs = ListReplacedPaths(options.output_path);
  FF_RETURN_IF_ERROR(CheckPathsAreDistinct(outputs, inputs, "--output would overwrite the input "));
  FF_RETURN_IF_ERROR(CheckReportPath(options));
  if (!IsUrl(options.report_path)) return absl::OkStatus();
  return ProbeDestination(options.report_path, {options.credentials->GetCredentials()}).status();
}

}  // namespace flockfork
