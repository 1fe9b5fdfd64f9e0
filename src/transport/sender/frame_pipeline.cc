#include "transport/sender/frame_pipeline.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "transport/verifying_page_source.h"

namespace flockfork {
namespace {

// A bulk frame gets a turn after this many fault replies, of which a single page counts as two.
constexpr size_t kMaxFaultTurnCount = 4;
constexpr size_t kTurnsPerSinglePage = 2;

void AppendPages(std::span<const PageIndex> pages, std::span<const PageDigest> digests,
                 Frame& frame) {
  frame.pages.insert(frame.pages.end(), pages.begin(), pages.end());
  frame.digests.insert(frame.digests.end(), digests.begin(), digests.end());
}

}  // namespace

// The part of an order's processing that runs on a worker thread.
struct FramePipeline::Preparation {
  PreparedFrame frame;
  PageList failed_pages;
  uint64_t mismatch_count = 0;
  absl::Status read_status;
  Duration total_duration{};
  Duration load_duration{};

  void PrepareFrame(PeerContext& context) {
    const TimePoint start_time = Clock::now();
    const FrameOrder& order = frame.order;
    ByteBuffer encoded = AllocateFrameBuffer(order.encoding, order.pages.size());
    // Raw pages are read into their frame. An offer is hashed in slices, which stay in the cache.
    thread_local ByteBuffer scratch(kMaxDataFramePageCount * kPageSize);
    const std::span<std::byte> buffer =
        (order.encoding == Encoding::kRaw ? encoded : scratch).GetSpareBytes();
    Frame content{.encoding = order.encoding, .is_shared = order.is_shared};
    for (std::span<const PageIndex> pages = frame.order.pages; !pages.empty();) {
      const auto slice = pages.first(std::min(pages.size(), kMaxDataFramePageCount));
      // An offer needs no page whose digest is known.
      const auto digests =
          order.encoding == Encoding::kOffer ? context.digests.FindDigests(slice) : std::nullopt;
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
    if (!content.pages.empty()) frame.encoded = EncodeFrame(content, std::move(encoded));
    frame.order.pages = std::move(content.pages);
    total_duration = Clock::now() - start_time;
  }

  // Reads `pages` to the start of `buffer`, and appends them and their digests to `content`.
  void ReadSnapshot(PeerContext& context, std::span<const PageIndex> pages,
                    std::span<std::byte> buffer, Frame& content) {
    // A known digest can be outdated: the kernel zeroes a MADV_FREE page of the snapshot at any
    // time.
    std::vector<PageDigest> digests(pages.size());
    const absl::StatusOr<Duration> duration = ReadPagesAndDigests(
        *context.config.snapshot, pages, buffer.first(pages.size() * kPageSize), digests);
    read_status.Update(duration.status());
    if (!read_status.ok()) {
      failed_pages.insert(failed_pages.end(), pages.begin(), pages.end());
      return;
    }
    load_duration += *duration;
    context.digests.InsertDigests(pages, digests);
    AppendPages(pages, digests, content);
  }

  // The same for those of `pages` that the sink has unmodified.
  void ReadStore(PeerContext& context, std::span<const PageIndex> pages,
                 std::span<std::byte> buffer, Frame& content) {
    const auto get_slot = [&](size_t index) {
      return buffer.subspan(index * kPageSize, kPageSize);
    };
    PageList read_pages;
    for (const PageIndex page : pages) {
      const bool is_read = context.config.sink->ReadPresentPage(page, get_slot(read_pages.size()));
      (is_read ? read_pages : failed_pages).push_back(page);
    }
    std::vector<PageDigest> digests(read_pages.size());
    ComputePageDigests(buffer.first(read_pages.size() * kPageSize), digests);
    const auto expected_digests = context.digests.FindDigests(read_pages);
    size_t kept_count = 0;
    for (size_t index = 0; index < read_pages.size(); ++index) {
      // The pages of SessionConfig::present_ranges came with no digest in this session.
      if (expected_digests && digests[index] != (*expected_digests)[index]) {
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

FramePipeline::FramePipeline(PeerContext& context, PreparedCallback on_prepared)
    : context_(context),
      on_prepared_(std::move(on_prepared)),
      compression_policy_(context.options.compression) {}

void FramePipeline::SubmitFrame(FrameOrder order) {
  ++GetLane(order.priority).running_count;
  WorkItem work_item{.kind = WorkItem::Kind::kRead,
                     .is_urgent = order.priority == Priority::kUrgent,
                     .size_bytes = order.pages.size() * kPageSize};
  const auto preparation = std::make_shared<Preparation>();
  preparation->frame.order = std::move(order);
  work_item.run = [preparation, &context = context_] { preparation->PrepareFrame(context); };
  work_item.finish = [preparation, weak_self = std::weak_ptr(self_)] {
    if (const auto self = weak_self.lock()) (*self)->FinishPreparation(*preparation);
  };
  context_.io.SubmitWorkItem(std::move(work_item));
}

void FramePipeline::FinishPreparation(Preparation& preparation) {
  PreparedFrame& frame = preparation.frame;
  Lane& lane = GetLane(frame.order.priority);
  --lane.running_count;
  compression_policy_.RecordPreparation(preparation.total_duration, preparation.load_duration);
  context_.counters.digest_mismatches += preparation.mismatch_count;
  if (preparation.read_status.ok()) {
    context_.read_failure_count = 0;
  } else if (!frame.order.is_for_standby && context_.read_failure_count++ == 0) {
    spdlog::warn("reading the snapshot failed: {}", preparation.read_status.ToString());
  }
  on_prepared_(frame.order, preparation.failed_pages);
  if (frame.order.pages.empty()) return;
  compression_policy_.RecordFrame(frame.order.encoding, frame.order.pages.size(),
                                  frame.encoded.size());
  lane.frames.push_back(std::move(frame));
}

void FramePipeline::PromotePage(PageIndex page, Endpoint blocked_receiver) {
  std::deque<PreparedFrame>& bulk_frames = GetLane(Priority::kBulk).frames;
  const auto frame = std::ranges::find_if(bulk_frames, [&](const PreparedFrame& candidate) {
    return std::ranges::binary_search(candidate.order.pages, page);
  });
  if (frame == bulk_frames.end()) return;
  frame->order.priority = Priority::kFault;
  frame->order.blocked_receiver = blocked_receiver;
  GetLane(Priority::kFault).frames.push_back(std::move(*frame));
  bulk_frames.erase(frame);
}

std::optional<Priority> FramePipeline::GetNextPriority() const {
  const auto& [urgent, fault, bulk] = lanes_;
  if (!urgent.frames.empty()) return Priority::kUrgent;
  // Endless faults must not starve the bulk data that would end them, and that completes blocks.
  if (!bulk.frames.empty() && (fault.frames.empty() || fault_turn_count_ >= kMaxFaultTurnCount))
    return Priority::kBulk;
  return fault.frames.empty() ? std::nullopt : std::optional(Priority::kFault);
}

PreparedFrame FramePipeline::PopFrame() {
  std::deque<PreparedFrame>& frames = GetLane(GetNextPriority().value_or(Priority::kBulk)).frames;
  PreparedFrame frame = std::move(frames.front());
  frames.pop_front();
  if (frame.order.priority == Priority::kBulk) {
    fault_turn_count_ = 0;
  } else if (frame.order.priority == Priority::kFault) {
    fault_turn_count_ += frame.order.pages.size() == 1 ? kTurnsPerSinglePage : 1;
  }
  return frame;
}

size_t FramePipeline::GetFrameCount(Priority priority) const {
  const Lane& lane = lanes_[static_cast<size_t>(priority)];
  return lane.running_count + lane.frames.size();
}

bool FramePipeline::IsEmpty() const {
  return std::ranges::all_of(
      lanes_, [](const Lane& lane) { return lane.running_count == 0 && lane.frames.empty(); });
}

}  // namespace flockfork
