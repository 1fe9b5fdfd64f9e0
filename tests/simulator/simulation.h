// A seeded discrete-event simulation that runs the production protocol (Peer) on every host.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <random>
#include <vector>

#include "cpu_scheduler.h"
#include "event_queue.h"
#include "network.h"
#include "synthetic_image.h"
#include "transport/peer.h"

namespace flockfork::simulator {

// Each host has an I/O thread and a worker thread, which compete for the cores of its machine.
struct CpuConfig {
  size_t core_count = 2;
  size_t hosts_per_machine = 1;
  // For a batch of datagrams, in each direction.
  Duration batch_time = 15us;
  double io_bytes_per_second = 1e9;
  double worker_bytes_per_second = 1e9;
};

struct SimulationConfig {
  uint64_t seed = 1;
  size_t host_count = 17;
  LinkConfig link;
  TransportOptions options{.mtu = 9000};
  bool has_multicast = true;
  size_t max_multicast_datagram_bytes = kMaxBatchBytes;  // The network drops larger ones.
  // The network drops multicast datagrams beyond this rate, as a switch's storm control does.
  std::optional<double> multicast_bytes_per_second;
  // The mean of an exponentially distributed delay before a host handles a wake-up.
  Duration scheduling_delay{};
  // If absent, the I/O thread takes no time.
  std::optional<CpuConfig> cpu;
  double worker_pool_bytes_per_second = 2e9;  // Of each session, if `cpu` is absent.
};

class Simulation;

struct Fork {
  GenerationSecret secret;
  ImageShape shape;
  PeerGroup group;
  std::shared_ptr<SyntheticImage> image;
};

// One host's session in one fork, with a sink that verifies every page and a model of a clone.
class Participant final : private PeerIo, private PageSink {
 public:
  struct Config {
    bool has_snapshot = false;
    // The fraction of pages in the reuse cache. All hosts with the same fraction have the same
    // ones.
    std::optional<double> cached_fraction;
    PageIndex cache_offset = 0;  // Hosts with different offsets have different pages.
    // Such a cache also has all pages below this one, like the libraries of a real image.
    PageIndex common_page_count = 0;
    // Whether the sink has those pages from the start, as in a repeat fork, and no cache.
    bool is_cache_inherited = false;
    // The sink returns modified bytes for this fraction of the pages.
    double modified_fraction = 0;
    std::optional<uint32_t> mtu;  // Default: that of the simulation.
  };

  Participant(Simulation& simulation, size_t host, const Fork& fork, const Config& config);

  // The clone reads `pages` in order, and blocks on each one that is missing.
  void StartClone(PageList pages, Duration time_per_page = 300ns);
  // The sink drops all pages.
  void DropPages();
  void LeaveGroup();

  // Passes an event to the peer, and polls it afterwards.
  void RunEvent(absl::AnyInvocable<void(Peer&)> event);
  void ReceiveDatagrams(size_t source, std::span<const SharedDatagram> datagrams,
                        bool is_multicast);

  const Peer& GetPeer() const { return peer_; }
  size_t GetHost() const { return host_; }
  GenerationTag GetTag() const { return tag_; }
  bool IsOpen() const { return is_open_; }
  bool IsInMulticastGroup() const { return is_in_multicast_group_; }
  const PageSet& GetPages() const { return pages_; }
  // Measured from the start of the simulation.
  std::optional<Duration> GetFinishTime() const { return finish_time_; }
  // When the sink had 1, 2, 3... pages.
  const std::vector<Duration>& GetArrivalTimes() const { return arrival_times_; }
  const std::vector<Duration>& GetFaultLatencies() const { return fault_latencies_; }

 private:
  void SendBatch(Endpoint destination, std::span<const std::byte> datagrams,
                 size_t datagram_size) override;
  size_t GetSendQueueBytes() const override;
  InterfaceCounters ReadInterfaceCounters() override;
  void SetMulticastMembership(bool is_member) override { is_in_multicast_group_ = is_member; }
  void SubmitWorkItem(WorkItem work_item) override;
  SenderId GenerateSenderId() override;
  HostLinkUsage& GetLinkUsage() override;

