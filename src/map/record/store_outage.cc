#include "map/record/store_outage.h"

#include <absl/strings/match.h>

#include <iostream>
#include <thread>

namespace flockfork {
namespace {

constexpr Duration kRetryInterval = 200ms;

class RetryingParent final : public JobParent {
 public:
  RetryingParent(std::shared_ptr<JobParent> parent, StoreOutageRetry retry)
      : parent_(std::move(parent)), retry_(retry) {}

  absl::StatusOr<proto::ProgramDescription> WaitForForkPoint() override {
    return retry_.RunCall([this] { return parent_->WaitForForkPoint(); });
  }
  absl::StatusOr<std::string> ForkProgram(const map_protocol::ForkCommand& order) override {
    return retry_.RunCall([&] { return parent_->ForkProgram(order); });
  }
  absl::Status CheckProgram() override { return parent_->CheckProgram(); }
  absl::StatusOr<std::string> FinishProgram(const SideEffects& effects) override {
    return parent_->FinishProgram(effects);
  }
  absl::Status ApplyRemovals() override { return parent_->ApplyRemovals(); }
  void KillProgram() override { parent_->KillProgram(); }

 private:
  const std::shared_ptr<JobParent> parent_;
  const StoreOutageRetry retry_;
};

}  // namespace

bool IsStoreQuotaError(const absl::Status& error) {
  return absl::IsResourceExhausted(error) &&
         absl::StrContains(error.message(), "records in etcd take");
}

// The error of a fork passes through the program, which keeps only its text.
bool StoreOutageRetry::WaitForRetry(const absl::Status& error,
                                    std::optional<TimePoint>& outage_time) const {
  if (Clock::now() >= deadline_) return false;
  if (absl::StrContains(error.message(), "etcd is unavailable")) {
    if (!outage_time.has_value()) {
      std::cerr << absl::StrCat("flockfork: waiting, because ", error.message(), "\n");
    }
    outage_time = Clock::now();
  } else if (!outage_time.has_value() || !absl::IsUnavailable(error) ||
             Clock::now() >= *outage_time + restart_timeout_) {
    return false;
  }
  std::this_thread::sleep_for(kRetryInterval);
  return true;
}

std::shared_ptr<JobParent> AddStoreOutageRetry(std::shared_ptr<JobParent> parent,
                                               const StoreOutageRetry& retry) {
  return std::make_shared<RetryingParent>(std::move(parent), retry);
}

}  // namespace flockfork
