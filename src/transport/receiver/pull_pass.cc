#include "transport/receiver/pull_pass.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "transport/wire/pull_request.h"

namespace flockfork {
namespace {

constexpr size_t kMaxRequestCount = 3;
// A request is repeated until it is finished. That repairs its loss and shows that the source
// lives.
constexpr Duration kRepeatInterval = 60ms;
// Small requests for data let several sources finish at about the same time.
constexpr uint64_t kStripePageCount = 512;
constexpr Duration kMinSlowRequestDuration = 250ms;

}  // namespace

PullPass::PullPass(PeerContext& context, Plan plan, std::function<uint64_t(uint64_t)> get_word,
                   Duration source_timeout)
    : context_(context),
      plan_(plan),
      get_word_(std::move(get_word)),
      source_timeout_(source_timeout),
      unrequested_words_{
          {0, DivideRoundingUp(context.config.image.page_count, PageSet::kWordBits)}} {
  if (plan.source) sources_.try_emplace(*plan.source);
}

void PullPass::SetSources(std::span<const Endpoint> endpoints) {
  for (auto entry = sources_.begin(); entry != sources_.end();) {
    const bool is_kept = absl::c_linear_search(endpoints, entry->first);
    if (!is_kept) WithdrawRequests(entry->first, entry->second);
    entry = is_kept ? std::next(entry) : sources_.erase(entry);
  }
  for (const Endpoint endpoint : endpoints) sources_.try_emplace(endpoint);
}

std::optional<proto::PullRequest> PullPass::HandleReply(const proto::PullReply& reply) {
  for (auto& [endpoint, source] : sources_) {
    const auto request = std::ranges::find(
        source.requests, reply.request_id(),
        [](const Request& entry) { return entry.message.pull_request().request_id(); });
    if (request == source.requests.end()) continue;
    source.reply_time = context_.now;
    if (reply.state() == proto::PullReply::PENDING) break;
    received_page_count_ += reply.sent_page_count();
    source.request_duration = context_.now - request->start_time;
    Request finished = std::move(*request);
    source.requests.erase(request);
    if (reply.state() == proto::PullReply::DONE)
      return std::move(*finished.message.mutable_pull_request());
    unrequested_words_.push_front(finished.words);
    source.resume_time = kNever;
    failure_ = Outcome::kDeferred;
  }
  return std::nullopt;
}

std::optional<PullPass::Outcome> PullPass::RunDueActions(Wakeup& wakeup) {
  for (auto& [endpoint, source] : sources_) {
    if (source.requests.empty() || !wakeup.IsDue(source.reply_time + source_timeout_)) continue;
    WithdrawRequests(endpoint, source);
    source.resume_time = kNever;
    failure_ = Outcome::kUnreachable;
  }
  if (unrequested_words_.empty()) WithdrawSlowRequests(wakeup);
  for (size_t count = 1; count <= kMaxRequestCount; ++count) {
    for (auto& [endpoint, source] : sources_) {
      if (source.requests.size() < count && source.resume_time <= context_.now) AddRequest(source);
    }
  }
  bool is_waiting = false;
  for (auto& [endpoint, source] : sources_) {
    for (Request& request : source.requests) {
      is_waiting = true;
      if (wakeup.IsPeriodDue(request.next_send_time, kRepeatInterval)) {
        context_.SendMessage(endpoint, request.message);
      }
    }
  }
  if (is_waiting) return std::nullopt;
  return unrequested_words_.empty() ? Outcome::kDone : failure_;
}

void PullPass::CancelRequests() {
  for (auto& [endpoint, source] : sources_) WithdrawRequests(endpoint, source);
}

void PullPass::WithdrawRequests(Endpoint endpoint, Source& source) {
  if (source.requests.empty()) return;
  proto::ControlMessage& message = source.requests.back().message;
  message.mutable_pull_request()->set_oldest_request_id(message.pull_request().request_id() + 1);
  message.mutable_pull_request()->clear_bitmap();
  context_.SendMessage(endpoint, message);
  for (; !source.requests.empty(); source.requests.pop_back()) {
    unrequested_words_.push_front(source.requests.back().words);
  }
}

void PullPass::WithdrawSlowRequests(Wakeup& wakeup) {
  std::optional<Duration> idle_duration;
  for (const auto& [endpoint, source] : sources_) {
    if (!source.requests.empty() || source.resume_time > context_.now) continue;
    idle_duration = std::min(source.request_duration, idle_duration.value_or(Duration::max()));
  }
  if (!idle_duration) return;
  const Duration timeout = std::max(kMinSlowRequestDuration, 2 * *idle_duration);
  for (auto& [endpoint, source] : sources_) {
    if (source.requests.empty() || !wakeup.IsDue(source.requests[0].start_time + timeout)) continue;
    source.request_duration = context_.now - source.requests[0].start_time;
    source.resume_time = context_.now + source.request_duration;
    WithdrawRequests(endpoint, source);
  }
}

void PullPass::AddRequest(Source& source) {
  for (; !unrequested_words_.empty(); unrequested_words_.pop_front()) {
    WordRange& range = unrequested_words_.front();
    while (range.begin_index < range.end_index && get_word_(range.begin_index) == 0)
      ++range.begin_index;
    if (range.begin_index < range.end_index) break;
  }
  if (unrequested_words_.empty()) return;
  WordRange& range = unrequested_words_.front();
  WordRange words{range.begin_index, range.begin_index};
  const uint64_t max_end_index = std::min(range.end_index, range.begin_index + kPullWordCount);
  const bool is_striped = !plan_.source && !plan_.is_offer;
  for (uint64_t page_count = 0;
       words.end_index < max_end_index && (!is_striped || page_count < kStripePageCount);) {
    page_count += std::popcount(get_word_(words.end_index++));
  }
  range.begin_index = words.end_index;

  if (source.requests.empty()) source.reply_time = context_.now;
  source.requests.push_back({.words = words, .start_time = context_.now});
  proto::PullRequest& request = *source.requests.back().message.mutable_pull_request();
  request.set_request_id(++context_.pull_request_count);
  request.set_oldest_request_id(source.requests.front().message.pull_request().request_id());
  request.set_scope(plan_.scope);
  request.set_is_background(plan_.is_background);
  request.set_is_offer(plan_.is_offer);
  request.set_max_datagram_bytes(context_.GetMaxDatagramBytes());
  WritePulledPages(
      words.begin_index,
      [&](uint64_t index) { return index < words.end_index ? get_word_(index) : 0; }, request);
}

}  // namespace flockfork
