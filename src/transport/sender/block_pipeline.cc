#include "transport/sender/block_pipeline.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace flockfork {
namespace {

// A bulk block gets a turn after this many fault replies, of which a single page counts as two.
constexpr size_t kMaxFaultTurnCount = 4;
constexpr size_t kTurnsPerSinglePage = 2;

void AppendPages(std::span<const PageIndex> pages, std::span<const PageDigest> digests,
                 Block& block) {
  block.pages.insert(block.pages.end(), pages.begin(), pages.end());
  block.digests.insert(block.digests.end(), digests.begin(), digests.end());
}

}  // namespace

// The part of an order's processing that runs on a worker thread.
struct BlockPipeline::Preparation {
  PreparedBlock block;
  PageList failed_pages;
  uint64_t mismatch_count = 0;
  absl::Status read_status;

  void Run(PeerContext& context) {
    const BlockOrder& order = block.order;
    ByteBuffer encoded = AllocateBlockBuffer(order.encoding, order.pages.size());
    // Raw pages are read into their block. An offer is hashed in slices, which stay in the cache.
    thread_local ByteBuffer scratch(kMaxDataBlockPageCount * kPageSize);
    const std::span<std::byte> buffer =
        (order.encoding == Encoding::kRaw ? encoded : scratch).GetSpareBytes();
    Block content{.encoding = order.encoding, .is_shared = order.is_shared};
    for (std::span<const PageIndex> pages = block.order.pages; !pages.empty();) {
      const auto slice = pages.first(std::min(pages.size(), kMaxDataBlockPageCount));
      // An offer needs no page whose digest is known.
      const auto digests =
          order.encoding == Encoding::kOffer ? context.digests.Find(slice) : std::nullopt;
      if (digests) {
        AppendPages(slice, *digests, content);
      } else if (context.config.snapshot != nullptr) {
        ReadSnapshot(context, slice, buffer, content);
      } else {
        ReadStore(context, slice, buffer, content);
      }
      pages = pages.subspan(slice.size());
    }
    if (content.encoding != Encoding::kOffer) {
      content.payload = buffer.first(content.pages.size() * kPageSize);
    }
    if (!content.pages.empty()) block.encoded = EncodeBlock(content, std::move(encoded));
    block.order.pages = std::move(content.pages);
  }

  // Reads `pages` to the start of `buffer`, and appends them and their digests to `content`.
  void ReadSnapshot(PeerContext& context, std::span<const PageIndex> pages,
                    std::span<std::byte> buffer, Block& content) {
    ForEachRun(pages, [&](PageRange run, size_t index) {
      read_status.Update(context.config.snapshot->ReadPages(
          run.first_page, buffer.subspan(index * kPageSize, run.page_count * kPageSize)));
    });
    if (!read_status.ok()) {
      failed_pages.insert(failed_pages.end(), pages.begin(), pages.end());
      return;
    }
    auto digests = context.digests.Find(pages);
    if (!digests) {
      ComputePageDigests(buffer.first(pages.size() * kPageSize), digests.emplace(pages.size()));
      context.digests.Store(pages, *digests);
    }
    AppendPages(pages, *digests, content);
  }

  // The same for those of `pages` that the store has unmodified.
  void ReadStore(PeerContext& context, std::span<const PageIndex> pages,
                 std::span<std::byte> buffer, Block& content) {
    const auto get_slot = [&](size_t index) {
      return buffer.subspan(index * kPageSize, kPageSize);
    };
    PageList read_pages;
    for (const PageIndex page : pages) {
      const bool is_read = context.config.store->ReadStoredPage(page, get_slot(read_pages.size()));
      (is_read ? read_pages : failed_pages).push_back(page);
    }
    std::vector<PageDigest> digests(read_pages.size());
    ComputePageDigests(buffer.first(read_pages.size() * kPageSize), digests);
    const auto expected_digests = context.digests.Find(read_pages);
    size_t kept_count = 0;
    for (size_t index = 0; index < read_pages.size(); ++index) {
      if (!expected_digests || digests[index] != (*expected_digests)[index]) {
        ++mismatch_count;
        failed_pages.push_back(read_pages[index]);
        continue;
      }
      if (kept_count != index) std::ranges::copy(get_slot(index), get_slot(kept_count).begin());
      ++kept_count;
      content.pages.push_back(read_pages[index]);
      content.digests.push_back(digests[index]);
    }
  }
};

