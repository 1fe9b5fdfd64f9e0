// Runs one Peer for each session on real sockets and threads.
#include "transport/transport.h"

#include <absl/container/flat_hash_map.h>
#include <absl/synchronization/notification.h>
#include <malloc.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/machine.h"
#include "base/random.h"
#include "base/status.h"
#include "base/text_file.h"
#include "transport/peer.h"
#include "transport/runtime/event_loop.h"
#include "transport/runtime/network_interface.h"
#include "transport/runtime/udp_socket.h"
#include "transport/runtime/wakeup_moderator.h"
#include "transport/runtime/worker_pool.h"
#include "transport/wire/crypto_manager.h"

namespace flockfork {
namespace {

constexpr uint32_t kMaxReadWorkerCount = 32;
constexpr uint32_t kMaxWriteWorkerCount = 8;
// After this much input from one socket, timers and posted functions get their turn. The limit is
// in bytes so that a server reads all of its members' reports, which are small, in each turn.
constexpr size_t kMaxBytesPerTurn = 2 << 20;
constexpr size_t kMinChargedBytes = 1 << 10;
constexpr Duration kSendRetryInterval = 200us;

// 239.0.0.0/8 is reserved for private use. Switches flood groups whose low 23 bits are below 256.
uint32_t GetMulticastAddress(GenerationTag tag) { return 0xef400000 | (tag & 0x3fffff); }

// By default glibc returns free memory to the kernel in units of 128 KiB, so the buffers of
// successive frames would be unmapped and faulted in again all the time.
void ConfigureAllocator() {
  // NOLINTBEGIN(concurrency-mt-unsafe): glibc's mallopt locks the main arena.
  mallopt(M_TRIM_THRESHOLD, 4 << 20);
  mallopt(M_MMAP_THRESHOLD, 2 << 20);  // Above a message of 1 MiB and its header.
  // NOLINTEND(concurrency-mt-unsafe)
}

absl::Status ValidateConfig(const SessionConfig& config) {
  if ((config.snapshot == nullptr) == (config.sink == nullptr)) {
    return absl::InvalidArgumentError("exactly one of snapshot and sink must be set");
  }
  const ImageShape& image = config.image;
  if (image.page_count > kMaxImagePageCount) {
    return absl::InvalidArgumentError(absl::StrFormat("page_count=%d exceeds the limit of %d pages",
                                                      image.page_count, kMaxImagePageCount));
  }
  for (const auto* ranges :
       {&image.data_ranges, &image.startup_ranges, &image.constant_startup_ranges,
        &image.unchanged_ranges, &image.prefetch_ranges, &image.standby_excluded_ranges,
        &config.present_ranges}) {
    for (const PageRange& range : *ranges) {
      if (range.first_page > image.page_count ||
          range.page_count > image.page_count - range.first_page) {
        return absl::InvalidArgumentError(
            absl::StrFormat("the range first_page=%d, page_count=%d exceeds the image's %d pages",
                            range.first_page, range.page_count, image.page_count));
      }
    }
  }
  return absl::OkStatus();
}

class UdpSession;

// All members but `options_` and `loop_` belong to the loop's thread.
class UdpTransport final : public Transport {
 public:
  UdpTransport(const TransportOptions& options, UdpSocket socket,
               std::optional<std::string> interface_name)
      : options_(options), interface_name_(std::move(interface_name)), socket_(std::move(socket)) {}

  absl::Status StartIoThread();
  absl::StatusOr<std::unique_ptr<Session>> OpenSession(SessionConfig config) override;
  Endpoint GetEndpoint() const override { return options_.endpoint; }
  TransportCounters GetCounters() const override;

 private:
  friend class UdpSession;

  void ReadSocket(UdpSocket& socket);
  void HandleBatch(const ReceivedBatch& batch, bool is_multicast);
  EventLoop::Schedule PollSessions(TimePoint start_time);
  InterfaceCounters ReadInterfaceCounters();

