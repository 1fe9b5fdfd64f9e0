#include "image.h"

#include <flockfork.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>

namespace flockfork::promises {
namespace {

constexpr uint64_t kPagesPerRun = 16;
constexpr int kEditRoundCount = 4;
constexpr int kMaxMismatchCount = 8;  // Per scan; bounds the history.
constexpr double kProgressIntervalSeconds = 0.2;
constexpr uint64_t kShuffleMultiplier = 2147483647;  // A prime above every page count.

// Larger values denote random contents.
enum PageKind : uint8_t { kUntouched, kZeroed, kCompressible, kRepeated, kPageKindCount = 16 };

uint64_t GetPageKind(uint64_t family, uint64_t page_index) {
  return HashPair(~family, page_index / kPagesPerRun) % kPageKindCount;
}

}  // namespace

uint8_t* Image::MapMemory(uint64_t size, int flags, void* address) {
  address = mmap(address, size, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS, -1, 0);
  RequireSuccess(address != MAP_FAILED, "mmap");
  return static_cast<uint8_t*>(address);
}

Image::Image(const ImagePlan& plan)
    : plan_(plan),
      bytes_(MapMemory(plan.page_count * kPageSize, plan.is_shared ? MAP_SHARED : MAP_PRIVATE)) {
  if (plan.has_huge_pages) madvise(bytes_, plan.page_count * kPageSize, MADV_HUGEPAGE);
  for (uint64_t index = 0; index < plan.page_count; ++index) {
    if (GetPageKind(plan.family, index) != kUntouched) GenerateInitialPage(index, GetPage(index));
  }
  if (plan.is_file) ReplaceWithFileMapping();
  if (plan.variant != 0) FlipBytes(plan.variant, plan.variant_page_step);
}

Image::Range Image::ChooseRange(uint64_t max_size) const {
  const uint64_t image_size = plan_.page_count * kPageSize;
  const uint64_t offset = GetRandomValue() % image_size;
  return {offset, 1 + GetRandomValue() % std::min(max_size, image_size - offset)};
}

uint64_t Image::ComputeModelDigest() const {
  uint64_t digest = HashPair(plan_.family, plan_.page_count);
  for (const Edit& edit : edits_) {
    for (const uint64_t field : {uint64_t{edit.kind}, edit.range.offset, edit.range.size,
                                 uint64_t{edit.value}, edit.page_step, edit.seed}) {
      digest = HashPair(digest, field);
    }
  }
  return digest;
}

void Image::FlipBytes(uint64_t seed, uint64_t page_step) {
  ResolveFreedPages();
  ExpectFlippedBytes(seed, page_step);
  for (uint64_t index = 0; index < plan_.page_count; index += page_step) {
    ApplyEdit(edits_.back(), index, GetPage(index));
  }
}

void Image::EditRandomRanges(const Recorder& recorder) {
  ResolveFreedPages();
  for (int round = 0; round < kEditRoundCount; ++round) {
    const Edit write = {Edit::kFill, ChooseRange(3 * kPageSize),
                        static_cast<uint8_t>(GetRandomValue())};
    std::memset(GetAddress(write.range), write.value, write.range.size);
    edits_.push_back(write);

    const Range hinted = ChooseRange(64 * kPageSize);
    const int result = ff_discard_memory(GetAddress(hinted), hinted.size);
    recorder.RecordContract("ff_discard_memory", 0, result);
    if (result == 0) ExpectZeros(hinted);

    if (plan_.is_shared || plan_.is_file) continue;  // MADV_DONTNEED does not zero these.
    const Range range = ChooseRange(64 * kPageSize);
    const Range pages = {range.offset / kPageSize * kPageSize, range.size / kPageSize * kPageSize};
    RequireSuccess(madvise(GetAddress(pages), pages.size, MADV_DONTNEED) == 0, "madvise");
    ExpectZeros(pages);
  }
}

void Image::ExpectZeros(Range range) {
  may_be_split_ |= range.size > 0;
  if (!edits_.empty() && edits_.back().kind == Edit::kFill && edits_.back().value == 0 &&
      edits_.back().range.offset + edits_.back().range.size == range.offset) {
    edits_.back().range.size += range.size;
  } else {
    edits_.push_back({.range = range});
  }
}

void Image::ExpectFlippedBytes(uint64_t seed, uint64_t page_step) {
  edits_.push_back({.kind = Edit::kFlip, .page_step = page_step, .seed = seed});
}

void Image::ScanPages(const ScanPlan& scan, const Recorder& recorder) const {
  int mismatch_count = 0;
  uint64_t unrecorded_count = 0;
  double longest_read_seconds = 0;
  double progress_time = GetTime();
  for (uint64_t index = 0; index < scan.read_count && mismatch_count < kMaxMismatchCount; ++index) {
    const double start_time = GetTime();
    if (!VerifyPage(SelectPage(scan, index), recorder)) ++mismatch_count;
    const double end_time = GetTime();
    ++unrecorded_count;
    longest_read_seconds = std::max(longest_read_seconds, end_time - start_time);
    if (end_time - progress_time > kProgressIntervalSeconds || index + 1 == scan.read_count) {
      recorder.RecordEvent("scan", {{"page_count", std::exchange(unrecorded_count, 0)},
                                    {"longest_read", std::exchange(longest_read_seconds, 0)}});
      progress_time = end_time;
    }
    if (scan.interval_us > 0) usleep(scan.interval_us);
  }
}

uint64_t Image::Edit::MapPageIndex(uint64_t page_index) const {
  if (kind != kExchange || !range.ContainsPage(page_index)) return page_index;
  const uint64_t offset = page_index * kPageSize - range.offset;
  return (range.offset + (offset + range.size / 2) % range.size) / kPageSize;
}

void Image::ApplyEdit(const Edit& edit, uint64_t page_index, Page page) {
  if (edit.kind == Edit::kFlip) {
    if (page_index % edit.page_step != 0) return;
    const uint64_t hash = HashPair(edit.seed, page_index);
    page[hash % kPageSize] ^= 1U << (hash / kPageSize % 8);
    return;
  }
  const uint64_t page_offset = page_index * kPageSize;
  const uint64_t begin = std::max(edit.range.offset, page_offset);
  const uint64_t end = std::min(edit.range.offset + edit.range.size, page_offset + kPageSize);
  if (begin >= end) return;
  const std::span<uint8_t> bytes = page.subspan(begin - page_offset, end - begin);
  if (edit.kind == Edit::kFill) std::ranges::fill(bytes, edit.value);
  if (edit.kind == Edit::kRandomFill) FillBytes(HashPair(edit.seed, page_index), bytes);
}

void Image::GenerateInitialPage(uint64_t page_index, Page page) const {
  const uint64_t page_seed = HashPair(plan_.family, page_index);
  switch (GetPageKind(plan_.family, page_index)) {
    case kUntouched:
    case kZeroed:
      std::ranges::fill(page, 0);
      break;
    case kCompressible:
      std::ranges::fill(page, 'A');
      FillBytes(page_seed, page.first(64));
      break;
    case kRepeated:
      FillBytes(plan_.family, page);
      break;
    default:
      FillBytes(page_seed, page);
  }
}

uint64_t Image::SelectPage(const ScanPlan& scan, uint64_t read_index) const {
  const uint64_t page_count = plan_.page_count;
  const uint64_t hash = HashPair(scan.seed, read_index);
  const uint64_t first_index = scan.seed % page_count;
  if (scan.pattern == "uniform") return hash % page_count;
  if (scan.pattern == "shuffled") {
    return (first_index + read_index % page_count * kShuffleMultiplier) % page_count;
  }
  if (scan.pattern == "skewed") {  // Half of the reads go to about a thousandth of the pages.
    const uint64_t rank = (hash % page_count) >> (HashPair(hash, 0) % 20);
    return rank * kShuffleMultiplier % page_count;
  }
  return (first_index + read_index) % page_count;
}

bool Image::VerifyPage(uint64_t page_index, const Recorder& recorder) const {
  std::array<uint8_t, kPageSize> expected{};
  uint64_t model_index = page_index;
  std::for_each(edits_.rbegin(), edits_.rend(),
                [&](const Edit& edit) { model_index = edit.MapPageIndex(model_index); });
  GenerateInitialPage(model_index, expected);
  for (const Edit& edit : edits_) {
    ApplyEdit(edit, model_index, expected);
    model_index = edit.MapPageIndex(model_index);
  }
  // One copy, so that a page that is wrong only briefly is still reported as it was read.
  std::array<uint8_t, kPageSize> actual{};
  std::ranges::copy(GetPage(page_index), actual.begin());
  if (actual == expected) return true;

  // The kernel can reclaim a freed page even during the copy.
  const bool may_be_zero = freed_range_.ContainsPage(page_index);
  uint64_t wrong_byte_count = 0;
  for (uint64_t offset = 0; offset < kPageSize; ++offset) {
    if (actual[offset] != expected[offset] && !(may_be_zero && actual[offset] == 0)) {
      ++wrong_byte_count;
    }
  }
  if (wrong_byte_count == 0) return true;
  recorder.RecordEvent(
      "page_mismatch",
      {{"page_index", page_index},
       {"address", reinterpret_cast<uintptr_t>(GetPage(page_index).data())},
       {"first_wrong_offset", std::ranges::mismatch(actual, expected).in1 - actual.begin()},
       {"wrong_byte_count", wrong_byte_count},
       {"is_zero", IsZero(actual)}});
  return false;
}

}  // namespace flockfork::promises
