// Paced datagrams by multicast or relay, with three methods of repair. A block is a number of equal
// rows, one for each datagram.
#include <poll.h>

#include <bitset>
#include <deque>
#include <map>
#include <random>

#include "parity_code.h"
#include "transfer.h"
#include "transport/runtime/udp_socket.h"

namespace flockfork::fan_out {
namespace {

constexpr uint16_t kDataPort = 7452;
constexpr Endpoint kGroup{0xef400101, 7453};
constexpr size_t kFrameOverheadBytes = 14 + kIpAndUdpHeaderBytes;
constexpr Duration kRetryTimeout = 25ms;
constexpr size_t kMaxRequestsPerScan = 32;
constexpr uint32_t kSiblingAttemptCount = 3;

using RowSet = std::bitset<ParityCode::kMaxRowCount>;

struct RowHeader {
  uint32_t block;
  uint32_t row;
  uint32_t send_time_us;  // Of the block.
};

struct RepairRequest {
  uint32_t block;
  uint32_t missing_count;     // Parity rows that the requester holds are subtracted.
  uint32_t parity_row_count;  // The requester has received or lost that many.
  RowSet missing_rows;
};

class DatagramTransfer final : public Transfer {
 public:
  explicit DatagramTransfer(const Options& options)
      : Transfer(options),
        row_count_(DivideRoundingUp(options.block_bytes,
                                    std::min(options.mtu - kIpAndUdpHeaderBytes, kMaxBatchBytes) -
                                        sizeof(RowHeader) - kDatagramOverheadBytes)),
        unit_bytes_(DivideRoundingUp(options.block_bytes, row_count_) + kDatagramOverheadBytes),
        row_bytes_(sizeof(RowHeader) + unit_bytes_),
        code_(row_count_, unit_bytes_),
        image_(options.GetBlockCount() * row_count_ * row_bytes_),
        blocks_(options.GetBlockCount()),
        random_(options.host_index + 1) {
    const Endpoint endpoint = GetEndpoint(options.host_index);
    sockets_.push_back(UdpSocket::Bind(endpoint).value());
    if (IsMulticast() && options.host_index > 0) {
      sockets_.push_back(UdpSocket::JoinGroup(kGroup, endpoint.ipv4_address).value());
    }
  }

  void RunStep() override {
    Wakeup wakeup(Clock::now());
    if (wakeup.IsPeriodDue(scan_time_, options_.scan_interval_ms * 1ms) && options_.host_index > 0)
      RequestRepairs();
    while (wakeup.IsDue(pacer_.GetSendTime()) &&
           (!repairs_.empty() || !queue_.empty() || QueueNextBlock())) {
      std::deque<Transmission>& queue = repairs_.empty() ? queue_ : repairs_;
      pacer_.ChargeBytes(SendRows(queue.front()), options_.GetSendRate(), Clock::now());
      queue.pop_front();
    }
    std::vector<pollfd> descriptors;
    for (const UdpSocket& socket : sockets_) descriptors.push_back({socket.GetFd(), POLLIN});
    const timespec timeout{0, std::max(wakeup.GetTime() - Clock::now(), Duration{}).count()};
    ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr);
    if (queue_.empty() && repairs_.empty() && options_.host_index > 0)
      pacer_.ResumeAfterIdle(Clock::now());
    for (size_t index = 0; index < sockets_.size(); ++index) {
      if (descriptors[index].revents == 0) continue;
      sockets_[index].ReceiveBatches(buffer_, [&](const auto& batch) { HandleBatch(batch); });
    }
  }

 private:
  struct BlockState {
    RowSet rows;  // Data rows that are here.
    std::map<size_t, Bytes> parity_rows;
    uint32_t parity_count = 0;  // Known to have been sent.
    TimePoint parity_time;      // When the last of those leaves the server.
    uint32_t attempt_count = 0;
    TimePoint request_time = kNever;
  };
  struct Transmission {
    Endpoint destination;
    std::span<const std::byte> rows;
  };

  bool IsMulticast() const { return options_.carrier == Carrier::kMulticast; }

  Duration GetReordering() const { return IsMulticast() ? 0ms : options_.reordering_ms * 1ms; }

  Endpoint GetEndpoint(size_t host) const { return {options_.addresses[host], kDataPort}; }

  std::span<std::byte> GetRows(uint32_t block, size_t row, size_t count = 1) {
    return std::span(image_).subspan((block * row_count_ + row) * row_bytes_, count * row_bytes_);
  }

