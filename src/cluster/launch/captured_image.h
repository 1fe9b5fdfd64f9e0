// What a capture yields, and what any number of launches start from.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <functional>
#include <memory>
#include <string>

#include "base/time.h"
#include "checkpoint/files/file_roots.h"
#include "memory/page_source.h"
#include "proto/descriptor.pb.h"
#include "proto/image.pb.h"

namespace flockfork {

// What the placement of clones needs. For a running guest it is known before the capture ends.
struct ImageSummary {
  std::string command;
  uint64_t memory_bytes = 0;  // Resident and swapped. The image can be larger.
  uint64_t affinity_key = 0;
  proto::Platform platform;
};

// Each launch needs a generation of its own. Thread-safe.
class GenerationIdAllocator {
 public:
  GenerationIdAllocator();

  // The first result of AllocateId, by which the deltas of the parent's later images name this one.
  const std::string& GetFirstId() const { return first_id_; }
  std::string AllocateId() const;

 private:
  const std::string first_id_;
  mutable std::atomic<bool> is_first_id_allocated_ = false;
};

// The frozen state of a process, which does not depend on that process. Thread-safe if const.
struct CapturedImage {
  // Keeps alive what `pages` reads from, such as the clone that has forked. Can be null.
  std::shared_ptr<void> source_hold;
  ImageSummary summary;
  std::shared_ptr<const proto::Descriptor> descriptor;
  std::shared_ptr<PageSource> pages;
  std::shared_ptr<const FileRoots> file_roots;
  // Whether `pages` is lost for good, as after a kill of the snapshot process. Does not block.
  std::function<bool()> is_source_lost = [] { return false; };
  GenerationIdAllocator generation_ids;
  proto::ImageDelta delta;  // Against the parent's earlier images.
  Duration pause_duration{};
  Duration delta_duration{};
};

using SharedCapturedImage = std::shared_ptr<const CapturedImage>;

}  // namespace flockfork
