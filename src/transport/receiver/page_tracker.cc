#include "transport/receiver/page_tracker.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <utility>

#include "transport/congestion/stream_log.h"
#include "transport/sender/prefetch_policy.h"

namespace flockfork {
namespace {

// Faults accept offers until this many pages have been offered, and then only if half were cached.
constexpr uint32_t kMinOfferSampleSize = 1024;

}  // namespace

// One frame on its way to the sink.
struct PageTracker::Delivery {
  DatagramKind stream_kind;
  ByteBuffer encoded;
  Frame frame;  // Points into `encoded`.
  // The pages that the host did not have, and for each whether the sink has it afterwards.
  PageList new_pages;
  absl::FixedArray<bool> is_present;

  uint64_t GetBacklogBytes() const {
    return ComputeBacklogBytes(frame.encoding, frame.pages.size(), encoded.size());
  }

  // Runs on a worker thread.
  void WriteToSink(PageSink& sink) {
    thread_local Bytes buffer;
    std::optional<std::span<const std::byte>> pages;
    if (frame.encoding != Encoding::kOffer && !(pages = DecodePages(frame, buffer))) return;
    ForEachRun(new_pages, [&](PageRange run, size_t new_index) {
      const size_t index =
          std::ranges::lower_bound(frame.pages, run.first_page) - frame.pages.begin();
      const auto digests = std::span(frame.digests).subspan(index, run.page_count);
      const auto results = std::span(is_present).subspan(new_index, run.page_count);
      if (pages) {
        sink.WritePages(run.first_page,
                        pages->subspan(index * kPageSize, run.page_count * kPageSize), digests);
        std::ranges::fill(results, true);
      } else {
        sink.FillFromCache(run.first_page, digests, results);
      }
    });
  }
};

PageTracker::PageTracker(PeerContext& context)
    : context_(context),
      standby_excluded_pages_(context.config.image.page_count,
                              context.config.image.standby_excluded_ranges),
      arrived_pages_(context.config.image.page_count, context.config.present_ranges),
      filling_pages_(context.config.image.page_count),
      offered_pages_(context.config.image.page_count),
      needed_pages_(context.config.image.page_count) {
  uint64_t partial_page_count = 0;
  for (PageIndex page = 0; page < context.config.image.page_count; page += kBlockPageCount) {
    if (IsInReusableBlock(page)) {
      AddNeededPages({page, kBlockPageCount});
    } else {
      partial_page_count += context.reusable_pages.Count({page, kBlockPageCount});
    }
  }
  has_partial_blocks_ = partial_page_count >
                        std::max<uint64_t>(kMinOfferSampleSize, context.data_pages.GetSize() / 100);
  // The server does not send hinted pages to a group that may have them.
  if (context.reusable_pages.GetSize() > 0) {
    for (const PageRange range : context.config.image.prefetch_ranges) AddNeededPages(range);
  }
  for (uint64_t index = 0; index * PageSet::kWordBits < context.config.image.page_count; ++index) {
    absent_required_count_ +=
        std::popcount(GetMissingWord(index) & ~standby_excluded_pages_.GetWord(index));
  }
}

bool PageTracker::HandleFrame(ByteBuffer encoded, DatagramKind stream_kind,
                              absl::FunctionRef<bool(PageIndex)> is_blocking) {
  std::optional<Frame> frame = ParseFrame(encoded, context_.config.image.page_count);
  if (!frame) {
    ++context_.counters.malformed_datagrams;
    return false;
  }
  const bool is_offer = frame->encoding == Encoding::kOffer;
  const bool is_group_offer = is_offer && stream_kind == DatagramKind::kGroupStream;
  const bool is_ignored = is_group_offer && !frame->is_shared && !context_.config.has_cached_pages;
  PageList new_pages;
  new_pages.reserve(frame->pages.size());
  for (const PageIndex page : frame->pages) {
    if (frame->is_shared) context_.shared_pages.Insert(page);
    if (!is_offer && stream_kind == DatagramKind::kGroupStream)
      context_.streamed_pages.Insert(page);
    if (is_ignored || !IsMissing(page)) {
      if (!is_offer) context_.counters.duplicate_bytes += kPageSize;
    } else if ((is_offer ? filling_pages_ : arrived_pages_).Insert(page)) {
      if (!is_offer || (is_group_offer && frame->is_shared)) needed_pages_.Erase(page);
      new_pages.push_back(page);
    }
  }
  if (is_group_offer) {
    group_offer_counts_.AddOffers(/*is_reused=*/true, frame->pages.size() - new_pages.size());
  }
  if (new_pages.empty()) return false;
  if (is_offer && !context_.config.has_cached_pages) {
    for (const PageIndex page : new_pages) FinishOffer(page, stream_kind, /*is_filled=*/false);
    return false;
  }
  context_.digests.InsertDigests(frame->pages, frame->digests);
  const bool is_urgent = std::ranges::any_of(new_pages, is_blocking);
  const size_t new_count = new_pages.size();
  SubmitDelivery(std::make_shared<Delivery>(Delivery{stream_kind, std::move(encoded),
                                                     *std::move(frame), std::move(new_pages),
                                                     absl::FixedArray<bool>(new_count, false)}),
                 is_urgent);
  return is_urgent;
}

void PageTracker::SubmitDelivery(const std::shared_ptr<Delivery>& delivery, bool is_urgent) {
  backlog_bytes_ += delivery->GetBacklogBytes();
  context_.io.SubmitWorkItem(
      {.kind = WorkItem::Kind::kWrite,
       .is_urgent = is_urgent,
       .size_bytes = delivery->new_pages.size() * kPageSize,
       .run = [delivery, sink = context_.config.sink] { delivery->WriteToSink(*sink); },
       .finish = [this, delivery] { FinishDelivery(*delivery); }});
}

void PageTracker::FinishDelivery(const Delivery& delivery) {
  backlog_bytes_ -= delivery.GetBacklogBytes();
  if (delivery.frame.encoding == Encoding::kOffer && !delivery.frame.is_shared &&
      delivery.stream_kind == DatagramKind::kGroupStream) {
    return FinishSpeculativeOffer(delivery);
  }
  for (size_t index = 0; index < delivery.new_pages.size(); ++index) {
    const PageIndex page = delivery.new_pages[index];
    if (delivery.frame.encoding == Encoding::kOffer) {
      FinishOffer(page, delivery.stream_kind, delivery.is_present[index]);
    } else if (!delivery.is_present[index]) {
      ++context_.counters.malformed_datagrams;
      ForgetPages({page, 1});
    } else if (arrived_pages_.Contains(page)) {
      ++context_.counters.received_pages;
      MarkPagePresent(page);
    }
  }
}

void PageTracker::FinishSpeculativeOffer(const Delivery& delivery) {
  PageList missed_pages;
  for (size_t index = 0; index < delivery.new_pages.size(); ++index) {
    if (delivery.is_present[index]) {
      ++speculative_hit_count_;
      FinishOffer(delivery.new_pages[index], DatagramKind::kGroupStream, /*is_filled=*/true);
    } else {
      missed_pages.push_back(delivery.new_pages[index]);
    }
  }
  const bool has_hits = missed_pages.size() < delivery.frame.pages.size();
  for (const PageIndex page : missed_pages) {
    // A shared page has also had an ordinary offer, possibly during this look-up.
    if (context_.shared_pages.Contains(page) || (has_hits && IsInReusableBlock(page))) {
      FinishOffer(page, DatagramKind::kGroupStream, /*is_filled=*/false);
    } else {
      filling_pages_.Erase(page);
      offered_pages_.Insert(page);
      group_offer_counts_.AddOffers(/*is_reused=*/true);
    }
  }
}

void PageTracker::FinishOffer(PageIndex page, DatagramKind stream_kind, bool is_filled) {
  if (!filling_pages_.Erase(page)) return;  // It has been forgotten since.
  offered_pages_.Insert(page);
  offer_counts_.AddOffers(is_filled);
  if (stream_kind == DatagramKind::kGroupStream) group_offer_counts_.AddOffers(is_filled);
  if (is_filled) {
    ++context_.counters.reused_pages;
    arrived_pages_.Insert(page);
    context_.reusable_pages.Insert(page);
    needed_pages_.Erase(page);
    MarkPagePresent(page);
  } else if (IsMissing(page) && stream_kind == DatagramKind::kGroupStream) {
    needed_pages_.Insert(page);
  }
}

void PageTracker::MarkPagePresent(PageIndex page) {
  if (context_.present_pages.Insert(page) && !standby_excluded_pages_.Contains(page)) {
    --absent_required_count_;
  }
}

void PageTracker::ForgetPages(PageRange range) {
  for (const PageIndex page : context_.data_pages.ListPages(range, range.page_count)) {
    arrived_pages_.Erase(page);
    context_.reusable_pages.Erase(page);
    // The offer has been used up, so the page has to be requested as data.
    if (filling_pages_.Erase(page)) offered_pages_.Insert(page);
    if (context_.present_pages.Erase(page) && !standby_excluded_pages_.Contains(page)) {
      ++absent_required_count_;
    }
  }
}

void PageTracker::AddStandbyPages(PageRange range) {
  ForEachWordMask(range, [&](size_t word_index, uint64_t mask) {
    const uint64_t data_word = context_.data_pages.GetWord(word_index) & mask;
    for (uint64_t word = data_word & ~GetMissingWord(word_index); word != 0; word &= word - 1) {
      ForgetPages({word_index * PageSet::kWordBits + std::countr_zero(word), 1});
    }
    absent_required_count_ +=
        std::popcount(data_word & standby_excluded_pages_.GetWord(word_index));
  });
  standby_excluded_pages_.Erase(range);
}

void PageTracker::AddNeededPages(PageRange range) {
  ForEachWordMask(range, [&](size_t word_index, uint64_t mask) {
    for (uint64_t word = GetMissingWord(word_index) & mask; word != 0; word &= word - 1) {
      needed_pages_.Insert(word_index * PageSet::kWordBits + std::countr_zero(word));
    }
  });
}

bool PageTracker::IsInReusableBlock(PageIndex page) const {
  const PageRange block = GetBlockRange(page / kBlockPageCount);
  return 8 * context_.reusable_pages.Count(block) >= 7 * context_.data_pages.Count(block);
}

uint64_t PageTracker::GetMaxPresentCount(uint64_t offered_count) const {
  const uint64_t pending_count =
      offered_count - std::min(offered_count, group_offer_counts_.offered_count);
  return arrived_pages_.GetSize() + std::max(pending_count, filling_pages_.GetSize());
}

bool PageTracker::IsMissing(PageIndex page) const {
  return context_.data_pages.Contains(page) && !arrived_pages_.Contains(page);
}

bool PageTracker::IsCacheUseful() const {
  return context_.config.has_cached_pages &&
         (offer_counts_.offered_count < kMinOfferSampleSize ||
          offer_counts_.reused_count >= offer_counts_.offered_count / 2);
}

uint64_t PageTracker::GetMissingWord(uint64_t word_index) const {
  return context_.data_pages.GetWord(word_index) & ~arrived_pages_.GetWord(word_index) &
         ~filling_pages_.GetWord(word_index);
}

}  // namespace flockfork
