// What a capture yields, and what any number of launches start from.
#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <string>

#include "base/time.h"
#include "checkpoint/files/file_roots.h"
#include "memory/page_source.h"
#include "proto/descriptor.pb.h"
#include "proto/image.pb.h"

namespace flockfork {

class FileOrigin;

// What the placement of clones needs. For a running guest it is known before the capture ends.
struct ImageSummary {
  std::string command;
  uint64_t memory_bytes = 0;  // Resident and swapped. The image can be larger.
  uint64_t affinity_key = 0;
  proto::Platform platform;
};

// The frozen state of a process, which does not depend on that process. Thread-safe if const.
struct CapturedImage {
  // Keeps alive what `pages` reads from, such as the clone that has forked. Can be null.
  std::shared_ptr<void> source_hold;
  // 16 random bytes, by which hosts recognize the image in later launches and in deltas.
  std::string image_id;
  bool is_stored = false;
  ImageSummary summary;
  std::shared_ptr<const proto::Descriptor> descriptor;
  std::shared_ptr<PageSource> pages;
  std::shared_ptr<const FileRoots> file_roots;  // Null if `is_stored`.
  std::shared_ptr<FileOrigin> stored_files;     // Null otherwise.
  // Whether `pages` is lost for good, as after a kill of the snapshot process. Does not block.
  std::function<bool()> is_source_lost = [] { return false; };
  proto::ImageDelta delta;  // Against the parent's earlier images.
  Duration pause_duration{};
  Duration delta_duration{};
};

using SharedCapturedImage = std::shared_ptr<const CapturedImage>;

}  // namespace flockfork
