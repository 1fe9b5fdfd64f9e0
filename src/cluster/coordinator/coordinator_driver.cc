#include "cluster/coordinator/coordinator_driver.h"

namespace flockfork {

TimePoint CoordinatorDriver::RunStep() {
  constexpr Duration kStepInterval = 200ms;
  const SharedForkState state = view_->GetState();
  const proto::ForkRecord& record = state->record;
  if (state->HasEnded()) return TimePoint::max();
  if (!state->has_coordinator || !IsSameHost(record.coordinator(), context_.this_host)) {
    coordinator_.reset();
    succession_.RunStep(*state);
    return Clock::now() + kStepInterval;
  }
  if (coordinator_ == nullptr || coordinator_->GetEpoch() != record.epoch()) {
    coordinator_ = std::make_unique<Coordinator>(
        context_, image_, *view_, record, record.epoch() == 1 ? call_time_ : std::nullopt,
        succession_.TakeSilences(), [this] { thread_.RequestStep(); });
  }
  coordinator_->RunStep();
  return Clock::now() + kStepInterval;
}

}  // namespace flockfork
