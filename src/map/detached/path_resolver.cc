#include "map/detached/path_resolver.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "map/detached/shared_paths.h"
#include "map/job/direct_access.h"
#include "output/output_path.h"
#include "storage/url.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;

// Resolves every entry of `path` but the last.
fs::path ResolveDirectory(const fs::path& path) {
  std::error_code error;
  return canonical(absolute(path, error).parent_path(), error) / path.filename();
}

bool HasIndexFile(const fs::path& path) {
  return std::ranges::any_of(ListIndexPaths(path), [](const fs::path& index_path) {
    std::error_code error;
    return exists(symlink_status(index_path, error));
  });
}

}  // namespace

absl::StatusOr<std::string> JobPathResolver::ResolveInput(const std::string& name) {
  if (IsUrl(name)) return name;
  std::error_code error;
  const fs::path path = fs::canonical(name, error);
  if (error) return absl::ErrnoToStatus(error.value(), "cannot open input " + name);
  FF_RETURN_IF_ERROR(AddDirectoryOf(path));
  return path.native();
}

absl::StatusOr<std::string> JobPathResolver::ResolveOutput(const std::string& name,
                                                           bool has_index) {
  if (IsUrl(name)) return name;
  FF_ASSIGN_OR_RETURN(const fs::path target, ResolveOutputPath(name));
  FF_RETURN_IF_ERROR(AddDirectoryOf(target));
  const fs::path link = ResolveDirectory(name);
  if (link == target) return target.native();
  // The link's name selects the format, and the index belongs beside it.
  const bool has_same_format =
      absl::EqualsIgnoreCase(link.extension().native(), target.extension().native());
  const bool needs_link = !has_same_format || has_index || HasIndexFile(link);
  std::error_code error;
  const bool has_further_link =
      (link.parent_path() / read_symlink(link, error)).lexically_normal() != target;
  if ((needs_link || !has_further_link) &&
      CheckDetachedOutput(link.parent_path() / GenerateHiddenName(), client_, guest_socket_path_)
          .ok()) {
    FF_ASSIGN_OR_RETURN(proto::JobPath path, DescribeJobPath(link));
    path.set_link_target(target);
    *spec_.add_paths() = std::move(path);
    return link.native();
  }
  if (!needs_link) return target.native();
  return absl::FailedPreconditionError(absl::StrFormat(
      "--detach needs files that the pool's hosts reach directly, but %s is a symbolic "
      "link that only the submitting host has, and %s; name its target %s, or omit --detach",
      name, has_same_format ? "its index belongs beside it" : "its extension selects the format",
      target.native()));
}

absl::StatusOr<std::string> JobPathResolver::ResolveMergedFile(const fs::path& path) {
  std::error_code error;
  fs::path first_new_path = absolute(path, error);
  while (first_new_path.has_relative_path() && !exists(first_new_path.parent_path(), error)) {
    first_new_path = first_new_path.parent_path();
  }
  FF_RETURN_IF_ERROR(CheckDetachedOutput(first_new_path, client_, guest_socket_path_));
  if (path.has_parent_path()) create_directories(path.parent_path(), error);
  if (error) return absl::ErrnoToStatus(error.value(), "cannot create output " + path.native());
  // A ".." after a new directory can lead elsewhere.
  if (first_new_path != absolute(path, error)) {
    FF_RETURN_IF_ERROR(CheckDetachedOutput(path, client_, guest_socket_path_));
  }
  return ResolveOutput(path, /*has_index=*/false);
}

absl::Status JobPathResolver::AddDirectoryOf(const fs::path& path) {
  if (!directories_.insert(path.parent_path()).second) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(*spec_.add_paths(), DescribeJobPath(path));
  return absl::OkStatus();
}

}  // namespace flockfork
