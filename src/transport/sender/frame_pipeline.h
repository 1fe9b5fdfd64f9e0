#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "transport/peer_context.h"
#include "transport/sender/compression_policy.h"
#include "transport/wire/frame.h"

namespace flockfork {

enum class Priority : uint8_t {
  kUrgent,  // One faulted page, or the resume frame. Not paced.
  kFault,   // A faulted page, usually with neighbours that were due anyway.
  kBulk,
};

struct FrameOrder {
  PageList pages;
  Encoding encoding = Encoding::kRaw;
  Priority priority = Priority::kBulk;
  bool is_shared = false;
  std::optional<Endpoint> blocked_receiver;
  uint64_t request_id = 0;  // Of the pull request that it answers.
  // No clone waits for it, so a failed read does not make the server yield to the standby.
  bool is_for_standby = false;
};

struct PreparedFrame {
  FrameOrder order;
  ByteBuffer encoded;
};

// Reads, hashes and compresses the frames of one stream on worker threads, and queues the results
// by priority. Pages of the sink are used only if they match the server's digest.
class FramePipeline {
 public:
  // Called when an order has been prepared, with those of its pages that could not be read. They
  // are no longer in `order.pages`, and if that is empty, no frame is queued.
  using PreparedCallback = std::function<void(const FrameOrder& order, const PageList& failed)>;

  FramePipeline(PeerContext& context, PreparedCallback on_prepared);

  void SubmitFrame(FrameOrder order);

  // Raises a queued bulk frame that has `page` to Priority::kFault.
  void PromotePage(PageIndex page, Endpoint blocked_receiver);

  // The priority of the frame that Pop would return, if there is one.
  std::optional<Priority> GetNextPriority() const;
  PreparedFrame PopFrame();

  // Frames that have been submitted and not popped.
  size_t GetFrameCount(Priority priority) const;
  bool IsEmpty() const;

  CompressionPolicy& GetCompressionPolicy() { return compression_policy_; }

 private:
  struct Preparation;
  struct Lane {
    size_t running_count = 0;
    std::deque<PreparedFrame> frames;
  };

  Lane& GetLane(Priority priority) { return lanes_[static_cast<size_t>(priority)]; }
  void FinishPreparation(Preparation& preparation);

  PeerContext& context_;
  PreparedCallback on_prepared_;
  CompressionPolicy compression_policy_;
  std::array<Lane, 3> lanes_;
  size_t fault_turn_count_ = 0;  // Since the last bulk frame.
  // Work items can finish after the pipeline has been destroyed.
  std::shared_ptr<FramePipeline*> self_ = std::make_shared<FramePipeline*>(this);
};

}  // namespace flockfork