  static ParityCode::Row GetCodeRow(size_t row, std::span<std::byte> bytes) {
    return {row, reinterpret_cast<uint8_t*>(&bytes[sizeof(RowHeader)])};
  }

  std::vector<ParityCode::Row> ListDataRows(uint32_t block, bool is_present) {
    std::vector<ParityCode::Row> rows;
    for (size_t row = 0; row < row_count_; ++row) {
      if (blocks_[block].rows[row] == is_present)
        rows.push_back(GetCodeRow(row, GetRows(block, row)));
    }
    return rows;
  }

  // Returns the bytes on the link.
  size_t SendRows(const Transmission& transmission) {
    const size_t size = transmission.rows.size();
    sockets_[0].SendBatch(transmission.destination, transmission.rows, row_bytes_);
    report_.sent_bytes += size;
    return size + size / row_bytes_ * kFrameOverheadBytes;
  }

  bool QueueNextBlock() {
    if (options_.host_index > 0 || end_block_ == blocks_.size()) return false;
    RowHeader header{end_block_++, 0, ToWireTime(Clock::now())};
    for (; header.row < row_count_; ++header.row) {
      const auto bytes = GetRows(header.block, header.row);
      std::memcpy(bytes.data(), &header, sizeof header);
      SealUnit(header.block * row_count_ + header.row, bytes.subspan(sizeof header));
      blocks_[header.block].rows.set(header.row);
    }
    if (IsMulticast()) QueueBlock(header.block, kGroup);
    ForwardBlock(header.block);
    return true;
  }

  void ForwardBlock(uint32_t block) {
    if (IsMulticast()) return;
    for (const size_t child : options_.ListChildren(block)) QueueBlock(block, GetEndpoint(child));
  }

  void QueueBlock(uint32_t block, Endpoint destination) {
    const size_t max_count = std::min(kMaxBatchDatagramCount, size_t{65507} / row_bytes_);
    for (size_t row = 0; row < row_count_; row += max_count) {
      queue_.push_back({destination, GetRows(block, row, std::min(max_count, row_count_ - row))});
    }
  }

  void HandleBatch(const ReceivedBatch& batch) {
    for (size_t offset = 0; offset < batch.bytes.size(); offset += batch.datagram_size) {
      const auto datagram = batch.bytes.subspan(offset, batch.datagram_size);
      if (datagram.size() == row_bytes_) {
        HandleRow(datagram);
      } else if (RepairRequest request; datagram.size() == sizeof request) {
        std::memcpy(&request, datagram.data(), sizeof request);
        HandleRequest(request, batch.source);
      }
    }
  }

  void HandleRow(std::span<const std::byte> datagram) {
    RowHeader header;
    std::memcpy(&header, datagram.data(), sizeof header);
    BlockState& block = blocks_.at(header.block);
    last_arrival_time_ = Clock::now();
    MarkBlocksDue(header.block, last_arrival_time_ + GetReordering());
    report_.received_bytes += datagram.size();
    if (block.rows.count() == row_count_ || block.rows.test(header.row)) {
      report_.duplicate_bytes += datagram.size();
      return;
    }
    if (block.attempt_count == 0) block.request_time = last_arrival_time_ + kRetryTimeout;
    if (header.row < row_count_) {
      std::ranges::copy(datagram, GetRows(header.block, header.row).begin());
      AcceptRow(header.block, header.row);
    } else {
      block.parity_rows[header.row].assign(datagram.begin(), datagram.end());
      block.parity_count = std::max<uint32_t>(block.parity_count, header.row + 1 - row_count_);
    }
    if (block.rows.count() + block.parity_rows.size() < row_count_) return;
    if (!block.parity_rows.empty()) DecodeBlock(header.block);
    RecordCompleteBlock(header.send_time_us);
    ForwardBlock(header.block);
  }

  void AcceptRow(uint32_t block, size_t row) {
    VerifyUnit(block * row_count_ + row, GetRows(block, row).subspan(sizeof(RowHeader)));
    blocks_[block].rows.set(row);
  }

  void DecodeBlock(uint32_t block) {
    std::vector<ParityCode::Row> parity;
    for (auto& [row, bytes] : blocks_[block].parity_rows) parity.push_back(GetCodeRow(row, bytes));
    const std::vector<ParityCode::Row> missing = ListDataRows(block, /*is_present=*/false);
    code_.DecodeRows(ListDataRows(block, /*is_present=*/true), parity, missing);
    for (const ParityCode::Row& row : missing) AcceptRow(block, row.index);
    blocks_[block].parity_rows.clear();
  }