BlockPipeline::BlockPipeline(PeerContext& context, PreparedCallback on_prepared)
    : context_(context),
      on_prepared_(std::move(on_prepared)),
      compression_policy_(context.options.compression) {}

void BlockPipeline::Submit(BlockOrder order) {
  ++GetLane(order.priority).running_count;
  Task task{.kind = Task::Kind::kRead,
            .is_urgent = order.priority == Priority::kUrgent,
            .size_bytes = order.pages.size() * kPageSize};
  const auto preparation = std::make_shared<Preparation>();
  preparation->block.order = std::move(order);
  task.run = [preparation, &context = context_] { preparation->Run(context); };
  task.finish = [preparation, weak_self = std::weak_ptr(self_)] {
    if (const auto self = weak_self.lock()) (*self)->FinishPreparation(*preparation);
  };
  context_.io.SubmitTask(std::move(task));
}

void BlockPipeline::FinishPreparation(Preparation& preparation) {
  PreparedBlock& block = preparation.block;
  Lane& lane = GetLane(block.order.priority);
  --lane.running_count;
  context_.counters.digest_mismatches += preparation.mismatch_count;
  if (preparation.read_status.ok()) {
    context_.read_failure_count = 0;
  } else if (context_.read_failure_count++ == 0) {
    spdlog::warn("reading the snapshot failed: {}", preparation.read_status.ToString());
  }
  on_prepared_(block.order, preparation.failed_pages);
  if (block.order.pages.empty()) return;
  compression_policy_.RecordBlock(block.order.encoding, block.order.pages.size(),
                                  block.encoded.size());
  lane.blocks.push_back(std::move(block));
}

void BlockPipeline::Promote(PageIndex page, Endpoint blocked_receiver) {
  std::deque<PreparedBlock>& bulk_blocks = GetLane(Priority::kBulk).blocks;
  const auto block = std::ranges::find_if(bulk_blocks, [&](const PreparedBlock& candidate) {
    return std::ranges::binary_search(candidate.order.pages, page);
  });
  if (block == bulk_blocks.end()) return;
  block->order.priority = Priority::kFault;
  block->order.blocked_receiver = blocked_receiver;
  GetLane(Priority::kFault).blocks.push_back(std::move(*block));
  bulk_blocks.erase(block);
}

std::optional<Priority> BlockPipeline::GetNextPriority() const {
  const auto& [urgent, fault, bulk] = lanes_;
  if (!urgent.blocks.empty()) return Priority::kUrgent;
  // Endless faults must not starve the bulk data that would end them, and that completes chunks.
  if (!bulk.blocks.empty() && (fault.blocks.empty() || fault_turn_count_ >= kMaxFaultTurnCount))
    return Priority::kBulk;
  return fault.blocks.empty() ? std::nullopt : std::optional(Priority::kFault);
}

PreparedBlock BlockPipeline::Pop() {
  std::deque<PreparedBlock>& blocks = GetLane(GetNextPriority().value_or(Priority::kBulk)).blocks;
  PreparedBlock block = std::move(blocks.front());
  blocks.pop_front();
  if (block.order.priority == Priority::kBulk) {
    fault_turn_count_ = 0;
  } else if (block.order.priority == Priority::kFault) {
    fault_turn_count_ += block.order.pages.size() == 1 ? kTurnsPerSinglePage : 1;
  }
  return block;
}

size_t BlockPipeline::GetBlockCount(Priority priority) const {
  const Lane& lane = lanes_[static_cast<size_t>(priority)];
  return lane.running_count + lane.blocks.size();
}

bool BlockPipeline::IsEmpty() const {
  return std::ranges::all_of(
      lanes_, [](const Lane& lane) { return lane.running_count == 0 && lane.blocks.empty(); });
}

}  // namespace flockfork
