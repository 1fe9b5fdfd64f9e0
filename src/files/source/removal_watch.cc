#include "files/source/removal_watch.h"

#include <sys/fanotify.h>

namespace flockfork {
namespace {

struct Group {
  static Group& GetInstance() {
    static auto* const instance = new Group;
    return *instance;
  }

  RemovalLog log{RemovalLog::Limits()};  // Guarded by events.mutex.
  FanotifyGroup& events = *new FanotifyGroup(
      {FAN_REPORT_DFID_NAME_TARGET | FAN_REPORT_TID, RemovalLog::kEventMask,
       /*reports_only_directories=*/false, std::bind_front(&RemovalLog::RecordEvent, &log)});
};

}  // namespace

RemovalWatch::RemovalWatch(int root_fd, const MountTable& mounts) {
  Group& group = Group::GetInstance();
  {
    const absl::MutexLock lock(&group.events.mutex);
    group.events.ReadEvents();
    start_ = group.log.AddWatch();
  }
  for (const auto& [path, mount] : mounts.GetMounts()) group.events.MarkFileSystem(root_fd, mount);
}

RemovalWatch::~RemovalWatch() {
  Group& group = Group::GetInstance();
  const absl::MutexLock lock(&group.events.mutex);
  group.log.RemoveWatch(start_);
  if (!group.log.HasWatches()) group.events.RemoveMarks();
}

std::optional<RemovalWatch::Names> RemovalWatch::ListRemovedNames(
    const std::string& directory_handle) const {
  Group& group = Group::GetInstance();
  const absl::MutexLock lock(&group.events.mutex);
  group.events.ReadEvents();
  return group.log.ListRemovedNames(start_, directory_handle);
}

RemovalWatch::NameState RemovalWatch::GetNameState(const std::string& directory_handle,
                                                   const std::string& name) const {
  Group& group = Group::GetInstance();
  const absl::MutexLock lock(&group.events.mutex);
  group.events.ReadEvents();
  return group.log.GetNameState(start_, directory_handle, name);
}

bool RemovalWatch::HasAttributeChange(const std::string& file_handle) const {
  Group& group = Group::GetInstance();
  const absl::MutexLock lock(&group.events.mutex);
  group.events.ReadEvents();
  return group.log.HasAttributeChange(start_, file_handle);
}

}  // namespace flockfork
