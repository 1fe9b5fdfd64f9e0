#pragma once

#include <vector>

#include "memory/page_set.h"
#include "proto/image.pb.h"
#include "transport/transport.h"

namespace flockfork {

// The role of each page of an image. Immutable.
class ImageIndex {
 public:
  explicit ImageIndex(proto::ImageLayout layout);

  const proto::ImageLayout& GetLayout() const { return layout_; }
  PageRange GetAllPages() const { return {0, layout_.page_count()}; }

  // A page that is not data is padding, or zero by an explicit record.
  bool IsData(PageIndex page) const { return data_pages_.Contains(page); }
  const PageSet& GetDataPages() const { return data_pages_; }
  uint64_t CountDataPages(PageRange range) const { return data_pages_.Count(range); }
  uint64_t GetDataBytes() const { return data_bytes_; }
  // Counts the data pages outside served files.
  uint64_t CountMemoryPages(PageRange range) const;
  const PageSet& GetServedPages() const { return file_pages_; }
  bool IsExcludedFromStandby(PageIndex page) const { return excluded_pages_.Contains(page); }

  // Returns whether the 2 MiB block of `page` has so few zero pages that it is worth a huge page.
  bool IsInDenseBlock(PageIndex page) const;

  ImageShape GetShape() const;

 private:
  proto::ImageLayout layout_;
  PageSet data_pages_;
  PageSet file_pages_;
  PageSet excluded_pages_;
  uint64_t data_bytes_ = 0;
};

}  // namespace flockfork
