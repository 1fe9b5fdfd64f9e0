#include "job_files/job_file_lease.h"

#include <sys/file.h>

#include "base/random.h"
#include "base/sleep.h"
#include "job_files/daemon_retry.h"

namespace flockfork {
namespace {

// Readers wait for a published file until the new daemon has it again.
constexpr Duration kPublicationCheckInterval = 500ms;
constexpr Duration kRestartTimeout = 15s;
constexpr int kRenewalsPerLifetime = 6;

}  // namespace

JobFileLease::JobFileLease(JobFileClient client, Duration lifetime)
    : client_(std::move(client)),
      lifetime_(lifetime),
      thread_(std::bind_front(&JobFileLease::RenewPeriodically, this)) {}

void JobFileLease::AddHost(const std::string& host) {
  const absl::MutexLock lock(&mutex_);
  hosts_.insert(host);
}

absl::StatusOr<proto::JobFileName> JobFileLease::PublishFile(int fd) {
  const auto publish = [&] { return client_.PublishFile(fd, GenerateRandom<uint64_t>()); };
  FF_ASSIGN_OR_RETURN(proto::JobFileName name,
                      RetryWhileDaemonIsDown(kRestartTimeout, {}, publish));
  const absl::MutexLock lock(&mutex_);
  published_fds_.emplace(name.file_id(), fd);
  return name;
}

absl::Status JobFileLease::LockLocalFiles() {
  const auto open_file = [this] { return client_.OpenFile(kJobLockFileId); };
  FF_ASSIGN_OR_RETURN(JobFile file, RetryWhileDaemonIsDown(kRestartTimeout, {}, open_file));
  if (TEMP_FAILURE_RETRY(flock(file.fd.Get(), LOCK_SH)) != 0) return MakeErrnoError("flock failed");
  const absl::MutexLock lock(&mutex_);
  lock_fd_ = std::move(file.fd);
  return absl::OkStatus();
}

void JobFileLease::DeleteAllFiles() {
  absl::ReleasableMutexLock lock(&mutex_);
  const std::set<std::string> hosts = std::exchange(hosts_, {""});
  published_fds_.clear();
  lock.Release();
  client_.SetLifetime(hosts, 0s);
}

void JobFileLease::RenewPeriodically(const std::stop_token& stop_token) {
  // A daemon that restarts knows only the default lifetime.
  const Duration renewal_interval =
      std::min(lifetime_, kDefaultJobFileLifetime) / kRenewalsPerLifetime;
  for (TimePoint renewal_time; SleepUnlessStopped(kPublicationCheckInterval, stop_token);) {
    absl::ReleasableMutexLock lock(&mutex_);
    const std::set<std::string> hosts = hosts_;
    const std::map<uint64_t, int> published_fds = published_fds_;
    lock.Release();
    for (const auto& [file_id, fd] : published_fds) client_.PublishFile(fd, file_id).IgnoreError();
    if (Clock::now() < renewal_time) continue;
    renewal_time = Clock::now() + renewal_interval;
    client_.SetLifetime(hosts, lifetime_);
  }
}

}  // namespace flockfork
