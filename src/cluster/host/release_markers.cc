#include "cluster/host/release_markers.h"

#include <sys/stat.h>
#include <unistd.h>

#include "cluster/member/read_ranges.h"
#include "protocol/release_marker.h"

namespace flockfork {

ReleaseMarkers::ReleaseMarkers(const DaemonConfig& config)
    : directory_(config.runtime_directory / kReleaseMarkerDirectoryName) {}

void ReleaseMarkers::CreateMarker(const std::string& fork_id, uid_t owner_uid,
                                  const std::string& program_id) const {
  constexpr mode_t kDirectoryMode = 0711;  // No user can list the fork IDs of another.
  if (mkdir(directory_.c_str(), kDirectoryMode) == 0) chmod(directory_.c_str(), kDirectoryMode);
  const std::filesystem::path path = directory_ / fork_id;
  const std::string target = "/dev/null/" + program_id;  // It never resolves.
  if (symlink(target.c_str(), path.c_str()) == 0 && lchown(path.c_str(), owner_uid, 0) != 0) {
    RemoveMarker(fork_id);
  }
}

std::string ReleaseMarkers::ReadProgramId(const std::string& fork_id) const {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::read_symlink(directory_ / fork_id, error);
  return target.parent_path() == "/dev/null" ? target.filename() : "";
}

bool ReleaseMarkers::IsReleased(const std::string& fork_id) const {
  struct stat status {};
  return lstat((directory_ / fork_id).c_str(), &status) == 0 && status.st_mtime == 0;
}

void ReleaseMarkers::RemoveMarker(const std::string& fork_id) const {
  unlink((directory_ / fork_id).c_str());
}

void ReleaseMarkers::RemoveHandleFiles(const std::string& fork_id) const {
  RemoveMarker(fork_id + kReadRangesSuffix);
  RemoveMarker(fork_id);
}

std::set<std::string> ReleaseMarkers::ListForkIds() const {
  std::set<std::string> fork_ids;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    fork_ids.insert(entry.path().filename());
  }
  return fork_ids;
}

}  // namespace flockfork
