#include "transport/sender/page_scheduler.h"

#include <algorithm>
#include <utility>

#include "transport/wire/pull_request.h"

namespace flockfork {
namespace {

// Single pages cost a datagram at every receiver. When a dense scan makes all receivers fault all
// the time, only this share of the stream goes to them; the other replies are whole frames.
constexpr double kSinglePageShare = 0.02;
// A blocked receiver gets its page before the others do, so its next fault does not wait for them.
// Beyond this share replies are paced, or many faulting threads would overload the relays.
constexpr double kUrgentRateShare = 0.3;
// A frame for a random fault has only this many pages from there on, and the rest from the oldest
// block. Blocks then become complete, and huge pages, during the transfer instead of at its end.
constexpr size_t kNearPageCount = 2;
// Bounds the memory of prepared replies. Further ones wait in order, so that no fault starves.
constexpr size_t kMaxReplyCount = 384;
// Offers run ahead of the data that they cause, without taking the workers from it.
constexpr uint32_t kBulkFramesPerOffer = 8;

}  // namespace

PageScheduler::PageScheduler(PeerContext& context, StreamSender& stream, OfferPolicy& offer_policy)
    : context_(context),
      stream_(stream),
      offer_policy_(offer_policy),
      prefetch_policy_(context.config.image.page_count),
      offer_sweep_(context, offer_policy),
      waiting_reply_pages_(context.config.image.page_count),
      data_queue_(context.config.image.page_count),
      offer_queue_(context.config.image.page_count),
      sent_pages_(context.streamed_pages),
      offered_pages_(context.config.image.page_count),
      speculated_pages_(context.config.image.page_count),
      end_sequences_(context.config.image.page_count),
      common_misses_(context.config.image.page_count) {}

PageScheduler::FaultResult PageScheduler::HandleFault(const Fault& fault) {
  const PageIndex page = fault.page;
  if (!context_.HasPage(page)) return FaultResult::kUnavailable;
  if (fault.is_cacheable && fault.position != nullptr && speculated_pages_.Contains(page) &&
      HandleFaultOnScheduledPage(fault) == FaultResult::kMerged) {
    return FaultResult::kMerged;
  }
  // A host frees a block of its earlier image once it has reused all of it. Two images' blocks are
  // not aligned, so offers out of order would take fresh memory for up to a quarter of the image.
  const bool awaits_sweep = fault.is_cacheable && offer_sweep_.IsPagePending(page);
  if (context_.options.is_prefetch_enabled && !fault.is_isolated && !awaits_sweep) {
    for (const uint64_t block_index : prefetch_policy_.HandleFault(page)) {
      for (const PageIndex block_page :
           context_.data_pages.ListPages(GetBlockRange(block_index), kBlockPageCount)) {
        PrefetchPage(block_page);
      }
    }
  }
  if (offer_policy_.AreOffersUseful() && fault.position == nullptr) {
    // The members may not need the data, so they are only offered the page.
    PrefetchPage(page);
    return FaultResult::kMissed;
  }
  const bool is_offer = fault.is_cacheable && offer_policy_.AreOffersUseful();
  if (IsSubmitted(page, is_offer)) return HandleFaultOnScheduledPage(fault);
  if (waiting_reply_pages_.Insert(page))
    waiting_replies_.push_back({fault.receiver, page, is_offer});
  SubmitWaitingReplies();
  return fault.position != nullptr ? FaultResult::kScheduled : FaultResult::kMissed;
}

bool PageScheduler::IsSubmitted(PageIndex page, bool is_offer) const {
  return sent_pages_.Contains(page) || (is_offer && offered_pages_.Contains(page));
}

// The request carries the receiver's position at the time that it was sent, so no timer is needed
// to tell a page that is in flight from one that the receiver has missed or dropped.
PageScheduler::FaultResult PageScheduler::HandleFaultOnScheduledPage(const Fault& fault) {
  const Sequence end_sequence = end_sequences_[fault.page];
  if (fault.position == nullptr || end_sequence <= fault.position->cumulative_sequence()) {
    return FaultResult::kMissed;
  }
  if (end_sequence == kInPipeline) {
    stream_.GetPipeline().PromotePage(fault.page, fault.receiver);
  } else if (end_sequence > fault.position->end_sequence()) {
    // No later datagram has shown the receiver a gap, so it would not ask for a repair itself.
    stream_.RepairOverdueFrame(fault.receiver, end_sequence - 1);
  }
  return FaultResult::kMerged;
}

void PageScheduler::SubmitWaitingReplies() {
  const FramePipeline& pipeline = stream_.GetPipeline();
  while (!waiting_replies_.empty() &&
         pipeline.GetFrameCount(Priority::kUrgent) + pipeline.GetFrameCount(Priority::kFault) <
             kMaxReplyCount) {
    const Reply reply = waiting_replies_.front();
    waiting_replies_.pop_front();
    waiting_reply_pages_.Erase(reply.page);
    if (!IsSubmitted(reply.page, reply.is_offer)) SubmitFaultReply(reply);
  }
}

void PageScheduler::SubmitFaultReply(const Reply& reply) {
  const bool is_offer = reply.is_offer && !data_queue_.Contains(reply.page);
  FrameOrder order{.pages = {reply.page},
                   .encoding = is_offer ? Encoding::kOffer : Encoding::kRaw,
                   .priority = Priority::kUrgent,
                   .blocked_receiver = reply.receiver};
  const bool skips_offer = !offer_policy_.AreOffersUseful() && offer_queue_.Contains(reply.page);
  PageQueue& queue = is_offer || skips_offer ? offer_queue_ : data_queue_;
  const bool is_prefetched = queue.Contains(reply.page);
  if (is_prefetched && is_offer) {
    // A whole block, which its receivers can then turn into a huge page at once.
    order.pages = queue.Pop(kBlockPageCount, GetBlockRange(reply.page / kBlockPageCount));
    order.priority = Priority::kFault;
  } else if (is_prefetched && single_page_credit_ < 1) {
    size_t page_count = 0;
    std::tie(order.encoding, page_count) = stream_.PlanDataFrame();
    const bool is_sequential = reply.page > 0 && sent_pages_.Contains(reply.page - 1);
    const size_t near_count = is_sequential ? page_count : std::min(page_count, kNearPageCount);
    order.pages = queue.Pop(page_count, {reply.page, near_count});
    order.priority = Priority::kFault;
  } else {
    if (is_prefetched) --single_page_credit_;
    const double urgent_rate = kUrgentRateShare * stream_.GetFlowController().GetRate();
    if (!urgent_bucket_.TakeToken(GetTransmissionTime(kPageSize, urgent_rate), context_.now)) {
      order.priority = Priority::kFault;
    }
  }
  SubmitFrame(std::move(order));
}

PageList PageScheduler::ListUnscheduledPages(const proto::PullRequest& request) const {
  return ListPulledPages(request, [&](uint64_t word_index) {
    return ~sent_pages_.GetWord(word_index) & ~data_queue_.GetPages().GetWord(word_index);
  });
}

uint64_t PageScheduler::CountOfferedPages(const PageList& pages) const {
  return std::ranges::count_if(pages, [&](PageIndex page) {
    return offered_pages_.Contains(page) || speculated_pages_.Contains(page);
  });
}

void PageScheduler::QueueInitialPages() {
  if (context_.options.is_startup_push_enabled) QueueStartupPages();
  // Warm members request the hinted pages that they lack.
  if (offer_policy_.GetWarmPageCount() > 0) return;
  for (const PageRange& range : context_.config.image.prefetch_ranges) {
    for (PageIndex page = range.first_page; page < range.GetEnd(); ++page) QueuePage(page);
  }
}

void PageScheduler::QueueStartupPages() {
  const ImageShape& image = context_.config.image;
  PageSet needed_pages = context_.data_pages;
  if (offer_policy_.AreAllMembersWarm()) {
    for (const PageRange& range : image.unchanged_ranges) needed_pages.Erase(range);
  }
  for (const PageRange& range : image.constant_startup_ranges) {
    for (const PageIndex page : needed_pages.ListPages(range, range.page_count)) QueuePage(page);
  }
  for (const PageRange& range : image.startup_ranges) {
    for (const PageIndex page : needed_pages.ListPages(range, range.page_count)) {
      if (context_.HasPage(page) && !sent_pages_.Contains(page) && !offer_queue_.Contains(page))
        data_queue_.Push(page);
    }
  }
}

void PageScheduler::QueuePage(PageIndex page) {
  if (!context_.HasPage(page) || sent_pages_.Contains(page) || data_queue_.Contains(page)) return;
  const bool may_be_cached = offer_policy_.HasCachingMember() && !offered_pages_.Contains(page);
  (may_be_cached ? offer_queue_ : data_queue_).Push(page);
}

void PageScheduler::PrefetchPage(PageIndex page) {
  if (!offered_pages_.Contains(page)) QueuePage(page);
}

void PageScheduler::QueueMissedPage(PageIndex page) {
  if (speculated_pages_.Contains(page)) offered_pages_.Insert(page);
  QueuePage(page);
}

bool PageScheduler::ShareMissedPage(Endpoint member, Sequence received_sequence, PageIndex page) {
  if (data_queue_.Contains(page)) return true;
  if (sent_pages_.Contains(page) && end_sequences_[page] > received_sequence) return true;
  if (!context_.HasPage(page) || !common_misses_.AddRequest(member, page, context_.now))
    return false;
  sent_pages_.Erase(page);
  offer_queue_.Erase(page);
  data_queue_.Push(page);
  return true;
}

bool PageScheduler::SubmitSpeculativeOffer() {
  for (PageList pages; !(pages = offer_sweep_.TakePages()).empty();) {
    std::erase_if(pages, [&](PageIndex page) {
      return offered_pages_.Contains(page) || sent_pages_.Contains(page);
    });
    if (pages.empty()) continue;
    offer_policy_.RecordOffer(pages.size());
    ForEachRun(pages, [&](PageRange run, size_t /*list_index*/) { speculated_pages_.Insert(run); });
    for (const PageIndex page : pages) end_sequences_[page] = kInPipeline;
    stream_.GetPipeline().SubmitFrame({.pages = std::move(pages), .encoding = Encoding::kOffer});
    return true;
  }
  return false;
}

bool PageScheduler::SubmitBulkFrame() {
  const bool is_offer_due = data_queue_.IsEmpty() || bulk_frame_count_++ % kBulkFramesPerOffer == 0;
  if (is_offer_due && !offer_queue_.IsEmpty() && offer_policy_.ShouldOfferNext()) {
    SubmitFrame({.pages = offer_queue_.Pop(kMaxOfferPageCount), .encoding = Encoding::kOffer});
    return true;
  }
  PageQueue& queue = data_queue_.IsEmpty() ? offer_queue_ : data_queue_;
  if (queue.IsEmpty()) return SubmitSpeculativeOffer();
  const auto [encoding, page_count] = stream_.PlanDataFrame();
  SubmitFrame({.pages = queue.Pop(page_count), .encoding = encoding});
  return true;
}

void PageScheduler::SubmitFrame(FrameOrder order) {
  const bool is_offer = order.encoding == Encoding::kOffer;
  if (is_offer) {
    offer_policy_.RecordOffer(order.pages.size());
  } else {
    offer_policy_.RecordUnofferedPages(order.pages.size() - CountOfferedPages(order.pages));
    const double credit = kSinglePageShare * static_cast<double>(order.pages.size());
    single_page_credit_ = std::min(single_page_credit_ + credit, kMaxSinglePageCredit);
  }
  for (const PageIndex page : order.pages) {
    offer_queue_.Erase(page);
    if (!is_offer) data_queue_.Erase(page);
    (is_offer ? offered_pages_ : sent_pages_).Insert(page);
    end_sequences_[page] = kInPipeline;
  }
  order.is_shared = true;
  stream_.GetPipeline().SubmitFrame(std::move(order));
}

void PageScheduler::HandleFailedPages(const FrameOrder& order, const PageList& pages) {
  for (const PageIndex page : pages) {
    (order.encoding == Encoding::kOffer ? offered_pages_ : sent_pages_).Erase(page);
    end_sequences_[page] = 0;
  }
}

void PageScheduler::HandleSentFrame(const FrameOrder& order, Sequence end_sequence) {
  for (const PageIndex page : order.pages) {
    if (order.is_shared) context_.shared_pages.Insert(page);
    // An offer that follows its page's submission as data must not stand in for that data.
    if (order.encoding != Encoding::kOffer || !sent_pages_.Contains(page)) {
      end_sequences_[page] = end_sequence;
    }
  }
  SubmitWaitingReplies();
}

}  // namespace flockfork
