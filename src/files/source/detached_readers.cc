#include "files/source/detached_readers.h"

#include <fcntl.h>

#include "process/directory_identity.h"
#include "process/file_credentials.h"
#include "process/mounts.h"

namespace flockfork {
namespace {

constexpr Duration kIdleTimeout = 5s;

}  // namespace

void AddUnreachableDirectories(const FileRoots& roots, proto::FileReaderSetup& setup) {
  for (const auto& [path, directory] : roots.directories) {
    const DirectoryIdentity identity = ReadDirectoryIdentity(directory.Get(), "");
    const ScopedFileCredentials user_credentials(setup.credentials());
    if (!absl::IsPermissionDenied(
            OpenWithoutLinks(roots.directories.at("/").Get(), path).status())) {
      continue;
    }
    proto::FileReaderSetup::UnreachableDirectory& entry = *setup.add_unreachable_directories();
    entry.set_path(path);
    entry.set_inode(identity.inode);
    entry.set_birth_time_ns(identity.birth_time_ns);
  }
}

absl::StatusOr<proto::FileResult> DetachedReaders::AnswerQuery(const proto::FileReaderSetup& setup,
                                                               const proto::FileQuery& query) {
  FF_ASSIGN_OR_RETURN(const std::shared_ptr<ReaderPool> readers, GetReaders(setup));
  thread_.RequestStep();
  return readers->AnswerQuery(query);
}

absl::StatusOr<std::shared_ptr<ReaderPool>> DetachedReaders::GetReaders(
    const proto::FileReaderSetup& setup) {
  const absl::MutexLock lock(&mutex_);
  Entry& entry = entries_by_setup_[setup.SerializeAsString()];
  entry.expiry_time = Clock::now() + kIdleTimeout;
  if (entry.readers != nullptr) return entry.readers;
  auto roots = std::make_shared<FileRoots>();
  roots->fork_time_ns = setup.fork_time_ns();
  roots->directories["/"].Reset(open("/", O_PATH | O_CLOEXEC));
  if (!roots->directories["/"].IsValid()) return MakeErrnoError("cannot open the root directory");
  return entry.readers = std::make_shared<ReaderPool>(std::move(roots), setup);
}

TimePoint DetachedReaders::EndIdleReaders() {
  const absl::MutexLock lock(&mutex_);
  const TimePoint now = Clock::now();
  std::erase_if(entries_by_setup_,
                [now](const auto& entry) { return entry.second.expiry_time <= now; });
  return entries_by_setup_.empty() ? TimePoint::max() : now + kIdleTimeout;
}

}  // namespace flockfork
