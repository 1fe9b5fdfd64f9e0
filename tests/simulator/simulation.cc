#include "simulation.h"

#include <algorithm>
#include <utility>

#include "base/status.h"

namespace flockfork::simulator {
namespace {

constexpr Duration kWorkItemLatency = 30us;

// Whether `page` belongs to a fixed pseudo-random subset that has `fraction` of all pages.
bool IsInSubset(PageIndex page, double fraction) {
  return static_cast<double>((page * 0x9e3779b97f4a7c15) >> 44) < fraction * (1 << 20);
}

TransportOptions WithEndpoint(TransportOptions options, Endpoint endpoint,
                              std::optional<uint32_t> mtu) {
  options.endpoint = endpoint;
  options.mtu = mtu.value_or(options.mtu);
  return options;
}

}  // namespace

Participant::Participant(Simulation& simulation, size_t host, const Fork& fork,
                         const Config& config)
    : simulation_(simulation),
      host_(host),
      config_(config),
      image_(fork.image),
      tag_(ComputeGenerationTag(fork.secret)),
      pages_(fork.shape.page_count),
      peer_(WithEndpoint(simulation.config_.options, Simulation::GetEndpoint(host), config.mtu),
            {.secret = fork.secret,
             .image = fork.shape,
             .group = fork.group,
             .snapshot = config.has_snapshot ? fork.image : nullptr,
             .sink = config.has_snapshot ? nullptr : static_cast<PageSink*>(this),
             .has_cached_pages = config.cached_fraction && !config.is_cache_inherited,
             .present_ranges = InheritPages(fork.shape.page_count)},
            *this, simulation.GetHostTime(host)) {
  SchedulePoll(simulation.events_.GetTime());
}

void Participant::StartClone(PageList pages, Duration time_per_page) {
  accesses_ = std::move(pages);
  access_index_ = 0;
  time_per_page_ = time_per_page;
  finish_time_.reset();
  RunClone();
}

void Participant::RunClone() {
  const size_t first_index = access_index_;
  while (access_index_ < accesses_.size() && pages_.Contains(accesses_[access_index_])) {
    ++access_index_;
  }
  const TimePoint now = simulation_.events_.GetTime();
  if (access_index_ > first_index) {
    simulation_.ScheduleOnHost(host_, now + (access_index_ - first_index) * time_per_page_,
                               [this] { RunClone(); });
  } else if (access_index_ == accesses_.size()) {
    finish_time_ = simulation_.GetElapsedTime();
  } else {
    fault_time_ = now;
    RunEvent([page = accesses_[access_index_]](Peer& peer) { peer.RequestPage(page); });
  }
}

void Participant::DropPages() {
  for (const PageIndex page : pages_.ListPages({0, kMaxImagePageCount}, pages_.GetSize())) {
    pages_.Erase(page);
  }
  RunEvent([](Peer& peer) { peer.ForgetPages({0, kMaxImagePageCount}); });
}

void Participant::LeaveGroup() {
  RunEvent([](Peer& peer) { peer.LeaveGroup(); });
  is_open_ = false;
  std::erase(simulation_.hosts_[host_].participants, this);
}

void Participant::RunEvent(absl::AnyInvocable<void(Peer&)> event) {
  if (!is_open_) return;
  peer_.SetTime(simulation_.GetHostTime(host_));
  event(peer_);
  SchedulePoll(simulation_.events_.GetTime());
}

void Participant::SchedulePoll(TimePoint time) {
  if (time >= poll_time_) return;
  poll_time_ = time;
  simulation_.ScheduleOnHost(host_, time, [this, time] {
    if (poll_time_ != time || !is_open_) return;
    poll_time_ = kNever;
    peer_.SetTime(simulation_.GetHostTime(host_));
    const TimePoint next_time = peer_.RunDueActions();
    if (next_time != kNever) SchedulePoll(next_time - simulation_.hosts_[host_].clock_offset);
  });
}

void Participant::ReceiveDatagrams(size_t source, std::span<const SharedDatagram> datagrams,
                                   bool is_multicast) {
  if (config_.mtu && datagrams.front().bytes.size() + kIpAndUdpHeaderBytes > *config_.mtu) return;
  InboundDatagram inbound{.source = Simulation::GetEndpoint(source),
                          .arrival_time = simulation_.GetHostTime(host_),
                          .is_multicast = is_multicast};
  size_t size_bytes = 0;
  for (const SharedDatagram& datagram : datagrams) size_bytes += datagram.bytes.size();
  auto handle_datagrams =
      [inbound, copies = std::vector(datagrams.begin(), datagrams.end())](Peer& peer) mutable {
        for (SharedDatagram& datagram : copies) {
          inbound.header = ParseDatagramHeader(datagram.bytes).value();
          inbound.bytes = datagram.bytes;
          peer.HandleDatagram(inbound);
        }
      };
  simulation_.ScheduleOnHost(host_, simulation_.events_.GetTime(),
                             [this, size_bytes, event = std::move(handle_datagrams)]() mutable {
                               simulation_.ChargeBatch(size_bytes);
                               RunEvent(std::move(event));
                             });
}

void Participant::SendBatch(Endpoint destination, std::span<const std::byte> datagrams,
                            size_t datagram_size) {
  FF_CHECK(datagram_size + kIpAndUdpHeaderBytes <= simulation_.config_.options.mtu);
  const bool is_multicast = destination == kMulticastDestination;
  std::vector<size_t> hosts;
  if (!is_multicast) {
    const size_t host = Simulation::GetHost(destination);
    if (host < simulation_.hosts_.size()) hosts.push_back(host);
  } else if (simulation_.config_.has_multicast &&
             datagram_size <= simulation_.config_.max_multicast_datagram_bytes &&
             simulation_.AdmitMulticast(datagrams.size())) {
    for (const Participant& other : simulation_.participants_) {
      if (other.tag_ == tag_ && other.is_open_ && other.is_in_multicast_group_) {
        hosts.push_back(other.host_);
      }
    }
  }
  simulation_.ChargeBatch(datagrams.size());
  simulation_.network_.SendBatch(host_, hosts, is_multicast, datagrams, datagram_size);
}

size_t Participant::GetSendQueueBytes() const {
  return simulation_.network_.GetSendQueueBytes(host_);
}

InterfaceCounters Participant::ReadInterfaceCounters() {
  return simulation_.GetPort(host_).interface_counters;
}

void Participant::SubmitWorkItem(WorkItem work_item) {
  const auto finish_at = [this](TimePoint time, WorkItem work_item) {
    simulation_.ScheduleOnHost(host_, time, [this, work_item = std::move(work_item)]() mutable {
      RunEvent([&](Peer& /*peer*/) {
        work_item.run();
        work_item.finish();
      });
    });
  };
  if (const std::optional<CpuConfig>& cpu = simulation_.config_.cpu) {
    const Duration duration =
        GetTransmissionTime(work_item.size_bytes, cpu->worker_bytes_per_second);
    simulation_.GetCpuScheduler(host_).SubmitJob(
        simulation_.hosts_[host_].worker_thread,
        [=, this, work_item = std::move(work_item)]() mutable {
          finish_at(simulation_.events_.GetTime() + duration, std::move(work_item));
          return duration;
        });
    return;
  }
  const TimePoint now = simulation_.events_.GetTime();
  const Duration duration =
      GetTransmissionTime(work_item.size_bytes, simulation_.config_.worker_pool_bytes_per_second);
  worker_idle_time_ = std::max(worker_idle_time_, now) + duration;
  const TimePoint end_time =
      (work_item.is_urgent ? now + duration : worker_idle_time_) + kWorkItemLatency;
  finish_at(end_time, std::move(work_item));
}

SenderId Participant::GenerateSenderId() {
  SenderId sender_id;
  std::ranges::generate(sender_id, [&] { return static_cast<std::byte>(simulation_.random_()); });
  return sender_id;
}

HostLinkUsage& Participant::GetLinkUsage() { return simulation_.hosts_[host_].link_usage; }

void Participant::WritePages(PageIndex first_page, std::span<const std::byte> pages,
                             std::span<const PageDigest> digests) {
  for (size_t index = 0; index < digests.size(); ++index) {
    FF_CHECK(image_->IsPageEqual(first_page + index, pages.subspan(index * kPageSize, kPageSize)));
    AddPage(first_page + index);
  }
}

bool Participant::ReadPresentPage(PageIndex page, std::span<std::byte> destination) {
  if (!pages_.Contains(page) || !image_->ReadPages(page, destination).ok()) return false;
  if (IsInSubset(page + host_, config_.modified_fraction)) destination.back() ^= std::byte{1};
  return true;
}

void Participant::FillFromCache(PageIndex first_page, std::span<const PageDigest> /*digests*/,
                                std::span<bool> is_filled) {
  for (size_t index = 0; index < is_filled.size(); ++index) {
    is_filled[index] = IsCached(first_page + index);
    if (is_filled[index]) AddPage(first_page + index);
  }
}

bool Participant::IsCached(PageIndex page) const {
  return config_.cached_fraction &&
         (page < config_.common_page_count ||
          IsInSubset(page + config_.cache_offset, *config_.cached_fraction));
}

std::vector<PageRange> Participant::InheritPages(uint64_t page_count) {
  for (PageIndex page = 0; config_.is_cache_inherited && page < page_count; ++page) {
    if (IsCached(page)) pages_.Insert(page);
  }
  return pages_.ListRuns();
}

void Participant::AddPage(PageIndex page) {
  if (pages_.Insert(page)) arrival_times_.push_back(simulation_.GetElapsedTime());
  if (!fault_time_ || accesses_[access_index_] != page) return;
  const TimePoint now = simulation_.events_.GetTime();
  fault_latencies_.push_back(now - *fault_time_);
  fault_time_.reset();
  simulation_.ScheduleOnHost(host_, now + kWorkItemLatency, [this] { RunClone(); });
}

Simulation::Simulation(const SimulationConfig& config)
    : config_(config),
      random_(config.seed),
      network_(events_, config.host_count, config.link, config.seed),
      hosts_(config.host_count) {
  for (size_t index = 0; index < hosts_.size(); ++index) {
    if (config.cpu && index % config.cpu->hosts_per_machine == 0) {
      cpu_schedulers_.emplace_back(events_, config.cpu->core_count);
    }
    hosts_[index].clock_offset = std::chrono::microseconds(random_() % 10'000'000'000);
    network_.GetPort(index).receive = [this, index](size_t source, auto datagrams,
                                                    bool is_multicast) {
      const Host& host = hosts_[index];
      if (datagrams.empty() || (events_.GetTime() < host.resume_time && !host.is_buffering)) return;
      const GenerationTag tag = ParseDatagramHeader(datagrams[0].bytes).value().generation_tag;
      for (Participant* participant : host.participants) {
        if (participant->GetTag() == tag) {
          participant->ReceiveDatagrams(source, datagrams, is_multicast);
        }
      }
    };
  }
}

Fork Simulation::CreateFork(uint64_t page_count, const std::vector<size_t>& servers,
                            const std::vector<size_t>& receivers, double random_fraction) {
  Fork fork{.shape = {.page_count = page_count, .data_ranges = {{0, page_count}}},
            .image = std::make_shared<SyntheticImage>(page_count, random_(), random_fraction)};
  std::ranges::generate(fork.secret.id, [&] { return random_(); });
  std::ranges::generate(fork.secret.key, [&] { return random_(); });
  for (const size_t host : servers) fork.group.servers.push_back(GetEndpoint(host));
  for (const size_t host : receivers) fork.group.receivers.push_back(GetEndpoint(host));
  return fork;
}

Participant& Simulation::OpenSession(size_t host, const Fork& fork,
                                     const Participant::Config& config) {
  Participant& participant = participants_.emplace_back(*this, host, fork, config);
  hosts_[host].participants.push_back(&participant);
  return participant;
}

void Simulation::ScheduleAt(Duration time, absl::AnyInvocable<void()> function) {
  events_.ScheduleEvent(EventQueue::kStartTime + time, std::move(function));
}

void Simulation::PauseHost(size_t host, Duration duration, bool is_buffering) {
  hosts_[host].is_buffering = is_buffering;
  hosts_[host].resume_time = events_.GetTime() + duration;
}

bool Simulation::RunUntil(const std::function<bool()>& is_done, Duration timeout) {
  const TimePoint deadline = events_.GetTime() + timeout;
  while (!is_done()) {
    if (events_.GetTime() >= deadline) return false;
    RunFor(1ms);
  }
  return true;
}

void Simulation::RunFor(Duration duration) {
  const TimePoint deadline = events_.GetTime() + duration;
  events_.ScheduleEvent(deadline, [] {});
  while (events_.RunNext(deadline)) {
  }
}

void Simulation::ScheduleOnHost(size_t host, TimePoint time, absl::AnyInvocable<void()> function) {
  events_.ScheduleEvent(time, [this, host, function = std::move(function)]() mutable {
    Host& state = hosts_[host];
    const TimePoint now = events_.GetTime();
    if (now > state.wakeup_time && config_.scheduling_delay > Duration{}) {
      std::exponential_distribution<double> delay(1 / ToSeconds(config_.scheduling_delay));
      state.wakeup_time = now + FromSeconds(delay(random_));
    }
    if (const TimePoint run_time = std::max(state.resume_time, state.wakeup_time); run_time > now) {
      ScheduleOnHost(host, run_time, std::move(function));
    } else {
      RunOnIoThread(host, std::move(function));
    }
  });
}

void Simulation::RunOnIoThread(size_t host, absl::AnyInvocable<void()> function) {
  if (!config_.cpu) return function();
  GetCpuScheduler(host).SubmitJob(hosts_[host].io_thread,
                                  [this, function = std::move(function)]() mutable {
                                    function();
                                    return std::exchange(charged_time_, {});
                                  });
}

bool Simulation::AdmitMulticast(size_t size_bytes) {
  if (!config_.multicast_bytes_per_second) return true;
  const TimePoint now = events_.GetTime();
  if (next_multicast_time_ > now + 10ms) return false;
  next_multicast_time_ = std::max(next_multicast_time_, now) +
                         GetTransmissionTime(size_bytes, *config_.multicast_bytes_per_second);
  return true;
}

void Simulation::ChargeBatch(size_t size_bytes) {
  if (!config_.cpu) return;
  charged_time_ +=
      config_.cpu->batch_time + GetTransmissionTime(size_bytes, config_.cpu->io_bytes_per_second);
}

CpuScheduler& Simulation::GetCpuScheduler(size_t host) {
  return cpu_schedulers_[host / config_.cpu.value().hosts_per_machine];
}

}  // namespace flockfork::simulator