  const TransportOptions options_;
  // Absent for a loopback interface, which has no queue, and if the address is on no interface.
  const std::optional<std::string> interface_name_;
  InterfaceCounters interface_counters_;
  UdpSocket socket_;
  Bytes receive_buffer_;
  // If this turn has left datagrams in a socket, the arrival time of the last one that it read.
  TimePoint unread_time_ = kNever;
  WakeupModerator moderator_;
  HostLinkUsage link_usage_;
  absl::flat_hash_map<GenerationTag, UdpSession*> sessions_;
  // Of closed sessions, and of datagrams that belong to none.
  TransportCounters counters_;
  std::unique_ptr<EventLoop> loop_;
};

class UdpSession final : public Session, private PeerIo {
 public:
  UdpSession(UdpTransport& transport, SessionConfig config)
      : transport_(transport),
        tag_(ComputeGenerationTag(config.secret)),
        peer_(transport.options_, std::move(config), *this, Clock::now()) {}

  ~UdpSession() override {
    GetLoop().RunAndWait([this] { UnregisterSession(); });
    read_workers_.reset();
    write_workers_.reset();
    // Functions that the workers have posted refer to this object.
    GetLoop().RunAndWait([] {});
  }

  void RequestPage(PageIndex page) override {
    PostEvent([page](Peer& peer) { peer.RequestPage(page); });
  }
  void PrefetchPages(PageRange range) override {
    PostEvent([range](Peer& peer) { peer.PrefetchPages(range); });
  }
  void ForgetPages(PageRange range) override {
    PostEvent([range](Peer& peer) { peer.ForgetPages(range); });
  }
  void AddStandbyPages(PageRange range) override {
    PostEvent([range](Peer& peer) { peer.AddStandbyPages(range); });
  }
  void AddReadablePages(PageRange range) override {
    PostEvent([range](Peer& peer) { peer.AddReadablePages(range); });
  }
  void UpdateGroup(PeerGroup group) override {
    PostEvent([group = std::move(group)](Peer& peer) { peer.UpdateGroup(group); });
  }

  bool IsComplete() const override { return QueryPeer(&Peer::IsComplete); }
  bool HasServerReportedMiss() const override { return QueryPeer(&Peer::HasServerReportedMiss); }
  bool IsHelpingColdHost() const override { return QueryPeer(&Peer::IsHelpingColdHost); }

  bool QueryPeer(bool (Peer::*predicate)() const) const {
    bool result = false;
    GetLoop().RunAndWait([&] { result = (peer_.*predicate)(); });
    return result;
  }

  bool WaitForServer(Duration timeout) const override {
    return server_reached_.WaitForNotificationWithTimeout(absl::FromChrono(timeout));
  }

  TransportCounters GetCounters() const override {
    TransportCounters counters;
    GetLoop().RunAndWait([&] { counters = peer_.GetCounters(); });
    return counters;
  }

  // The remaining public methods are for the loop's thread.
  bool RegisterSession() {
    is_registered_ = transport_.sessions_.try_emplace(tag_, this).second;
    return is_registered_;
  }

  // Returns the peer with its time set, and schedules a poll.
  Peer& BeginEvent(TimePoint now, Duration input_delay = {}) {
    peer_.SetTime(now, input_delay);
    poll_time_ = {};
    return peer_;
  }

  TimePoint RunDueActions(TimePoint input_time) {
    const TimePoint now = Clock::now();
    if (poll_time_ > now) return poll_time_;
    poll_time_ = BeginEvent(now, now - input_time).RunDueActions();
    if (!server_reached_.HasBeenNotified() && peer_.HasReachedServer()) server_reached_.Notify();
    return poll_time_;
  }

  const Peer& GetPeer() const { return peer_; }

 private:
  EventLoop& GetLoop() const { return *transport_.loop_; }

  template <typename Event>
  void PostEvent(Event event, bool is_urgent = true) {
    GetLoop().PostFunction(
        [this, event = std::move(event)]() mutable {
          if (is_registered_) event(BeginEvent(Clock::now()));
        },
        is_urgent);
  }

  void UnregisterSession() {
    if (!std::exchange(is_registered_, false)) return;
    peer_.LeaveGroup();
    SetMulticastMembership(false);
    transport_.counters_ += peer_.GetCounters();
    transport_.sessions_.erase(tag_);
  }

  Endpoint GetMulticastGroup() const {
    return {GetMulticastAddress(tag_), transport_.options_.multicast_port};
  }

