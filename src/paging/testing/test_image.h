#pragma once

#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "memory/page_source.h"
#include "paging/page_runs.h"
#include "proto/image.pb.h"

namespace flockfork {

// The address of image page 0 in a test clone. Free in a process with or without sanitizers.
inline constexpr uint64_t kTestImageAddress = 0x5510'0000'0000;

// An image in memory with one extent at kTestImageAddress. No two words are equal or zero.
class TestImage : public PageSource {
 public:
  static constexpr size_t kWordsPerPage = kPageSize / sizeof(uint64_t);

  explicit TestImage(uint64_t page_count, uint64_t seed = 1) : words_(page_count * kWordsPerPage) {
    for (size_t index = 0; index < words_.size(); ++index) {
      words_[index] = ((seed << 40) + index + 1) * 0x9e3779b97f4a7c15;
    }
    layout_.set_page_count(page_count);
    proto::MemoryExtent* extent = layout_.add_memory_extents();
    extent->set_address(kTestImageAddress);
    extent->set_page_count(page_count);
  }

  void AddZeroRun(PageRange range) {
    std::memset(GetPages().Slice(range).bytes.data(), 0, range.page_count * kPageSize);
    proto::PageRun* run = layout_.add_zero_runs();
    run->set_first_page(range.first_page);
    run->set_page_count(range.page_count);
  }

  // Turns the last `page_count` pages into a served file.
  void AddFileExtent(uint64_t page_count) {
    layout_.mutable_memory_extents(0)->set_page_count(layout_.page_count() - page_count);
    proto::PageRun* run = layout_.add_file_extents();
    run->set_first_page(layout_.page_count() - page_count);
    run->set_page_count(page_count);
  }

  proto::ImageLayout& GetLayout() { return layout_; }
  PageRange GetAllPages() const { return {0, layout_.page_count()}; }
  MutablePageSpan GetPages() { return {0, std::as_writable_bytes(std::span(words_))}; }

  // Returns whether the memory at `actual` equals the pages of `range`.
  bool Matches(const void* actual, PageRange range) const {
    return std::memcmp(actual, &words_[range.first_page * kWordsPerPage],
                       range.page_count * kPageSize) == 0;
  }

  absl::Status ReadPages(PageIndex first_page, std::span<std::byte> destination) override {
    std::memcpy(destination.data(), &words_[first_page * kWordsPerPage], destination.size());
    return absl::OkStatus();
  }

 private:
  std::vector<uint64_t> words_;
  proto::ImageLayout layout_;
};

}  // namespace flockfork
