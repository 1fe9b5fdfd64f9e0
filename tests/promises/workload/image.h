// A mapping together with a model of what each of its bytes must be. The model is a seed and a
// list of edits, so a clone inherits the parent's model of the fork instant along with the memory.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "content.h"
#include "recorder.h"
#include "scenario.h"

namespace flockfork::promises {

class Image {
 public:
  struct Range {
    uint64_t offset = 0;
    uint64_t size = 0;

    bool ContainsPage(uint64_t page_index) const { return page_index * kPageSize - offset < size; }
  };

  // Mixes random, compressible, repeated, zeroed and never touched pages. Never unmapped.
  explicit Image(const ImagePlan& plan);

  uint64_t GetPageCount() const { return plan_.page_count; }
  bool IsShared() const { return plan_.is_shared; }
  uint8_t* GetAddress(Range range) const { return bytes_ + range.offset; }
  Range ChooseRange(uint64_t max_size) const;  // Random and unaligned.

  // Whether private anonymous memory of the parent is a mapping of a file in this process.
  bool IsMappedFromHostImage() const;

  // Equal in two processes only if their models are equal.
  uint64_t ComputeModelDigest() const;

  // Changes one byte, selected by `seed`, in each page whose index is a multiple of `page_step`.
  void FlipBytes(uint64_t seed, uint64_t page_step);

  // Applies random writes, ff_discard_memory and MADV_DONTNEED.
  void EditRandomRanges(const Recorder& recorder);

  // Changes pages at a random offset, and records a "change" event.
  void ApplyChange(const ChangePlan& change, const Recorder& recorder);

  // A page that was given to MADV_FREE holds its bytes or zeros. This makes the outcome permanent.
  void ResolveFreedPages();

  // Update the model alone, for a write that Flockfork, the kernel or another process makes.
  void ExpectZeros(Range range);
  void ExpectFlippedBytes(uint64_t seed, uint64_t page_step);

  // Calls mremap(2) once, unless a change or a discard may have split the mapping.
  void MoveMapping();

  // Compares pages with the model. Records "page_mismatch" events, and "scan" events as progress.
  void ScanPages(const ScanPlan& scan, const Recorder& recorder) const;

 private:
  struct Edit {
    enum Kind : uint8_t { kFill, kRandomFill, kFlip, kExchange };

    Kind kind = kFill;
    Range range;             // kExchange exchanges its halves.
    uint8_t value = 0;       // Of kFill.
    uint64_t page_step = 0;  // Of kFlip.
    uint64_t seed = 0;

    // Maps a page's index before this edit to its index after it, and the reverse.
    uint64_t MapPageIndex(uint64_t page_index) const;
  };
  using Page = std::span<uint8_t, kPageSize>;

  Page GetPage(uint64_t page_index) const {
    return Page(bytes_ + page_index * kPageSize, kPageSize);
  }
  static uint8_t* MapMemory(uint64_t size, int flags, void* address = nullptr);
  void ReplaceWithFileMapping();
  void WriteRandomBytes(std::string_view route, Range range);
  void ExchangeHalves(Range range);
  static void ApplyEdit(const Edit& edit, uint64_t page_index, Page page);
  void GenerateInitialPage(uint64_t page_index, Page page) const;
  uint64_t SelectPage(const ScanPlan& scan, uint64_t read_index) const;
  bool VerifyPage(uint64_t page_index, const Recorder& recorder) const;

  ImagePlan plan_;
  uint8_t* bytes_;
  std::vector<Edit> edits_;
  Range freed_range_;
  int file_fd_ = -1;
  bool may_be_split_ = false;
};

}  // namespace flockfork::promises
