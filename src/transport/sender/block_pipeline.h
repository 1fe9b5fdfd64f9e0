#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "transport/peer_context.h"
#include "transport/sender/compression_policy.h"
#include "transport/wire/block.h"

namespace flockfork {

enum class Priority : uint8_t {
  kUrgent,  // One faulted page, or the resume block. Not paced.
  kFault,   // A faulted page, usually with neighbours that were due anyway.
  kBulk,
};

struct BlockOrder {
  PageList pages;
  Encoding encoding = Encoding::kRaw;
  Priority priority = Priority::kBulk;
  bool is_shared = false;
  std::optional<Endpoint> blocked_receiver;
  uint64_t request_id = 0;  // Of the pull request that it answers.
};

struct PreparedBlock {
  BlockOrder order;
  ByteBuffer encoded;
};

// Reads, hashes and compresses the blocks of one stream on worker threads, and queues the results
// by priority. Pages of the store are used only if they match the server's digest.
class BlockPipeline {
 public:
  // Called when an order has been prepared, with those of its pages that could not be read. They
  // are no longer in `order.pages`, and if that is empty, no block is queued.
  using PreparedCallback = std::function<void(const BlockOrder& order, const PageList& failed)>;

  BlockPipeline(PeerContext& context, PreparedCallback on_prepared);

  void Submit(BlockOrder order);

  // Raises a queued bulk block that has `page` to Priority::kFault.
  void Promote(PageIndex page, Endpoint blocked_receiver);

  // The priority of the block that Pop would return, if there is one.
  std::optional<Priority> GetNextPriority() const;
  PreparedBlock Pop();

  // Blocks that have been submitted and not popped.
  size_t GetBlockCount(Priority priority) const;
  bool IsEmpty() const;

  CompressionPolicy& GetCompressionPolicy() { return compression_policy_; }

 private:
  struct Preparation;
  struct Lane {
    size_t running_count = 0;
    std::deque<PreparedBlock> blocks;
  };

  Lane& GetLane(Priority priority) { return lanes_[static_cast<size_t>(priority)]; }
  void FinishPreparation(Preparation& preparation);

  PeerContext& context_;
  PreparedCallback on_prepared_;
  CompressionPolicy compression_policy_;
  std::array<Lane, 3> lanes_;
  size_t fault_turn_count_ = 0;  // Since the last bulk block.
  // Tasks can finish after the pipeline has been destroyed.
  std::shared_ptr<BlockPipeline*> self_ = std::make_shared<BlockPipeline*>(this);
};

}  // namespace flockfork
