#include "restore/reopened_files.h"

#include <thread>

#include "checkpoint/files/checked_source.h"

namespace flockfork {
namespace {

// A short outage of a file server must not fail a clone.
constexpr Duration kServerTimeout = 60s;
constexpr Duration kRetryInterval = 100ms;

}  // namespace

bool ReopenedFiles::AddFile(int fd, const proto::OpenFile::RegularFile& file, uid_t uid) {
  const std::string identity = file.identity().SerializeAsString();
  if (sources_by_identity_.contains(identity)) return true;
  const absl::StatusOr<std::shared_ptr<SourceFile>> source = SourceFile::Open(fd, file.path());
  // The identity is read again, because the checks start from the state that Open has found.
  const absl::StatusOr<proto::FileIdentity> current_identity = GetFileIdentity(fd);
  if (!source.ok() || (*source)->IsVolatile() || !current_identity.ok() ||
      current_identity->SerializeAsString() != identity) {
    return false;
  }
  sources_by_identity_[identity] = MakeCheckedSource(*source, *source, uid);
  return true;
}

absl::Status ReopenedFiles::CheckUnchanged() const {
  for (const auto& [identity, source] : sources_by_identity_) {
    const TimePoint deadline = Clock::now() + kServerTimeout;
    absl::Status status = source->ReadBytes(0, {});
    for (; absl::IsUnavailable(status) && Clock::now() < deadline;
         status = source->ReadBytes(0, {})) {
      std::this_thread::sleep_for(kRetryInterval);
    }
    FF_RETURN_IF_ERROR(status);
  }
  return absl::OkStatus();
}

}  // namespace flockfork
