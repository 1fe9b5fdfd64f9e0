#include "files/view/private_layers.h"

#include <climits>

#include "files/disk_space_watch.h"
#include "files/file_lookup.h"
#include "files/view/copied_directories.h"
#include "process/mounts.h"
#include "protocol/full_disk_error.h"

namespace flockfork {
namespace {

// The paths are relative to the working directory, which has the directories "lower" and `base`.
absl::StatusOr<UniqueFd> CreateOverlay(const std::string& base, size_t index, UniqueFd& upper) {
  const std::string upper_path = absl::StrCat(base, "/upper", index);
  const std::string work_path = absl::StrCat(base, "/work", index);
  struct stat root {};
  if (stat("lower", &root) != 0 || mkdir(upper_path.c_str(), 0) != 0 ||
      chown(upper_path.c_str(), root.st_uid, root.st_gid) != 0 ||
      chmod(upper_path.c_str(), root.st_mode) != 0 || mkdir(work_path.c_str(), S_IRWXU) != 0) {
    return MakeErrnoError("creating the upper layer of an overlay failed");
  }
  upper.Reset(open(upper_path.c_str(), O_PATH | O_CLOEXEC));
  // Without "volatile", the end of each process would synchronize the whole disk.
  return CreateDetachedMount(
      "overlay", {"lowerdir=lower", "upperdir=" + upper_path, "workdir=" + work_path, "index=off",
                  "metacopy=off", "redirect_dir=on", "xino=on", "volatile"});
}

absl::Status VisitDirectory(const PrivateLayers::Layer& layer, int directory_fd,
                            const std::string& path,
                            absl::FunctionRef<absl::Status(const PrivateLayers::Entry&)> visit) {
  if (path.size() >= PATH_MAX) return absl::OutOfRangeError("a written path exceeds PATH_MAX");
  FF_ASSIGN_OR_RETURN(std::vector<std::string> names, ListDirectory(directory_fd, SIZE_MAX));
  std::ranges::sort(names);
  for (const std::string& name : names) {
    PrivateLayers::Entry entry{layer, JoinPath(path, name), directory_fd, name};
    if (fstatat(directory_fd, name.c_str(), &entry.status, AT_SYMLINK_NOFOLLOW) != 0) {
      return MakeErrnoError("cannot inspect the written file %s", entry.path);
    }
    FF_RETURN_IF_ERROR(visit(entry));
    if (!S_ISDIR(entry.status.st_mode)) continue;
    FF_ASSIGN_OR_RETURN(const UniqueFd subdirectory, OpenWithoutLinks(directory_fd, name));
    FF_RETURN_IF_ERROR(VisitDirectory(layer, subdirectory.Get(), entry.path, visit));
  }
  return absl::OkStatus();
}

}  // namespace

PrivateLayers::PrivateLayers(std::filesystem::path directory)
    : directory_(std::move(directory)), initial_full_count_(GetFullDiskCount()) {}

absl::Status PrivateLayers::CheckDiskSpace() const {
  for (const Layer& layer : layers_) {
    const int fd = layer.upper_directory.Get();
    SampleDiskSpace(fd);
    if (const auto names = ListDirectory(fd, /*max_count=*/1); names.ok() && names->empty()) {
      continue;
    }
    SampleSubvolumeQuota(fd);
    if (GetFullDiskCount() != initial_full_count_) {
      return absl::ResourceExhaustedError(kFullDiskReason);
    }
  }
  return absl::OkStatus();
}

PrivateLayers::~PrivateLayers() {
  for (const Layer& layer : layers_) UnregisterOverlay(layer.upper_directory.Get());
  CheckDiskSpace().IgnoreError();
  if (std::error_code error; has_directory_) remove_all(directory_, error);
}

// Linux 6.1 takes an overlay's layers only as paths of attached mounts, and binds only from those.
absl::StatusOr<UniqueFd> PrivateLayers::MountOverlay(UniqueFd lower, const std::string& view_path,
                                                     bool is_served) {
  FF_ASSIGN_OR_RETURN(const UniqueFd staging, CreateDetachedMount("tmpfs"));
  FF_RETURN_IF_ERROR(MoveMount(staging.Get(), AT_FDCWD, "/"));
  if (fchdir(staging.Get()) != 0 || mkdir("lower", S_IRWXU) != 0 ||
      symlink(directory_.c_str(), "disk") != 0) {
    return MakeErrnoError("preparing the mount of an overlay failed");
  }
  FF_RETURN_IF_ERROR(MoveMount(lower.Get(), AT_FDCWD, "lower"));
  mkdir(directory_.parent_path().c_str(), S_IRWXU);
  has_directory_ |= mkdir(directory_.c_str(), S_IRWXU) == 0;
  UniqueFd upper;
  absl::StatusOr<UniqueFd> overlay = CreateOverlay("disk", layers_.size(), upper);
  if (!overlay.ok()) overlay = CreateOverlay(".", layers_.size(), upper);
  FF_RETURN_IF_ERROR(overlay.status());
  FF_RETURN_IF_ERROR(MoveMount(overlay->Get(), AT_FDCWD, "lower"));
  RegisterOverlay(overlay->Get(), upper.Get(), lower.Get());
  layers_.push_back({view_path, std::move(upper), std::move(lower), is_served});
  return overlay;
}

bool PrivateLayers::IsOnDisk() const {
  struct stat directory {};
  struct stat upper {};
  return !layers_.empty() && stat(directory_.c_str(), &directory) == 0 &&
         fstat(layers_.front().upper_directory.Get(), &upper) == 0 &&
         upper.st_dev == directory.st_dev;
}

const PrivateLayers::Layer* PrivateLayers::FindLayer(const std::string& view_path,
                                                     bool is_served) const {
  const auto layer = std::ranges::find_if(layers_, [&](const Layer& candidate) {
    return candidate.view_path == view_path && candidate.is_served == is_served;
  });
  return layer == layers_.end() ? nullptr : &*layer;
}

void PrivateLayers::RecordOwner(const std::string& owner) const {
  if (std::error_code error; has_directory_) create_symlink(owner, directory_ / "owner", error);
}

std::string PrivateLayers::AdoptDirectory() {
  has_directory_ = true;
  UniqueFd upper(open((directory_ / "upper0").c_str(), O_PATH | O_CLOEXEC));
  if (upper.IsValid()) layers_.push_back({"/", std::move(upper)});
  std::error_code error;
  return read_symlink(directory_ / "owner", error);
}

absl::Status PrivateLayers::VisitEntries(
    absl::FunctionRef<absl::Status(const Entry&)> visit) const {
  for (const Layer& layer : layers_) {
    FF_RETURN_IF_ERROR(VisitDirectory(layer, layer.upper_directory.Get(), layer.view_path, visit));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
