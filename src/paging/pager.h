// The entry point of paging. See docs/paging.md.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <vector>

#include "paging/counters.h"
#include "paging/generation.h"
#include "paging/options.h"
#include "paging/resident_image.h"
#include "transport/transport.h"

namespace flockfork {

struct PagerContext;
class SharedImageTable;

// One host's transport and images. Thread-safe. Must outlive its generations.
class Pager {
 public:
  static absl::StatusOr<std::unique_ptr<Pager>> Create(const PagerOptions& options);

  // Uses `transport` instead of creating one from `options.transport`.
  Pager(const PagerOptions& options, std::unique_ptr<Transport> transport);
  ~Pager();

  // Returns AlreadyExists if the generation is open on this host.
  absl::StatusOr<std::shared_ptr<Generation>> OpenGeneration(GenerationConfig config);

  // Returns this host's images, the most recently used first, and then those that are only in the
  // disk cache. Cheap enough to poll.
  std::vector<ResidentImage> ListImages() const;

  // Returns the image_id of each image in memory or on disk that was opened with is_stored.
  std::vector<std::string> ListStoredImageIds() const;
  // Deletes the image from the disk cache, and from memory as soon as no generation has it open.
  void RemoveImage(const std::string& image_id);

  // Returns the memory of all images.
  uint64_t GetStoredBytes() const;
  // Returns the part of that which belongs to no open generation, and so can be evicted.
  uint64_t GetIdleBytes() const;
  // Returns the other part.
  uint64_t GetOpenBytes() const;
  // Returns what the images and ReserveMemory leave of PagerOptions::memory_limit_bytes.
  uint64_t GetSpareBytes() const;
  // Returns PagerOptions::read_available_bytes, which must be set, plus what eviction can add.
  uint64_t MeasureObtainableBytes();

  // Sets the memory that is in use for anything but images, and evicts to leave that much.
  void ReserveMemory(uint64_t total_bytes);

  // Returns the memory that one fork needs on a host, without what its processes write later.
  static uint64_t EstimateMemory(uint64_t image_bytes);

  Endpoint GetEndpoint() const { return transport_->GetEndpoint(); }
  TransportCounters GetTransportCounters() const { return transport_->GetCounters(); }
  const PagingCounters& GetCounters() const;

 private:
  std::unique_ptr<PagerContext> context_;
  std::unique_ptr<SharedImageTable> shared_images_;
  std::unique_ptr<Transport> transport_;
};

}  // namespace flockfork
