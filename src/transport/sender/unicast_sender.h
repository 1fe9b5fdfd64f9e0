#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "transport/sender/stream_sender.h"

namespace flockfork {

// Serves one receiver's faults and pull requests over a stream of its own. Every host can do this,
// from the snapshot or from its sink.
class UnicastSender final : private StreamSender::Delegate {
 public:
  UnicastSender(PeerContext& context, Endpoint receiver, size_t receiver_max_datagram_bytes);

  // Sends `page`, or a FaultMiss if this host cannot.
  void ServeFault(PageIndex page);
  void HandlePullRequest(const proto::PullRequest& request);

  // While `is_group_busy`, background pulls are deferred.
  void RunDueActions(bool is_group_busy, Wakeup& wakeup);

  // Whether the receiver has stopped answering, or has not asked for anything for a long time.
  bool IsExpired() const;

  // Whether it has recently begun a frame of pulled pages.
  bool IsSendingBulkData() const;
  // While this is false, pulls of pages wait.
  void AllowBulkData(bool is_allowed) { is_bulk_data_allowed_ = is_allowed; }

  StreamSender& GetStream() { return stream_; }

 private:
  struct Pull {
    // Drops the pages that have not been submitted. The receiver may ask for them again.
    void DeferWaitingPages();

    proto::PullReply reply;
    bool is_background = false;
    proto::PullRequest::Scope scope = proto::PullRequest::SHARED;
    bool is_offer = false;
    std::deque<PageIndex> waiting_pages;
    size_t unsent_frame_count = 0;
    Sequence end_sequence = 0;
  };

  bool SubmitBulkFrame() override;
  void HandlePreparedFrame(const FrameOrder& order, const PageList& failed_pages) override;
  void SendFrame(const PreparedFrame& prepared, SentFrame& frame) override;
  void SendRepair(const Repair& repair) override;

  Pull* FindPull(uint64_t request_id);
  void FinishPulls(bool is_group_busy);
  void SendReply(const proto::PullReply& reply);
  void SendFaultMiss(PageIndex page);

  PeerContext& context_;
  Endpoint receiver_;
  StreamSender stream_;
  std::deque<Pull> pulls_;
  // Answers a repeated request whose reply was lost.
  std::deque<proto::PullReply> recent_replies_;
  // The stream delivers these, so a repeated request for one needs no answer.
  absl::flat_hash_set<PageIndex> faulted_pages_;
  TimePoint last_request_time_;
  std::optional<TimePoint> last_bulk_frame_time_;
  bool is_bulk_data_allowed_ = false;
};

}  // namespace flockfork
