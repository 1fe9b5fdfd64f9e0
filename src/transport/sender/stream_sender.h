#pragma once

#include <optional>

#include "transport/congestion/flow_controller.h"
#include "transport/congestion/stream_log.h"
#include "transport/congestion/uplink_monitor.h"
#include "transport/sender/frame_pipeline.h"
#include "transport/sender/repair_queue.h"
#include "transport/timing.h"

namespace flockfork {

// Delivers frames reliably to the members of one stream, which is the group or a single receiver.
// It decides when to send, and its delegate decides what and by which route.
class StreamSender {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;

    // Submits one bulk frame and returns true, or returns false if no pages are waiting.
    virtual bool SubmitBulkFrame() = 0;
    // See FramePipeline::PreparedCallback.
    virtual void HandlePreparedFrame(const FrameOrder& order, const PageList& failed_pages) = 0;
    virtual void SendFrame(const PreparedFrame& prepared, SentFrame& frame) = 0;
    virtual void SendRepair(const Repair& repair) = 0;
  };

  StreamSender(PeerContext& context, DatagramKind kind, Delegate& delegate);

  // Sends what is due.
  void RunDueActions(Wakeup& wakeup);

  // Selects the encoding of the next data frame, and the page count that fills it.
  std::pair<Encoding, size_t> PlanDataFrame();

  void HandleFeedback(Endpoint receiver, const proto::StreamFeedback& feedback);
  void HandleRepairRequest(Endpoint receiver, const proto::RepairRequest& request);
  // Retransmits the frame that has `sequence`, if it is a single page and cannot still be in
  // flight.
  void RepairOverdueFrame(Endpoint receiver, Sequence sequence);

  // Discards the datagrams that every member has.
  void TrimLog();

  void SetMaxDatagramBytes(size_t size_bytes) { max_datagram_bytes_ = size_bytes; }
  size_t GetMaxDatagramBytes() const { return max_datagram_bytes_; }
  void SetRelayed(bool is_relayed) { is_relayed_ = is_relayed; }
  // A paused stream sends only urgent frames.
  void SetPaused(bool is_paused) { is_paused_ = is_paused; }
  // Whether paced frames are queued or have just been sent.
  bool IsBusy() const;
  // Whether the stream is still at the pages for which ff_fork waits. Their frames are small, so
  // that many relays forward them at once.
  bool IsInStartupPhase() const;

  FramePipeline& GetPipeline() { return pipeline_; }
  FlowController& GetFlowController() { return flow_controller_; }
  const FlowController& GetFlowController() const { return flow_controller_; }
  const StreamLog& GetLog() const { return log_; }

 private:
  // What the stream did in the current control interval.
  struct IntervalStatistics {
    TimePoint start_time;
    uint64_t paced_bytes = 0;
    uint64_t repair_bytes = 0;  // Part of `paced_bytes`.
    uint64_t urgent_bytes = 0;
    Duration cpu_wait{};
    bool is_window_limited = false;
  };

  void FillPipeline();
  // Sends one frame or repair, or returns false.
  bool SendNext(Wakeup& wakeup);
  size_t SendNextFrame();
  void EndControlInterval();
  void ProbeLaggingMembers(Wakeup& wakeup);
  size_t GetFrameBytes() const;
  Duration GetRelayDuration() const;
  Duration GetFlightTime() const;

  PeerContext& context_;
  DatagramKind kind_;
  Delegate& delegate_;
  StreamLog log_;
  FlowController flow_controller_;
  RepairQueue repair_queue_;
  FramePipeline pipeline_;
  Pacer pacer_;
  UplinkMonitor uplink_;
  CrossTrafficMeter cross_traffic_meter_;
  size_t max_datagram_bytes_ = kMinDatagramBytes;

  bool is_relayed_ = false;
  bool is_paused_ = false;
  bool is_idle_ = true;
  bool was_busy_ = false;
  std::optional<TimePoint> cpu_wait_start_time_;
  IntervalStatistics interval_;
  TimePoint last_frame_time_;
  TimePoint last_paced_time_;
  TimePoint next_probe_time_;
};

}  // namespace flockfork
