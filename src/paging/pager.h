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

// One host's transport and page cache. Thread-safe. Must outlive its generations.
class Pager {
 public:
  static absl::StatusOr<std::unique_ptr<Pager>> Create(const PagerOptions& options);

  // Uses `transport` instead of creating one from `options.transport`.
  Pager(const PagerOptions& options, std::unique_ptr<Transport> transport);
  ~Pager();

  // Returns AlreadyExists if the generation is open on this host.
  absl::StatusOr<std::shared_ptr<Generation>> OpenGeneration(GenerationConfig config);

  // Returns this host's images, the most recently used first. Cheap enough to poll.
  std::vector<ResidentImage> ListImages() const;

  // Returns the size of all caches, and of the standby copies in memory.
  uint64_t GetStoredBytes() const;

  uint64_t GetSpareBytes() const;

  // Sets the total memory that running forks need, and shrinks the cache to leave that much.
  void ReserveMemory(uint64_t total_bytes);

  // Returns the memory that one fork needs on a host, without what its clone allocates later.
  // `copy_count` counts its clone and a standby's copy in memory.
  static uint64_t EstimateMemory(uint64_t image_bytes, uint32_t copy_count);

  Endpoint GetEndpoint() const { return transport_->GetEndpoint(); }
  TransportCounters GetTransportCounters() const { return transport_->GetCounters(); }
  const PagingCounters& GetCounters() const;

 private:
  std::unique_ptr<PagerContext> context_;
  std::unique_ptr<Transport> transport_;
};

}  // namespace flockfork
