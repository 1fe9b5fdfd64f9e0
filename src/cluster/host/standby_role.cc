#include "cluster/host/standby_role.h"

#include "base/status.h"
#include "cluster/member/memory_servers.h"
#include "files/generation_files.h"
#include "store/fork_store.h"

namespace flockfork {
namespace {

// A prepared standby that the record does not list within this time leaves.
constexpr Duration kListingTimeout = 5s;
constexpr Duration kStepInterval = 200ms;

}  // namespace

absl::Status StandbyRole::PrepareStandby(const proto::PrepareStandbyRequest& request) {
  const absl::MutexLock operation_lock(&operation_mutex_);
  const bool was_standby = allocation_.GetUsage().is_standby;
  FF_RETURN_IF_ERROR(allocation_.TryUpdateUsage([&](ForkUsage& usage) {
    usage.demand.image_bytes =
        std::max(usage.demand.image_bytes, request.generation().memory_bytes());
    usage.demand.parent_key = request.generation().parent_key();
    usage.is_standby = true;
  }));
  absl::Status status = image_.OpenImageAsStandby(request.generation(), request.group());
  if (status.ok()) status = allocation_.ChargeOpenImage(*image_.GetImage()->generation);
  if (!status.ok()) {
    if (!was_standby) image_.EndStandby();
    allocation_.ForceUpdateUsage([&](ForkUsage& usage) { usage.is_standby = was_standby; });
    return status;
  }
  listing_deadline_ = Clock::now() + kListingTimeout;
  view_.RequestWatch();
  thread_.RequestStep();
  return absl::OkStatus();
}

void StandbyRole::NotifyStateChange(const ForkState& state) {
  if (allocation_.GetUsage().IsStandby() || IsCopyUnrecorded(state.record)) thread_.RequestStep();
}

TimePoint StandbyRole::RunStep() {
  const SharedForkState state = view_.GetState();
  const bool is_unrecorded = IsCopyUnrecorded(state->record);
  if (is_unrecorded) RecordCopyIfComplete(state->record.fork_id());
  EndRoleIfUnlisted();
  const bool is_active = is_unrecorded || allocation_.GetUsage().IsStandby();
  return is_active ? Clock::now() + kStepInterval : TimePoint::max();
}

bool StandbyRole::IsCopyUnrecorded(const proto::ForkRecord& record) const {
  return record.phase() == proto::ForkRecord::COMMITTED &&
         !IsSameHost(record.parent_host(), context_.this_host) &&
         IsListedServer(record, context_.this_host) && !HasCompleteCopy(record, context_.this_host);
}

void StandbyRole::RecordCopyIfComplete(const std::string& fork_id) {
  const std::shared_ptr<const ForkImage> image = image_.GetImage();
  if (image == nullptr ||
      (image->files != nullptr && !image->files->PrepareStandby(image->descriptor)) ||
      !image->generation->IsComplete()) {
    return;
  }
  // The files follow the memory, which every clone needs.
  if (!files_.PrepareFiles(image, fork_id) || !image->generation->IsComplete()) return;
  const auto add_this_host = [this](proto::ForkRecord& record) {
    if (!IsCopyUnrecorded(record)) return false;
    record.add_complete_server_names(context_.this_host.name());
    return true;
  };
  context_.forks.UpdateRecord(fork_id, add_this_host, Clock::now() + 1s).IgnoreError();
}

void StandbyRole::EndRoleIfUnlisted() {
  const absl::MutexLock operation_lock(&operation_mutex_);
  const SharedForkState state = view_.GetState();
  const bool is_needed = !state->HasEnded() && (IsListedServer(state->record, context_.this_host) ||
                                                Clock::now() < listing_deadline_);
  if (is_needed || !allocation_.GetUsage().IsStandby()) return;
  image_.EndStandby();
  allocation_.ForceUpdateUsage([](ForkUsage& usage) { usage.is_standby = false; });
}

}  // namespace flockfork
