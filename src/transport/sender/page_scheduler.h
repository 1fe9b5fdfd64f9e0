#pragma once

#include <cstdint>
#include <deque>
#include <limits>
#include <optional>
#include <vector>

#include "base/sparse_array.h"
#include "transport/congestion/token_bucket.h"
#include "transport/sender/common_misses.h"
#include "transport/sender/offer_policy.h"
#include "transport/sender/offer_sweep.h"
#include "transport/sender/page_queue.h"
#include "transport/sender/prefetch_policy.h"
#include "transport/sender/stream_sender.h"

namespace flockfork {

// Decides which pages the group is sent, in which order, and whether as data, as an offer or as a
// speculative offer. Each page is sent once in each form, unless several members have missed it.
class PageScheduler {
 public:
  enum class FaultResult {
    kScheduled,    // This request put the page on the group stream.
    kMerged,       // The stream will deliver the page to the requester.
    kMissed,       // The requester needs a copy of its own.
    kUnavailable,  // This host does not have the page.
  };

  struct Fault {
    Endpoint receiver;
    PageIndex page = 0;
    bool is_cacheable = false;
    bool is_isolated = false;  // It causes no prefetch.
    // Null unless the receiver is a member of the stream.
    const proto::StreamFeedback* position = nullptr;
  };

  // Pages that are in `context.streamed_pages` count as sent by an earlier server.
  PageScheduler(PeerContext& context, StreamSender& stream, OfferPolicy& offer_policy);

  FaultResult HandleFault(const Fault& fault);
  // Returns the pages of `request` that have not been sent or queued as data.
  PageList ListUnscheduledPages(const proto::PullRequest& request) const;
  uint64_t CountOfferedPages(const PageList& pages) const;
  // Queues `page` as an offer if a member may have cached it, and otherwise as data.
  void QueuePage(PageIndex page);
  // The same, unless it has had an ordinary offer.
  void PrefetchPage(PageIndex page);
  // The same as QueuePage for a page that a member has not found in its cache.
  void QueueMissedPage(PageIndex page);
  // Notes that `member` pulls `page`, and queues it for the group again if others do too. Returns
  // whether the stream will deliver it after `received_sequence`, or has been queued to.
  bool ShareMissedPage(Endpoint member, Sequence received_sequence, PageIndex page);
  // Schedules the image's startup and prefetch ranges.
  void QueueInitialPages();

  // The scheduler's part of StreamSender::Delegate.
  bool SubmitBulkFrame();
  void HandleFailedPages(const FrameOrder& order, const PageList& pages);
  void HandleSentFrame(const FrameOrder& order, Sequence end_sequence);

 private:
  static constexpr Sequence kInPipeline = std::numeric_limits<Sequence>::max();
  static constexpr double kMaxSinglePageCredit = 32;

  struct Reply {
    Endpoint receiver;
    PageIndex page = 0;
    bool is_offer = false;
  };

  bool IsSubmitted(PageIndex page, bool is_offer) const;
  FaultResult HandleFaultOnScheduledPage(const Fault& fault);
  void SubmitWaitingReplies();
  void SubmitFaultReply(const Reply& reply);
  void QueueStartupPages();
  bool SubmitSpeculativeOffer();
  void SubmitFrame(FrameOrder order);

  PeerContext& context_;
  StreamSender& stream_;
  OfferPolicy& offer_policy_;
  PrefetchPolicy prefetch_policy_;
  OfferSweep offer_sweep_;

  // In order of arrival, and at most one for each page.
  std::deque<Reply> waiting_replies_;
  PageSet waiting_reply_pages_;
  PageQueue data_queue_;
  PageQueue offer_queue_;  // Its pages are sent as data while offers are not useful.
  uint32_t bulk_frame_count_ = 0;
  // Submitted to the pipeline in that form.
  PageSet sent_pages_;
  PageSet offered_pages_;
  PageSet speculated_pages_;
  // For each such page, the end of its newest frame in the stream, or kInPipeline.
  SparseArray<Sequence> end_sequences_;

  CommonMisses common_misses_;

  // How many faults in prefetched blocks may be answered with a single page. It grows with the
  // pages that are sent, and not with time, because a stream that lacks CPU is far below its rate.
  double single_page_credit_ = kMaxSinglePageCredit;
  TokenBucket urgent_bucket_{128};
};

}  // namespace flockfork