  void WritePages(PageIndex first_page, std::span<const std::byte> pages,
                  std::span<const PageDigest> digests) override;
  bool ReadPresentPage(PageIndex page, std::span<std::byte> destination) override;
  void FillFromCache(PageIndex first_page, std::span<const PageDigest> digests,
                     std::span<bool> is_filled) override;

  bool IsCached(PageIndex page) const;
  // Adds the pages that the sink has from the start, and returns them.
  std::vector<PageRange> InheritPages(uint64_t page_count);
  void AddPage(PageIndex page);
  void RunClone();
  void SchedulePoll(TimePoint time);

  Simulation& simulation_;
  size_t host_;
  Config config_;
  std::shared_ptr<SyntheticImage> image_;
  GenerationTag tag_;
  bool is_open_ = true;
  bool is_in_multicast_group_ = false;
  TimePoint poll_time_ = kNever;
  TimePoint worker_idle_time_;
  PageSet pages_;
  std::vector<Duration> arrival_times_;

  PageList accesses_;
  size_t access_index_ = 0;
  Duration time_per_page_{};
  std::optional<TimePoint> fault_time_;
  std::vector<Duration> fault_latencies_;
  std::optional<Duration> finish_time_;

  Peer peer_;
};

class Simulation {
 public:
  explicit Simulation(const SimulationConfig& config);

  // The first of `servers` is to have the snapshot.
  Fork CreateFork(uint64_t page_count, const std::vector<size_t>& servers,
                  const std::vector<size_t>& receivers, double random_fraction = 1);
  Participant& OpenSession(size_t host, const Fork& fork, const Participant::Config& config = {});

  // Schedules `function` at `time` from the start.
  void ScheduleAt(Duration time, absl::AnyInvocable<void()> function);
  // A paused host runs nothing, and the datagrams that arrive for it are dropped unless
  // `is_buffering`.
  void PauseHost(size_t host, Duration duration, bool is_buffering = false);
  void SetLink(size_t host, const LinkConfig& link) { network_.SetLink(host, link); }
  void SetMulticastEnabled(bool is_enabled) { config_.has_multicast = is_enabled; }

  // Returns false if `is_done` has not become true within `timeout`.
  bool RunUntil(const std::function<bool()>& is_done, Duration timeout);
  void RunFor(Duration duration);

  static Endpoint GetEndpoint(size_t host) { return {static_cast<uint32_t>(host + 1), 1}; }
  static size_t GetHost(Endpoint endpoint) { return endpoint.ipv4_address - 1; }
  Duration GetElapsedTime() const { return events_.GetTime() - EventQueue::kStartTime; }
  Network& GetNetwork() { return network_; }
  Network::Port& GetPort(size_t host) { return network_.GetPort(host); }
  std::mt19937_64& GetRandom() { return random_; }

 private:
  friend class Participant;

  struct Host {
    // Clocks differ by an arbitrary offset, as they do between machines.
    Duration clock_offset;
    TimePoint resume_time;
    bool is_buffering = false;  // Until `resume_time`.
    TimePoint wakeup_time;
    HostLinkUsage link_usage;
    std::vector<Participant*> participants;
    CpuScheduler::Thread io_thread;
    CpuScheduler::Thread worker_thread;
  };

  TimePoint GetHostTime(size_t host) const { return events_.GetTime() + hosts_[host].clock_offset; }
  // Runs `function` at `time`, or later if `host` is paused or not scheduled.
  void ScheduleOnHost(size_t host, TimePoint time, absl::AnyInvocable<void()> function);
  void RunOnIoThread(size_t host, absl::AnyInvocable<void()> function);
  // Adds the cost of one batch of datagrams to the function that is running on an I/O thread.
  void ChargeBatch(size_t size_bytes);
  CpuScheduler& GetCpuScheduler(size_t host);
  bool AdmitMulticast(size_t size_bytes);

  SimulationConfig config_;
  std::mt19937_64 random_;
  EventQueue events_;
  Network network_;
  std::deque<Host> hosts_;
  std::deque<CpuScheduler> cpu_schedulers_;  // One for each machine.
  Duration charged_time_{};
  TimePoint next_multicast_time_;
  std::deque<Participant> participants_;
};

}  // namespace flockfork::simulator
