#include "results/log_store.h"

#include <fcntl.h>

#include "base/status.h"

namespace flockfork {
namespace {

std::string GetLogFileName(uint32_t clone_id, uint32_t attempt) {
  return absl::StrCat("log-", clone_id, "-", attempt);
}

}  // namespace

absl::Status PendingLog::Assign(uint32_t clone_id, uint32_t attempt) const {
  return directory_->PublishFile(file_, fork_id_, GetLogFileName(clone_id, attempt));
}

absl::StatusOr<PendingLog> LogStore::CreateLog(const std::string& fork_id) const {
  FF_ASSIGN_OR_RETURN(TemporaryFile file, directory_.CreateFile(/*size_bytes=*/0, O_APPEND));
  return PendingLog(directory_, fork_id, std::move(file));
}

absl::StatusOr<UniqueFd> LogStore::OpenLog(const std::string& fork_id, uint32_t clone_id,
                                           uint32_t attempt) const {
  return directory_.OpenFile(fork_id, GetLogFileName(clone_id, attempt));
}

}  // namespace flockfork
