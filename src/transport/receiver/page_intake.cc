#include "transport/receiver/page_intake.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <utility>

#include "transport/sender/stream_log.h"

namespace flockfork {
namespace {

// Faults accept offers until this many pages have been offered, and then only if half were cached.
constexpr uint32_t kMinOfferSampleSize = 1024;

}  // namespace

// One block on its way to the store.
struct PageIntake::Delivery {
  DatagramKind stream_kind;
  ByteBuffer encoded;
  Block block;  // Points into `encoded`.
  // The pages that the host did not have, and for each whether the store has it afterwards.
  PageList new_pages;
  absl::FixedArray<bool> is_stored;

  // Runs on a worker thread.
  void Run(PageStore& store) {
    thread_local Bytes buffer;
    std::optional<std::span<const std::byte>> pages;
    if (block.encoding != Encoding::kOffer && !(pages = DecodePages(block, buffer))) return;
    ForEachRun(new_pages, [&](PageRange run, size_t new_index) {
      const size_t index =
          std::ranges::lower_bound(block.pages, run.first_page) - block.pages.begin();
      const auto digests = std::span(block.digests).subspan(index, run.page_count);
      const auto results = std::span(is_stored).subspan(new_index, run.page_count);
      if (pages) {
        store.StorePages(run.first_page,
                         pages->subspan(index * kPageSize, run.page_count * kPageSize), digests);
        std::ranges::fill(results, true);
      } else {
        store.FillFromCache(run.first_page, digests, results);
      }
    });
  }
};

PageIntake::PageIntake(PeerContext& context)
    : context_(context),
      standby_excluded_pages_(context.config.image.page_count,
                              context.config.image.standby_excluded_ranges),
      arrived_pages_(context.config.image.page_count),
      filling_pages_(context.config.image.page_count),
      offered_pages_(context.config.image.page_count),
      needed_pages_(context.config.image.page_count) {
  for (uint64_t index = 0; index * PageBitmap::kWordBits < context.config.image.page_count;
       ++index) {
    unstored_required_count_ +=
        std::popcount(context.data_pages.GetWord(index) & ~standby_excluded_pages_.GetWord(index));
  }
}

bool PageIntake::HandleBlock(ByteBuffer encoded, DatagramKind stream_kind,
                             absl::FunctionRef<bool(PageIndex)> is_blocking) {
  std::optional<Block> block = ParseBlock(encoded, context_.config.image.page_count);
  if (!block) {
    ++context_.counters.malformed_datagrams;
    return false;
  }
  const bool is_offer = block->encoding == Encoding::kOffer;
  PageList new_pages;
  new_pages.reserve(block->pages.size());
  for (const PageIndex page : block->pages) {
    if (block->is_shared) context_.shared_pages.Insert(page);
    if (!IsMissing(page)) {
      if (!is_offer) context_.counters.duplicate_bytes += kPageSize;
    } else if ((is_offer ? filling_pages_ : arrived_pages_).Insert(page)) {
      if (!is_offer || stream_kind == DatagramKind::kGroupStream) needed_pages_.Erase(page);
      new_pages.push_back(page);
    }
  }
  if (new_pages.empty()) return false;
  if (is_offer && !context_.config.has_cached_pages) {
    for (const PageIndex page : new_pages) FinishOffer(page, stream_kind, /*is_filled=*/false);
    return false;
  }
  context_.digests.Store(block->pages, block->digests);
  const bool is_urgent = std::ranges::any_of(new_pages, is_blocking);
  const size_t new_count = new_pages.size();
  SubmitDelivery(std::make_shared<Delivery>(Delivery{stream_kind, std::move(encoded),
                                                     *std::move(block), std::move(new_pages),
                                                     absl::FixedArray<bool>(new_count, false)}),
                 is_urgent);
  return is_urgent;
}

void PageIntake::SubmitDelivery(const std::shared_ptr<Delivery>& delivery, bool is_urgent) {
  backlog_bytes_ += ComputeBacklogBytes(delivery->block.encoding, delivery->block.pages.size());
  context_.io.SubmitTask(
      {.kind = Task::Kind::kStore,
       .is_urgent = is_urgent,
       .size_bytes = delivery->new_pages.size() * kPageSize,
       .run = [delivery, store = context_.config.store] { delivery->Run(*store); },
       .finish = [this, delivery] { FinishDelivery(*delivery); }});
}

void PageIntake::FinishDelivery(const Delivery& delivery) {
  backlog_bytes_ -= ComputeBacklogBytes(delivery.block.encoding, delivery.block.pages.size());
  for (size_t index = 0; index < delivery.new_pages.size(); ++index) {
    const PageIndex page = delivery.new_pages[index];
    if (delivery.block.encoding == Encoding::kOffer) {
      FinishOffer(page, delivery.stream_kind, delivery.is_stored[index]);
    } else if (!delivery.is_stored[index]) {
      ++context_.counters.malformed_datagrams;
      ForgetPages({page, 1});
    } else if (arrived_pages_.Contains(page)) {
      ++context_.counters.received_pages;
      MarkStored(page);
    }
  }
}

void PageIntake::FinishOffer(PageIndex page, DatagramKind stream_kind, bool is_filled) {
  if (!filling_pages_.Erase(page)) return;  // It has been forgotten since.
  offered_pages_.Insert(page);
  offer_counts_.AddOffer(is_filled);
  if (stream_kind == DatagramKind::kGroupStream) group_offer_counts_.AddOffer(is_filled);
  if (is_filled) {
    ++context_.counters.reused_pages;
    arrived_pages_.Insert(page);
    needed_pages_.Erase(page);
    MarkStored(page);
  } else if (IsMissing(page) && stream_kind == DatagramKind::kGroupStream) {
    needed_pages_.Insert(page);
  }
}

void PageIntake::MarkStored(PageIndex page) {
  if (context_.stored_pages.Insert(page) && !standby_excluded_pages_.Contains(page)) {
    --unstored_required_count_;
  }
}

void PageIntake::ForgetPages(PageRange range) {
  for (const PageIndex page : context_.data_pages.ListPages(range, range.page_count)) {
    arrived_pages_.Erase(page);
    // The offer has been used up, so the page has to be requested as data.
    if (filling_pages_.Erase(page)) offered_pages_.Insert(page);
    if (context_.stored_pages.Erase(page) && !standby_excluded_pages_.Contains(page)) {
      ++unstored_required_count_;
    }
  }
}

void PageIntake::AddNeededPages(PageRange range) {
  for (PageIndex page = range.first_page; page < range.GetEnd(); ++page) {
    if (IsMissing(page) && !IsFilling(page)) needed_pages_.Insert(page);
  }
}

bool PageIntake::IsMissing(PageIndex page) const {
  return context_.data_pages.Contains(page) && !arrived_pages_.Contains(page);
}

bool PageIntake::IsCacheUseful() const {
  return context_.config.has_cached_pages &&
         (offer_counts_.offered_count < kMinOfferSampleSize ||
          offer_counts_.reused_count >= offer_counts_.offered_count / 2);
}

uint64_t PageIntake::GetMissingWord(uint64_t word_index) const {
  return context_.data_pages.GetWord(word_index) & ~arrived_pages_.GetWord(word_index) &
         ~filling_pages_.GetWord(word_index);
}

}  // namespace flockfork
