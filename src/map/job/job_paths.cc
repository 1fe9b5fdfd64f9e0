#include "map/job/job_paths.h"

#include <unistd.h>

#include <algorithm>

#include "base/status.h"
#include "genomics/lanes/lane_paths.h"
#include "map/job/file_options.h"
#include "output/output_path.h"
#include "storage/destination.h"
#include "storage/url.h"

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
                                   const std::vector<std::string>& paths,
                                   const std::string& message) {
  for (const std::string& path : paths) {
    if (IsUrl(path) ? std::ranges::count(written_paths, path) > 0
                    : std::ranges::any_of(written_paths, std::bind_front(IsSameFile, path))) {
      return absl::InvalidArgumentError(message + RedactUrl(path));
    }
  }
  return absl::OkStatus();
}

std::vector<std::string> ListReadPaths(const MapOptions& options) {
  std::vector<std::string> paths = ListLanePaths(options);
  std::ranges::move(ListOptionPaths(options, kReferenceOptions), std::back_inserter(paths));
  return paths;
}

absl::Status CheckSideOutputPath(const MapOptions& options, const FileOption& option) {
  const std::vector<std::string> paths = ListReplacedPaths(options.*option.path);
  const std::string message = absl::StrCat(option.name, " would overwrite the ");
  FF_RETURN_IF_ERROR(CheckPathsAreDistinct(paths, ListReadPaths(options), message + "input "));
  for (const FileOption* other = kSideOutputOptions; other != &option; ++other) {
    FF_RETURN_IF_ERROR(CheckPathsAreDistinct(paths, ListReplacedPaths(options.*other->path),
                                             absl::StrCat(message, "file of ", other->name, " ")));
  }
  return CheckPathsAreDistinct(paths, ListReplacedPaths(options.output_path), message + "output ");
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
  std::vector<std::string> names = ListLanePaths(options);
  for (const std::string& name : names) {
    // As a path, it would appear with its secrets in the error and in the job's record.
    const size_t scheme_end = name.find("://");
    if (scheme_end != std::string::npos && !IsUrl(name) && access(name.c_str(), F_OK) != 0) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "a URL of --input must start with s3://, http:// or https://, not '%s://'",
          name.substr(0, scheme_end)));
    }
  }
  std::ranges::move(ListOptionPaths(options, kReferenceOptions), std::back_inserter(names));
  for (const std::string& name : ListOutputPaths(options)) {
    if (IsHttpUrl(name)) {
      return absl::InvalidArgumentError(
          "--output, reports and metrics must be paths or s3:// URLs, not " + RedactUrl(name));
    }
    names.push_back(name);
  }
  return CredentialSource::Load(names);
}

absl::Status CheckReportPath(const MapOptions& options) {
  return CheckSideOutputPath(options, kSideOutputOptions[0]);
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