  void SendBatch(Endpoint destination, std::span<const std::byte> datagrams,
                 size_t datagram_size) override {
    transport_.moderator_.RecordBytes(datagrams.size());
    transport_.socket_.SendBatch(
        destination == kMulticastDestination ? GetMulticastGroup() : destination, datagrams,
        datagram_size);
  }

  size_t GetSendQueueBytes() const override { return transport_.socket_.GetSendQueueBytes(); }

  InterfaceCounters ReadInterfaceCounters() override { return transport_.ReadInterfaceCounters(); }

  void SetMulticastMembership(bool is_member) override {
    if (multicast_socket_) GetLoop().UnwatchDescriptor(multicast_socket_->GetFd());
    multicast_socket_.reset();
    if (!is_member) return;
    auto socket = UdpSocket::JoinGroup(GetMulticastGroup(), transport_.GetEndpoint().ipv4_address);
    if (!socket.ok()) {
      // The server sees that its probes do not arrive, and uses the relay.
      spdlog::debug("joining a multicast group failed: {}", socket.status().ToString());
      return;
    }
    multicast_socket_ = *std::move(socket);
    GetLoop().WatchDescriptor(multicast_socket_->GetFd(),
                              [this] { transport_.ReadSocket(*multicast_socket_); });
  }

  void SubmitWorkItem(WorkItem work_item) override {
    WorkerPool& workers =
        work_item.kind == WorkItem::Kind::kRead ? *read_workers_ : *write_workers_;
    const bool is_urgent = work_item.is_urgent;
    workers.SubmitFunction(
        [this, work_item = std::move(work_item)]() mutable {
          work_item.run();
          // A written page has woken its clone already, whereas one that was read has yet to be
          // sent.
          const bool is_reply = work_item.is_urgent && work_item.kind == WorkItem::Kind::kRead;
          PostEvent(
              [work_item = std::move(work_item)](Peer& /*peer*/) mutable { work_item.finish(); },
              is_reply);
        },
        is_urgent);
  }

  SenderId GenerateSenderId() override { return GenerateRandom<SenderId>(); }

  HostLinkUsage& GetLinkUsage() override { return transport_.link_usage_; }

  static size_t GetWorkerCount(uint32_t max_count) {
    return std::clamp(GetUsableCoreCount(), 2U, max_count);
  }

