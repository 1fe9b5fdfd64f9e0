#include "paging/huge_page_collapser.h"

#include <pthread.h>

#include <cerrno>

#include "base/sleep.h"

namespace flockfork {
namespace {

// A clone that ends sooner never earns back the 0.2 to 4 CPU seconds per GB that collapsing costs.
constexpr Duration kInitialDelay = 2s;

// MADV_COLLAPSE gives EAGAIN while another task holds a reference to one of the pages.
constexpr int kMaxAttemptCount = 8;
constexpr Duration kRetryDelay = 20ms;

constexpr Duration kRateSampleInterval = 25ms;
constexpr uint64_t kFastBytesPerMicrosecond = 400;

}  // namespace

HugePageCollapser::HugePageCollapser(const ImageIndex& image, AddressSpace& address_space,
                                     const CloneHandle& clone, PagingCounters& counters)
    : image_(image),
      address_space_(address_space),
      clone_(clone),
      counters_(counters),
      first_collapse_time_(Clock::now() + kInitialDelay),
      queued_blocks_(image.GetAllPages().page_count) {}

void HugePageCollapser::HandleInstalledPages(PageRange range) {
  recent_page_count_ += range.page_count;
  for (PageIndex page = RoundDown(range.first_page, kPagesPerHugePage); page < range.GetEnd();
       page += kPagesPerHugePage) {
    const PageRange block{page, kPagesPerHugePage};
    if (address_space_.GetInstalledPages().Count(block) < image_.CountDataPages(block) ||
        !image_.IsInDenseBlock(page) || queued_blocks_.Insert({page, 1}) == 0) {
      continue;
    }
    const std::lock_guard lock(mutex_);
    if (tasks_.empty()) has_tasks_.notify_one();
    tasks_.push_back({.first_page = page, .start_time = first_collapse_time_});
    if (!thread_.joinable()) {
      thread_ = std::jthread([this](const std::stop_token& stop_token) { RunTasks(stop_token); });
    }
  }
}

void HugePageCollapser::RunTasks(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "ff-collapse");
  std::unique_lock lock(mutex_);
  while (has_tasks_.wait(lock, stop_token, [&] { return !tasks_.empty(); }) &&
         !stop_token.stop_requested()) {
    Task task = tasks_.front();
    if (Clock::now() < task.start_time) {
      has_tasks_.wait_until(lock, stop_token, task.start_time, [] { return false; });
      continue;
    }
    tasks_.pop_front();
    lock.unlock();
    while (IsDeliveryFast() && SleepUnlessStopped(kRateSampleInterval, stop_token)) {
    }
    const bool is_final = TryCollapse(task.first_page);
    lock.lock();
    if (is_final) continue;
    if (++task.attempt_count == kMaxAttemptCount) {
      ++counters_.collapse_failures;
      continue;
    }
    task.start_time = Clock::now() + kRetryDelay;
    tasks_.push_back(task);
  }
}

bool HugePageCollapser::IsDeliveryFast() {
  const Duration elapsed_time = Clock::now() - rate_sample_time_;
  if (elapsed_time < kRateSampleInterval) return false;
  rate_sample_time_ += elapsed_time;
  return recent_page_count_.exchange(0) * kPageSize >
         kFastBytesPerMicrosecond * ToMicroseconds(elapsed_time);
}

bool HugePageCollapser::TryCollapse(PageIndex first_page) {
  const auto [outcome, address] = address_space_.PrepareHugePage(first_page);
  if (outcome == AddressSpace::Outcome::kBusy) return false;
  if (outcome != AddressSpace::Outcome::kDone) return true;
  const int error_number = clone_.CollapseBlock(address);
  if (error_number == EAGAIN || error_number == ENOMEM) return false;
  ++(error_number == 0 ? counters_.collapsed_blocks : counters_.collapse_failures);
  return true;
}

}  // namespace flockfork
