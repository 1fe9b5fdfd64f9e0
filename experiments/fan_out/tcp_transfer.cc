// The relay over one TCP connection for each edge of the trees. A block is sealed as one unit, and
// read straight into its final position.
#include <sys/epoll.h>

#include <array>
#include <deque>
#include <map>

#include "tcp_socket.h"
#include "transfer.h"

namespace flockfork::fan_out {
namespace {

constexpr uint16_t kDataPort = 7452;

struct BlockHeader {
  uint32_t block = 0;
  uint32_t send_time_us = 0;
};

class TcpTransfer final : public Transfer {
 public:
  explicit TcpTransfer(const Options& options)
      : Transfer(options),
        unit_bytes_(sizeof(BlockHeader) + kDatagramOverheadBytes + options.block_bytes),
        image_(options.GetBlockCount() * unit_bytes_),
        listener_(ListenTcp(options.addresses[options.host_index], kDataPort)) {
    WatchSocket(listener_.Get(), EPOLLIN);
  }

  void ConnectPeers() override {
    for (size_t block = 0; block < options_.GetReceiverCount(); ++block) {
      for (const size_t child : options_.ListChildren(block)) {
        if (outbound_.contains(child)) continue;
        outbound_[child].fd = ConnectTcp(options_.addresses[child], kDataPort);
        WatchSocket(outbound_[child].fd.Get(), EPOLLOUT | EPOLLET, child);
      }
    }
  }

  void RunStep() override {
    Wakeup wakeup(Clock::now());
    wakeup.RequestWakeup(Clock::now() + 2ms);
    if (options_.host_index == 0) SendBlocks(wakeup);
    std::array<epoll_event, 64> events;
    const timespec timeout{0, std::max(wakeup.GetTime() - Clock::now(), Duration{}).count()};
    const int count = epoll_pwait2(epoll_.Get(), events.data(), events.size(), &timeout, nullptr);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      const auto key = static_cast<int>(event.data.u64);
      if ((event.events & EPOLLOUT) != 0) {
        FlushConnection(outbound_[key]);
      } else if (key == listener_.Get()) {
        UniqueFd fd(accept(key, nullptr, nullptr));
        WatchSocket(fd.Get(), EPOLLIN);
        inbound_[fd.Get()].fd = std::move(fd);
      } else if (inbound_.contains(key)) {
        ReadConnection(inbound_[key]);
      }
    }
  }

 private:
  struct Connection {
    UniqueFd fd;
    // To send, or the one that is being received.
    std::deque<uint32_t> blocks;
    size_t offset = 0;  // In the first block.
  };

  void WatchSocket(int fd, uint32_t events, std::optional<uint64_t> key = std::nullopt) {
    epoll_event event{.events = events, .data = {.u64 = key.value_or(fd)}};
    FF_CHECK(epoll_ctl(epoll_.Get(), EPOLL_CTL_ADD, fd, &event) == 0);
  }

  std::span<std::byte> GetUnit(uint32_t block) {
    return std::span(image_).subspan(block * unit_bytes_, unit_bytes_);
  }

  void SendBlocks(Wakeup& wakeup) {
    const bool is_paced = options_.link_mbit > 0;
    while (next_block_ < options_.GetBlockCount() &&
           outbound_[options_.ListChildren(next_block_)[0]].blocks.empty() &&
           (!is_paced || wakeup.IsDue(pacer_.GetSendTime()))) {
      const BlockHeader header{next_block_++, ToWireTime(Clock::now())};
      std::memcpy(GetUnit(header.block).data(), &header, sizeof header);
      SealUnit(header.block, GetUnit(header.block).subspan(sizeof header));
      ForwardBlock(header.block);
      if (is_paced) pacer_.ChargeBytes(unit_bytes_, options_.GetSendRate(), Clock::now());
    }
  }

  void ForwardBlock(uint32_t block) {
    for (const size_t child : options_.ListChildren(block)) {
      outbound_[child].blocks.push_back(block);
      if (outbound_[child].blocks.size() == 1) FlushConnection(outbound_[child]);
    }
  }

  void FlushConnection(Connection& connection) {
    while (!connection.blocks.empty()) {
      const auto rest = GetUnit(connection.blocks.front()).subspan(connection.offset);
      const ssize_t size =
          send(connection.fd.Get(), rest.data(), rest.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
      if (size <= 0) return;
      report_.sent_bytes += size;
      connection.offset = (connection.offset + size) % unit_bytes_;
      if (connection.offset == 0) connection.blocks.pop_front();
    }
  }

  void ReadConnection(Connection& connection) {
    const int fd = connection.fd.Get();
    BlockHeader header;
    if (connection.blocks.empty()) {
      const ssize_t size = recv(fd, &header, sizeof header, MSG_DONTWAIT | MSG_PEEK);
      if (size == 0) inbound_.erase(fd);
      if (size != sizeof header) return;
      FF_CHECK(header.block < options_.GetBlockCount());
      connection.blocks.push_back(header.block);
    }
    const auto unit = GetUnit(connection.blocks.front());
    const ssize_t size =
        recv(fd, &unit[connection.offset], unit_bytes_ - connection.offset, MSG_DONTWAIT);
    if (size <= 0) return;
    report_.received_bytes += size;
    connection.offset = (connection.offset + size) % unit_bytes_;
    if (connection.offset != 0) return;
    connection.blocks.clear();
    std::memcpy(&header, unit.data(), sizeof header);
    VerifyUnit(header.block, unit.subspan(sizeof header));
    RecordCompleteBlock(header.send_time_us);
    ForwardBlock(header.block);
  }

  const size_t unit_bytes_;
  Bytes image_;
  UniqueFd epoll_{epoll_create1(0)};
  UniqueFd listener_;
  std::map<size_t, Connection> outbound_;  // By host index.
  std::map<int, Connection> inbound_;      // By descriptor.
  uint32_t next_block_ = 0;
  Pacer pacer_;
};

}  // namespace

std::unique_ptr<Transfer> CreateTcpTransfer(const Options& options) {
  return std::make_unique<TcpTransfer>(options);
}

}  // namespace flockfork::fan_out
