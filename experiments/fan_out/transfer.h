// What the carriers of this experiment share: the image, its routes and the figures.
#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

#include "base/status.h"
#include "transport/timing.h"
#include "transport/wire/datagram.h"

namespace flockfork::fan_out {

enum class Carrier { kMulticast, kDatagramRelay, kTcpRelay };
enum class Repair { kServer, kSiblings, kParity };

// Equal on all hosts, except for `host_index`. Host 0 is the server.
struct Options {
  std::vector<uint32_t> addresses;
  size_t host_index = 0;
  Carrier carrier = Carrier::kMulticast;
  Repair repair = Repair::kServer;
  size_t degree = 1024;  // The children of a host in a block's tree. N - 1 or more gives two hops.
  size_t size_mib = 256;
  size_t mtu = 9000;
  size_t block_bytes = 62 << 10;  // A block is also the group that parity covers.
  double link_mbit = 1000;        // Datagrams are paced at this rate. 0 leaves TCP unpaced.
  double load = 0.95;             // The server's share of that rate.
  int scan_interval_ms = 2;       // Between checks for lost datagrams.
  int reordering_ms = 300;  // By how much a relayed block may be overtaken before it is requested.

  size_t GetReceiverCount() const { return addresses.size() - 1; }
  size_t GetBlockCount() const { return DivideRoundingUp(size_mib << 20, block_bytes); }
  double GetSendRate() const { return link_mbit * 1e6 / 8 * (host_index == 0 ? load : 1); }

  // The hosts to which this one sends `block`. The trees are rotations of one tree, so that all
  // receivers forward the same number of bytes.
  std::vector<size_t> ListChildren(size_t block) const {
    const size_t count = GetReceiverCount();
    // With a stride of 1, a host would be an inner node for many blocks in succession.
    size_t stride = count * 5 / 8;
    while (std::gcd(stride, count) != 1) ++stride;
    const size_t root = block * stride % count;
    if (host_index == 0) return {1 + root};
    std::vector<size_t> children;
    if (degree + 1 >= count) {
      // Two hops use one order on every relay, as the product does, which spaces arrivals evenly.
      for (size_t host = 1; host <= count && host_index == 1 + root; ++host) {
        if (host != host_index) children.push_back(host);
      }
      return children;
    }
    const size_t position = (host_index - 1 + count - root) % count;
    for (size_t child = position * degree + 1; child <= (position + 1) * degree && child < count;
         ++child) {
      children.push_back(1 + (root + child) % count);
    }
    return children;
  }
};

// One host's figures. A receiver sends its own to the server.
struct Report {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t duplicate_bytes = 0;
  // From the server's transmission of a block until it is complete here, above the lowest such
  // delay, which cancels the offset between the clocks.
  double median_delay_ms = 0;
  double p99_delay_ms = 0;
};

// One host's part in a transfer. Every unit of the image is sealed as the product's datagrams are,
// so a receiver verifies all of its bytes.
class Transfer {
 public:
  explicit Transfer(const Options& options) : options_(options) {}
  virtual ~Transfer() = default;

  // Runs after every host has created its object.
  virtual void ConnectPeers() {}
  // Does what is due, and then waits for a short time or until there is input.
  virtual void RunStep() = 0;

  bool IsComplete() const { return delays_us_.size() == options_.GetBlockCount(); }

  Report GetReport() {
    if (delays_us_.empty()) return report_;
    std::ranges::sort(delays_us_);
    report_.median_delay_ms = (delays_us_[delays_us_.size() / 2] - delays_us_[0]) / 1e3;
    report_.p99_delay_ms = (delays_us_[delays_us_.size() * 99 / 100] - delays_us_[0]) / 1e3;
    return report_;
  }

 protected:
  void SealUnit(Sequence sequence, std::span<std::byte> unit) const {
    cipher_.SealDatagram(sequence, unit);
  }

  void VerifyUnit(Sequence sequence, std::span<const std::byte> unit) {
    FF_CHECK(ParseDatagramHeader(unit).value().sequence == sequence);
    FF_CHECK(cipher_.OpenDatagram(unit, plaintext_));
  }

  void RecordCompleteBlock(uint32_t send_time_us) {
    const uint32_t offset_us = ToWireTime(Clock::now()) - send_time_us;
    if (delays_us_.empty()) first_offset_us_ = offset_us;
    delays_us_.push_back(static_cast<int32_t>(offset_us - first_offset_us_));
  }

  const Options& options_;
  Report report_;

 private:
  DatagramCipher cipher_{GenerationSecret{}, DatagramKind::kGroupStream, SenderId{}};
  Bytes plaintext_;
  uint32_t first_offset_us_ = 0;
  std::vector<int32_t> delays_us_;
};

std::unique_ptr<Transfer> CreateDatagramTransfer(const Options& options);
std::unique_ptr<Transfer> CreateTcpTransfer(const Options& options);

}  // namespace flockfork::fan_out
