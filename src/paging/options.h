#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>

#include "base/time.h"
#include "transport/options.h"

namespace flockfork {

struct PagerOptions {
  TransportOptions transport;
  // A clone fails after one fault has waited this long.
  Duration source_timeout = 60s;
  // Each fork(2) descendant of a clone that has not called execve occupies a descriptor.
  size_t max_descendant_count = 512;
  // Keep images for later forks of the same user.
  bool is_reuse_enabled = true;
  // Idle images take at most cache_limit_bytes. They are also evicted while all images take more
  // than what Pager::ReserveMemory leaves of memory_limit_bytes.
  uint64_t cache_limit_bytes = uint64_t{1} << 30;
  uint64_t memory_limit_bytes = UINT64_MAX;
  // If set, idle images are evicted while this is below a sixteenth of memory_limit_bytes.
  std::function<uint64_t()> read_available_bytes;
  // A result of CreateImageFileSystem, which can hold an earlier pager's images. It is duplicated.
  // With -1, the images end with this pager.
  int image_file_system_fd = -1;
  // The disk cache is off if this is empty.
  std::filesystem::path disk_cache_directory;
  uint64_t disk_cache_limit_bytes = UINT64_MAX;
  // If set, the disk cache leaves at least as much available as it takes.
  std::function<uint64_t()> read_available_disk_bytes;
  // Each process gets anonymous copies of its smallest extents, up to this size in total.
  static constexpr uint64_t kDefaultMaxCopiedBytes = uint64_t{16} << 20;
  uint64_t max_copied_bytes = kDefaultMaxCopiedBytes;
  // Turn each complete 2 MiB block of a clone into a huge page.
  bool is_huge_page_collapse_enabled = true;
};

}  // namespace flockfork
