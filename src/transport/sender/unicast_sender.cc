#include "transport/sender/unicast_sender.h"

#include <algorithm>
#include <limits>

#include "transport/wire/pull_request.h"

namespace flockfork {
namespace {

constexpr size_t kMaxPullCount = 8;
constexpr size_t kMaxRecentReplyCount = 16;
constexpr size_t kMaxUrgentFrameCount = 512;
constexpr size_t kMaxFaultedPageCount = 4096;
// A receiver repeats its unfinished pulls, unless it has turned to another source.
constexpr Duration kPullTimeout = 1s;
constexpr Duration kIdleTimeout = 10s;
// A slower stream takes so little of the link that it must not make others wait.
constexpr Duration kMaxBulkFrameInterval = 500ms;

}  // namespace

void UnicastSender::Pull::DeferWaitingPages() {
  if (waiting_pages.empty()) return;
  waiting_pages.clear();
  reply.set_state(proto::PullReply::DEFERRED);
}

UnicastSender::UnicastSender(PeerContext& context, Endpoint receiver,
                             size_t receiver_max_datagram_bytes)
    : context_(context),
      receiver_(receiver),
      stream_(context, DatagramKind::kUnicastStream, *this),
      last_request_time_(context.now) {
  stream_.SetMaxDatagramBytes(context.GetDatagramBytes(receiver_max_datagram_bytes));
  stream_.GetFlowController().AddMember(receiver, 0, context.now);
}

void UnicastSender::ServeFault(PageIndex page) {
  last_request_time_ = context_.now;
  if (!context_.HasPage(page)) {
    SendFaultMiss(page);
    return;
  }
  FramePipeline& pipeline = stream_.GetPipeline();
  if (pipeline.GetFrameCount(Priority::kUrgent) >= kMaxUrgentFrameCount) return;
  if (!faulted_pages_.insert(page).second) {
    ++context_.counters.merged_requests;
    return;
  }
  for (Pull& pull : pulls_) {
    const auto [begin, end] =
        std::equal_range(pull.waiting_pages.begin(), pull.waiting_pages.end(), page);
    pull.waiting_pages.erase(begin, end);
  }
  pipeline.SubmitFrame({.pages = {page},
                        .priority = Priority::kUrgent,
                        .is_shared = context_.shared_pages.Contains(page)});
}

void UnicastSender::HandlePullRequest(const proto::PullRequest& request) {
  last_request_time_ = context_.now;
  for (Pull& pull : pulls_) {
    if (pull.reply.request_id() < request.oldest_request_id()) pull.DeferWaitingPages();
  }
  if (const Pull* pull = FindPull(request.request_id())) return SendReply(pull->reply);
  for (const proto::PullReply& reply : recent_replies_) {
    if (reply.request_id() == request.request_id()) return SendReply(reply);
  }
  if (pulls_.size() >= kMaxPullCount) return;

  Pull& pull = pulls_.emplace_back();
  pull.reply.set_request_id(request.request_id());
  pull.is_background = request.is_background();
  pull.is_offer = request.is_offer();
  pull.scope = request.scope();
  const auto get_filter_word = [&](uint64_t word_index) {
    if (pull.scope == proto::PullRequest::ALL) return context_.data_pages.GetWord(word_index);
    return context_.shared_pages.GetWord(word_index) |
           (pull.scope == proto::PullRequest::WARM ? context_.reusable_pages.GetWord(word_index)
                                                   : 0);
  };
  for (const PageIndex page : ListPulledPages(request, get_filter_word)) {
    if (context_.HasPage(page)) pull.waiting_pages.push_back(page);
  }
}

void UnicastSender::RunDueActions(bool is_group_busy, Wakeup& wakeup) {
  FinishPulls(is_group_busy);
  stream_.TrimLog();
  stream_.RunDueActions(wakeup);
  const bool is_delivered =
      stream_.GetPipeline().IsEmpty() &&
      stream_.GetLog().GetBeginSequence() == stream_.GetLog().GetEndSequence();
  if (is_delivered || faulted_pages_.size() > kMaxFaultedPageCount) faulted_pages_.clear();
}

bool UnicastSender::IsExpired() const {
  return context_.now - last_request_time_ > kIdleTimeout ||
         stream_.GetLog().GetEndSequence() > std::numeric_limits<Sequence>::max() / 2 ||
         !stream_.GetFlowController().FindFailedMembers(context_.now).empty();
}

bool UnicastSender::IsSendingBulkData() const {
  return !pulls_.empty() && last_bulk_frame_time_ > context_.now - kMaxBulkFrameInterval;
}

bool UnicastSender::SubmitBulkFrame() {
  const auto pull = std::ranges::find_if(
      pulls_, [](const Pull& candidate) { return !candidate.waiting_pages.empty(); });
  if (pull == pulls_.end() || (!pull->is_offer && !is_bulk_data_allowed_)) return false;
  if (!pull->is_offer) last_bulk_frame_time_ = context_.now;
  const auto [encoding, page_count] =
      pull->is_offer ? std::pair(Encoding::kOffer, kMaxOfferPageCount) : stream_.PlanDataFrame();
  auto& pages = pull->waiting_pages;
  const auto end = pages.begin() + static_cast<ptrdiff_t>(std::min(page_count, pages.size()));
  const Competition competition = context_.io.GetLinkUsage().downlink.GetCompetition(
      stream_.GetLog().GetStreamId(), context_.now);
  stream_.GetFlowController().GetRateController().SetBackground(pull->is_background &&
                                                                competition.stream_count > 0);
  stream_.GetPipeline().SubmitFrame({.pages = {pages.begin(), end},
                                     .encoding = encoding,
                                     .is_shared = pull->scope == proto::PullRequest::SHARED,
                                     .request_id = pull->reply.request_id(),
                                     .is_for_standby = pull->scope == proto::PullRequest::ALL});
  pages.erase(pages.begin(), end);
  ++pull->unsent_frame_count;
  return true;
}

void UnicastSender::HandlePreparedFrame(const FrameOrder& order, const PageList& failed_pages) {
  if (order.priority == Priority::kUrgent) {
    for (const PageIndex page : failed_pages) {
      faulted_pages_.erase(page);
      SendFaultMiss(page);
    }
  } else if (order.pages.empty()) {
    --FindPull(order.request_id)->unsent_frame_count;
  }
}

void UnicastSender::SendFrame(const PreparedFrame& prepared, SentFrame& frame) {
  if (prepared.order.priority != Priority::kUrgent) {
    Pull& pull = *FindPull(prepared.order.request_id);
    --pull.unsent_frame_count;
    pull.end_sequence = frame.GetEndSequence();
    pull.reply.set_sent_page_count(pull.reply.sent_page_count() + prepared.order.pages.size());
  }
  TransportCounters& counters = context_.counters;
  (prepared.order.is_for_standby ? counters.standby_payload_bytes
                                 : counters.unicast_payload_bytes) += prepared.encoded.size();
  context_.SendDatagrams(receiver_, frame.datagrams, {.send_time_us = ToWireTime(context_.now)});
}

void UnicastSender::SendRepair(const Repair& repair) {
  context_.SendDatagrams(receiver_, repair.datagrams,
                         {.route = Route::kRepair, .send_time_us = ToWireTime(context_.now)});
}

UnicastSender::Pull* UnicastSender::FindPull(uint64_t request_id) {
  const auto pull = std::ranges::find(
      pulls_, request_id, [](const Pull& candidate) { return candidate.reply.request_id(); });
  return pull != pulls_.end() ? &*pull : nullptr;
}

// A pull is finished once the receiver has acknowledged its last frame.
void UnicastSender::FinishPulls(bool is_group_busy) {
  const bool is_abandoned = context_.now - last_request_time_ > kPullTimeout;
  for (auto pull = pulls_.begin(); pull != pulls_.end();) {
    if (is_abandoned || (is_group_busy && pull->is_background)) pull->DeferWaitingPages();
    if (!pull->waiting_pages.empty() || pull->unsent_frame_count > 0 ||
        pull->end_sequence > stream_.GetFlowController().GetStableSequence()) {
      ++pull;
      continue;
    }
    if (pull->reply.state() == proto::PullReply::PENDING) {
      pull->reply.set_state(proto::PullReply::DONE);
    }
    SendReply(pull->reply);
    recent_replies_.push_back(pull->reply);
    if (recent_replies_.size() > kMaxRecentReplyCount) recent_replies_.pop_front();
    pull = pulls_.erase(pull);
  }
}

void UnicastSender::SendReply(const proto::PullReply& reply) {
  proto::ControlMessage message;
  *message.mutable_pull_reply() = reply;
  context_.SendMessage(receiver_, message);
}

void UnicastSender::SendFaultMiss(PageIndex page) {
  proto::ControlMessage message;
  message.mutable_fault_miss()->add_pages(page);
  context_.SendMessage(receiver_, message);
}

}  // namespace flockfork
