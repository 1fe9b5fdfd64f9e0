// The entry point of paging. See docs/paging.md.
#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <memory>

#include "base/page_source.h"
#include "paging/counters.h"
#include "paging/generation.h"
#include "paging/options.h"
#include "proto/image.pb.h"
#include "transport/transport.h"

namespace flockfork {

class PageCache;

struct GenerationConfig {
  GenerationSecret secret;
  proto::ImageLayout layout;  // Has passed ValidateDescriptor.
  uid_t owner_uid = 0;        // Selects the reuse cache.
  PeerGroup group;
  // Set only on the parent's host, where no clone can be attached.
  std::shared_ptr<PageSource> snapshot;
};

// One host's transport and page cache. Thread-safe. Must outlive its generations.
class Pager {
 public:
  static absl::StatusOr<std::unique_ptr<Pager>> Create(const PagerOptions& options);

  // Uses `transport` instead of creating one from `options.transport`.
  Pager(const PagerOptions& options, std::unique_ptr<Transport> transport);
  ~Pager();

  // Returns AlreadyExists if the generation is open on this host.
  absl::StatusOr<std::shared_ptr<Generation>> OpenGeneration(GenerationConfig config);

  // Returns the size of the user's reuse cache, as a hint for placement.
  uint64_t GetCachedBytes(uid_t owner_uid) const;

  // Returns the size of all caches and standby copies.
  uint64_t GetStoredBytes() const;

  // Sets the total memory that running forks need, and shrinks the cache to leave that much.
  void ReserveMemory(uint64_t total_bytes);

  // Returns the memory that one fork needs on a host, without what its clone allocates later.
  static uint64_t EstimateMemory(uint64_t image_bytes, bool has_clone, bool is_standby);

  Endpoint GetEndpoint() const { return transport_->GetEndpoint(); }
  TransportCounters GetTransportCounters() const { return transport_->GetCounters(); }
  const PagingCounters& GetCounters() const { return counters_; }

 private:
  const PagerOptions options_;
  PagingCounters counters_;
  std::unique_ptr<PageCache> cache_;
  std::unique_ptr<Transport> transport_;
};

}  // namespace flockfork
