// A mapping together with a model of what each of its bytes must be. The model is a seed and a
// list of edits, so a clone inherits the parent's model of the fork instant along with the memory.
#pragma once

#include <cstdint>
#include <span>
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
  };

  // Mixes random, compressible, repeated, zeroed and never touched pages. Never unmapped.
  explicit Image(const ImagePlan& plan);

  uint64_t GetPageCount() const { return plan_.page_count; }
  bool IsShared() const { return plan_.is_shared; }
  uint8_t* GetAddress(Range range) const { return bytes_ + range.offset; }
  Range ChooseRange(uint64_t max_size) const;  // Random and unaligned.

  // Equal in two processes only if their models are equal.
  uint64_t ComputeModelDigest() const;

  // Changes one byte, selected by `seed`, in each page whose index is a multiple of `page_step`.
  void FlipBytes(uint64_t seed, uint64_t page_step);

  // Applies random writes, ff_discard_memory and MADV_DONTNEED.
  void EditRandomRanges(const Recorder& recorder);

  // Update the model alone, for a write that Flockfork, the kernel or another process makes.
  void ExpectZeros(Range range);
  void ExpectFlippedBytes(uint64_t seed, uint64_t page_step);

  // Calls mremap(2), unless a discard may have split the mapping, as docs/api.md allows.
  void MoveMapping();

  // Compares pages with the model. Records "page_mismatch" events, and "scan" events as progress.
  void ScanPages(const ScanPlan& scan, const Recorder& recorder) const;

 private:
  struct Edit {
    Range range;  // Filled with `value`, if page_step is 0.
    uint8_t value = 0;
    uint64_t page_step = 0;  // Otherwise the arguments of FlipBytes.
    uint64_t seed = 0;
  };
  using Page = std::span<uint8_t, kPageSize>;

  Page GetPage(uint64_t page_index) const {
    return Page(bytes_ + page_index * kPageSize, kPageSize);
  }
  static void ApplyEdit(const Edit& edit, uint64_t page_index, Page page);
  void GenerateInitialPage(uint64_t page_index, Page page) const;
  uint64_t SelectPage(const ScanPlan& scan, uint64_t read_index) const;
  bool VerifyPage(uint64_t page_index, const Recorder& recorder) const;

  ImagePlan plan_;
  uint8_t* bytes_;
  std::vector<Edit> edits_;
  bool has_discarded_range_ = false;
};

}  // namespace flockfork::promises
