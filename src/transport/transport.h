// Distributes the pages of frozen images between hosts. See docs/protocol.md.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <optional>
#include <vector>

#include "base/page.h"
#include "base/time.h"
#include "memory/page_source.h"
#include "transport/counters.h"
#include "transport/options.h"
#include "transport/page_sink.h"
#include "transport/peer_group.h"

namespace flockfork {

// The pages of an image by role. Equal on all hosts of a generation.
struct ImageShape {
  uint64_t page_count = 0;
  // The only pages that are ever transferred: the extents without their zero runs.
  std::vector<PageRange> data_ranges;
  // Sent to all receivers without a request, in this order. They may overlap, and may include pages
  // outside `data_ranges`, which are skipped.
  std::vector<PageRange> startup_ranges;
  // The startup pages that are worth an offer. A miss on the others would cost a round trip.
  std::vector<PageRange> constant_startup_ranges;
  // Equal to the parent's previous generation, so a group of only warm hosts is not sent them as
  // startup pages. Only the host with the snapshot needs them.
  std::vector<PageRange> unchanged_ranges;
  std::vector<PageRange> prefetch_ranges;
  std::vector<PageRange> standby_excluded_ranges;
};

struct SessionConfig {
  GenerationSecret secret;
  ImageShape image;
  PeerGroup group;
  // Exactly one of these two is set. The host with the snapshot receives nothing, so a clone on it
  // reads `snapshot` directly. ReadPages is called from several threads and may block.
  std::shared_ptr<PageSource> snapshot;
  PageSink* sink = nullptr;  // Must outlive the session.
  // Whether PageSink::FillFromCache can succeed, so that digests are worth sending before pages.
  bool has_cached_pages = false;
  // The data pages that `sink` has from the start. The session completes each 2 MiB block of which
  // they are at least seven eighths.
  std::vector<PageRange> present_ranges;
};

// One host's part in one generation. Thread-safe. Only WaitForServer waits for the network.
// The destructor leaves the group, and waits for running calls to the PageSink and the PageSource.
class Session {
 public:
  virtual ~Session() = default;

  // Reports a blocking fault. The request is repeated until the page has been passed to the sink.
  // No effect if it has been passed already, or is outside ImageShape::data_ranges.
  virtual void RequestPage(PageIndex page) = 0;

  // Fetches the missing data pages of `range` at bulk priority.
  virtual void PrefetchPages(PageRange range) = 0;

  // Reports that the sink no longer has the pages of `range`, so that they can be fetched again.
  // A standby fetches them by itself.
  virtual void ForgetPages(PageRange range) = 0;

  // Removes `range` from ImageShape::standby_excluded_ranges. A standby then passes all its pages
  // to the sink, including those that it has passed before.
  virtual void AddStandbyPages(PageRange range) = 0;

  // Reports that PageSink::ReadPresentPage can read `range` without having received it.
  virtual void AddReadablePages(PageRange range) = 0;

  // A host that is in `group.servers` completes its copy and serves if those before it do not. Its
  // sink must then keep every page unmodified.
  virtual void UpdateGroup(PeerGroup group) = 0;

  // Whether the host has every data page outside ImageShape::standby_excluded_ranges.
  virtual bool IsComplete() const = 0;

  // Whether the first server has answered a fault with the report that it cannot read the page.
  virtual bool HasServerReportedMiss() const = 0;

  // Whether a cold host is copying the image from this one, and would need the server otherwise.
  virtual bool IsHelpingColdHost() const = 0;

  // Returns true once datagrams have passed between this host and a server in both directions, or
  // false after `timeout`.
  virtual bool WaitForServer(Duration timeout) const = 0;

  virtual TransportCounters GetCounters() const = 0;
};

// One host's UDP socket and I/O thread. Thread-safe. Uses no CPU while it has no session.
class Transport {
 public:
  static absl::StatusOr<std::unique_ptr<Transport>> Create(const TransportOptions& options);

  // All sessions must have been destroyed.
  virtual ~Transport() = default;

  // Returns AlreadyExists if the generation is open on this host, and InvalidArgument if a range
  // of `config.image` exceeds its page count.
  virtual absl::StatusOr<std::unique_ptr<Session>> OpenSession(SessionConfig config) = 0;

  // The bound address, which differs from TransportOptions::endpoint if that has port 0.
  virtual Endpoint GetEndpoint() const = 0;

  // Totals over all sessions, closed ones included.
  virtual TransportCounters GetCounters() const = 0;
};

}  // namespace flockfork