  UdpTransport& transport_;
  const GenerationTag tag_;
  Peer peer_;
  bool is_registered_ = false;
  TimePoint poll_time_;
  absl::Notification server_reached_;
  std::optional<UdpSocket> multicast_socket_;
  std::optional<WorkerPool> read_workers_{std::in_place, "ff-page-read",
                                          GetWorkerCount(kMaxReadWorkerCount)};
  std::optional<WorkerPool> write_workers_{std::in_place, "ff-page-write",
                                           GetWorkerCount(kMaxWriteWorkerCount)};
};

absl::Status UdpTransport::StartIoThread() {
  FF_ASSIGN_OR_RETURN(loop_, EventLoop::Create("ff-transport", [this](TimePoint start_time) {
                        return PollSessions(start_time);
                      }));
  loop_->RunAndWait(
      [this] { loop_->WatchDescriptor(socket_.GetFd(), [this] { ReadSocket(socket_); }); });
  return absl::OkStatus();
}

absl::StatusOr<std::unique_ptr<Session>> UdpTransport::OpenSession(SessionConfig config) {
  FF_RETURN_IF_ERROR(ValidateConfig(config));
  auto session = std::make_unique<UdpSession>(*this, std::move(config));
  bool is_registered = false;
  loop_->RunAndWait([&] { is_registered = session->RegisterSession(); });
  if (!is_registered) return absl::AlreadyExistsError("the generation is open on this host");
  return session;
}

TransportCounters UdpTransport::GetCounters() const {
  TransportCounters counters;
  loop_->RunAndWait([&] {
    counters = counters_;
    for (const auto& [tag, session] : sessions_) counters += session->GetPeer().GetCounters();
  });
  return counters;
}

InterfaceCounters UdpTransport::ReadInterfaceCounters() {
  if (!interface_name_) return {};
  if (const auto table = ReadTextFile("/proc/thread-self/net/dev"); table.ok()) {
    ParseInterfaceTotals(*table, *interface_name_, interface_counters_);
  }
  interface_counters_.protocol_sent_bytes = socket_.GetSentBytes();
  return interface_counters_;
}

void UdpTransport::ReadSocket(UdpSocket& socket) {
  size_t charged_bytes = 0;
  TimePoint arrival_time;
  const auto handle_batch = [&](const ReceivedBatch& batch) {
    charged_bytes += std::max(batch.bytes.size(), kMinChargedBytes);
    arrival_time = batch.arrival_time;
    HandleBatch(batch, /*is_multicast=*/&socket != &socket_);
  };
  while (socket.ReceiveBatches(receive_buffer_, handle_batch)) {
    if (charged_bytes >= kMaxBytesPerTurn) {
      unread_time_ = std::min(unread_time_, arrival_time);
      return;
    }
  }
}

void UdpTransport::HandleBatch(const ReceivedBatch& batch, bool is_multicast) {
  const TimePoint now = Clock::now();
  moderator_.RecordBytes(batch.bytes.size());
  interface_counters_.protocol_received_bytes += batch.bytes.size();
  InboundDatagram datagram{
      .source = batch.source, .arrival_time = batch.arrival_time, .is_multicast = is_multicast};
  std::span<const std::byte> remaining_bytes = batch.bytes;
  do {
    datagram.bytes = remaining_bytes.first(std::min(batch.datagram_size, remaining_bytes.size()));
    remaining_bytes = remaining_bytes.subspan(datagram.bytes.size());
    const std::optional<DatagramHeader> header = ParseDatagramHeader(datagram.bytes);
    if (!header) {
      ++counters_.malformed_datagrams;
    } else if (const auto entry = sessions_.find(header->generation_tag);
               entry == sessions_.end()) {
      ++counters_.foreign_datagrams;
    } else {
      datagram.header = *header;
      Peer& peer = entry->second->BeginEvent(now);
      const uint64_t request_count = peer.GetCounters().served_requests;
      peer.HandleDatagram(datagram);
      if (peer.GetCounters().served_requests > request_count) moderator_.RecordFaultRequest();
    }
  } while (!remaining_bytes.empty());
}

EventLoop::Schedule UdpTransport::PollSessions(TimePoint start_time) {
  const TimePoint input_time = std::min(start_time, unread_time_);
  EventLoop::Schedule schedule{.earliest_time = moderator_.EndTurn(start_time)};
  if (std::exchange(unread_time_, kNever) != kNever) schedule.earliest_time = {};
  for (const auto& [tag, session] : sessions_) {
    schedule.deadline = std::min(schedule.deadline, session->RunDueActions(input_time));
  }
  if (socket_.RetryRefusedDatagrams()) {
    schedule.deadline = std::min(schedule.deadline, Clock::now() + kSendRetryInterval);
  }
  return schedule;
}

}  // namespace

absl::StatusOr<std::unique_ptr<Transport>> Transport::Create(const TransportOptions& options) {
  FF_RETURN_IF_ERROR(CheckCryptoSupport());
  ConfigureAllocator();
  FF_ASSIGN_OR_RETURN(UdpSocket socket, UdpSocket::Bind(options.endpoint));
  TransportOptions actual_options = options;
  FF_ASSIGN_OR_RETURN(actual_options.endpoint, socket.GetLocalEndpoint());
  const auto interface = FindNetworkInterface(options.endpoint.ipv4_address);
  if (options.mtu == 0) {
    FF_RETURN_IF_ERROR(interface.status());
    actual_options.mtu = interface->mtu;
  }
  if (actual_options.mtu < kMinMtu) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "mtu=%d is below the minimum of %d bytes; raise the interface's MTU or transport.mtu",
        actual_options.mtu, kMinMtu));
  }
  auto transport = std::make_unique<UdpTransport>(
      actual_options, std::move(socket),
      interface.ok() && !interface->is_loopback ? std::optional(interface->name) : std::nullopt);
  FF_RETURN_IF_ERROR(transport->StartIoThread());
  return transport;
}

}  // namespace flockfork