  void MarkBlocksDue(size_t end_block, TimePoint time) {
    for (; end_block_ < end_block; ++end_block_) {
      blocks_[end_block_].request_time = std::min(blocks_[end_block_].request_time, time);
    }
  }

  void RequestRepairs() {
    const TimePoint now = Clock::now();
    if (end_block_ > 0 && now - last_arrival_time_ > GetReordering() + 4 * kRetryTimeout) {
      MarkBlocksDue(std::min<size_t>(end_block_ + 1, blocks_.size()), now);
    }
    while (begin_block_ < end_block_ && blocks_[begin_block_].rows.count() == row_count_) {
      ++begin_block_;
    }
    size_t request_count = 0;
    for (uint32_t index = begin_block_; index < std::min<size_t>(end_block_ + 1, blocks_.size()) &&
                                        request_count < kMaxRequestsPerScan;
         ++index) {
      BlockState& block = blocks_[index];
      if (block.request_time > now || block.rows.count() == row_count_) continue;
      const uint32_t missing_count = row_count_ - block.rows.count() - block.parity_rows.size();
      const RepairRequest request{index, missing_count, block.parity_count, ~block.rows};
      const bool asks_sibling =
          options_.repair == Repair::kSiblings && block.attempt_count < kSiblingAttemptCount;
      const size_t count = options_.GetReceiverCount();
      const size_t source =
          asks_sibling ? 1 + (options_.host_index + random_() % (count - 1)) % count : 0;
      sockets_[0].SendBatch(GetEndpoint(source), std::as_bytes(std::span(&request, 1)),
                            sizeof request);
      block.request_time = now + kRetryTimeout * (1 + block.attempt_count++ / 2);
      ++request_count;
    }
  }

  void HandleRequest(const RepairRequest& request, Endpoint requester) {
    BlockState& block = blocks_.at(request.block);
    // Parity that is queued or in flight also serves this requester.
    const bool is_in_flight = Clock::now() < block.parity_time + kRetryTimeout / 2;
    const size_t parity_count =
        request.missing_count + (is_in_flight ? request.parity_row_count : block.parity_count);
    if (options_.repair == Repair::kParity && block.rows.any() &&
        row_count_ + parity_count <= ParityCode::kMaxRowCount) {
      while (block.parity_count < parity_count) QueueParityRow(request.block);
      return;
    }
    for (size_t row = 0; row < row_count_; ++row) {
      if (!request.missing_rows[row] || !block.rows[row]) continue;
      repairs_.push_back({requester, GetRows(request.block, row)});
    }
  }

  void QueueParityRow(uint32_t block) {
    RowHeader header;
    std::memcpy(&header, GetRows(block, 0).data(), sizeof header);
    header.row = row_count_ + blocks_[block].parity_count++;
    Bytes& bytes = blocks_[block].parity_rows[header.row] = Bytes(row_bytes_);
    std::memcpy(bytes.data(), &header, sizeof header);
    code_.EncodeRow(ListDataRows(block, /*is_present=*/true), GetCodeRow(header.row, bytes));
    repairs_.push_back({kGroup, bytes});
    blocks_[block].parity_time =
        Clock::now() +
        GetTransmissionTime(repairs_.size() * row_bytes_ + kMaxBatchBytes, options_.GetSendRate());
  }

  const size_t row_count_;
  const size_t unit_bytes_;
  const size_t row_bytes_;
  const ParityCode code_;
  Bytes image_;
  std::vector<BlockState> blocks_;
  uint32_t begin_block_ = 0;  // The first incomplete one.
  uint32_t end_block_ = 0;    // Those before it have been sent.

  std::vector<UdpSocket> sockets_;
  Bytes buffer_;
  std::deque<Transmission> queue_;
  std::deque<Transmission> repairs_;  // Sent first.
  Pacer pacer_;
  TimePoint scan_time_;
  TimePoint last_arrival_time_;
  std::minstd_rand random_;
};

}  // namespace

std::unique_ptr<Transfer> CreateDatagramTransfer(const Options& options) {
  return std::make_unique<DatagramTransfer>(options);
}

}  // namespace flockfork::fan_out
