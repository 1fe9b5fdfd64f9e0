#include "transport/receiver/pull_pass.h"

#include <algorithm>
#include <utility>

#include "transport/wire/pull_request.h"

namespace flockfork {
namespace {

constexpr size_t kMaxRequestCount = 3;
// A request is repeated until it is finished. That repairs its loss and shows that the source
// lives.
constexpr Duration kRepeatInterval = 60ms;
constexpr Duration kSourceTimeout = 700ms;

}  // namespace

PullPass::PullPass(PeerContext& context, Plan plan, std::function<uint64_t(uint64_t)> get_word)
    : context_(context), plan_(plan), get_word_(std::move(get_word)), reply_time_(context.now) {}

std::optional<proto::PullRequest> PullPass::HandleReply(const proto::PullReply& reply) {
  const auto request = std::ranges::find(requests_, reply.request_id(), [](const Request& entry) {
    return entry.message.pull_request().request_id();
  });
  if (request == requests_.end()) return std::nullopt;
  reply_time_ = context_.now;
  if (reply.state() == proto::PullReply::PENDING) return std::nullopt;
  received_page_count_ += reply.sent_page_count();
  proto::PullRequest finished = std::move(*request->message.mutable_pull_request());
  requests_.erase(request);
  if (reply.state() == proto::PullReply::DONE) return finished;
  is_deferred_ = true;
  return std::nullopt;
}

std::optional<PullPass::Outcome> PullPass::RunDueActions(Wakeup& wakeup) {
  while (!is_deferred_ && requests_.size() < kMaxRequestCount && AddRequest()) {
  }
  if (requests_.empty()) return is_deferred_ ? Outcome::kDeferred : Outcome::kDone;
  if (wakeup.IsDue(reply_time_ + kSourceTimeout)) return Outcome::kUnreachable;
  for (Request& request : requests_) {
    if (wakeup.IsPeriodDue(request.next_send_time, kRepeatInterval)) {
      context_.SendMessage(plan_.source, request.message);
    }
  }
  return std::nullopt;
}

void PullPass::CancelRequests() {
  if (requests_.empty()) return;
  proto::ControlMessage& message = requests_.back().message;
  message.mutable_pull_request()->set_oldest_request_id(message.pull_request().request_id() + 1);
  message.mutable_pull_request()->clear_bitmap();
  context_.SendMessage(plan_.source, message);
}

bool PullPass::AddRequest() {
  const uint64_t word_count =
      DivideRoundingUp(context_.config.image.page_count, PageSet::kWordBits);
  while (next_word_index_ < word_count && get_word_(next_word_index_) == 0) ++next_word_index_;
  if (next_word_index_ >= word_count) return false;
  proto::PullRequest& request = *requests_.emplace_back().message.mutable_pull_request();
  request.set_request_id(++context_.pull_request_count);
  request.set_oldest_request_id(requests_.front().message.pull_request().request_id());
  request.set_scope(plan_.scope);
  request.set_is_background(plan_.is_background);
  request.set_is_offer(plan_.is_offer);
  request.set_max_datagram_bytes(context_.GetMaxDatagramBytes());
  WritePulledPages(next_word_index_, get_word_, request);
  next_word_index_ += kPullWordCount;
  return true;
}

}  // namespace flockfork
