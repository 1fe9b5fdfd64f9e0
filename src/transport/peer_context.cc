#include "transport/peer_context.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/status.h"

namespace flockfork {
namespace {

// The number of leading `datagrams` that one segmented send can carry.
size_t CountBatch(std::span<const SealedDatagram> datagrams) {
  const size_t datagram_size = datagrams[0].size();
  const size_t max_count =
      std::min({datagrams.size(), kMaxBatchDatagramCount, kMaxBatchBytes / datagram_size});
  size_t count = 1;
  while (count < max_count && datagrams[count - 1].size() == datagram_size &&
         datagrams[count].size() <= datagram_size &&
         datagrams[count].data() == datagrams[count - 1].data() + datagram_size) {
    ++count;
  }
  return count;
}

}  // namespace

PeerContext::PeerContext(const TransportOptions& options, SessionConfig config, PeerIo& io,
                         TimePoint now)
    : options(options),
      config(std::move(config)),
      io(io),
      now(now),
      input_time(now),
      random(EncodeEndpoint(options.endpoint)),
      data_pages(this->config.image.page_count, this->config.image.data_ranges),
      present_pages(this->config.image.page_count, this->config.present_ranges),
      reusable_pages(present_pages),
      shared_pages(this->config.image.page_count),
      control_cipher_(this->config.secret, DatagramKind::kControl, io.GenerateSenderId()) {}

void PeerContext::SendMessage(Endpoint destination, proto::ControlMessage& message,
                              size_t padded_bytes) {
  if (control_sequence_ == std::numeric_limits<Sequence>::max()) {
    control_cipher_ = DatagramCipher(config.secret, DatagramKind::kControl, io.GenerateSenderId());
    control_sequence_ = 0;
  }
  message.set_sender(EncodeEndpoint(GetEndpoint()));
  message.set_receiver(EncodeEndpoint(destination));
  if (padded_bytes > 0) {
    std::string& padding = *message.mutable_padding();
    padding.resize(padded_bytes);
    const size_t other_bytes = kDatagramOverheadBytes + message.ByteSizeLong() - padding.size();
    padding.resize(padded_bytes - other_bytes);
  }
  Bytes datagram(kDatagramOverheadBytes + message.ByteSizeLong());
  FF_CHECK(datagram.size() <= std::max(kMinDatagramBytes, padded_bytes));
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(DatagramCipher::GetPayload(datagram).data()));
  control_cipher_.SealDatagram(control_sequence_++, datagram);
  counters.sent_bytes += datagram.size();
  io.SendBatch(destination, datagram, datagram.size());
}

void PeerContext::SendDatagrams(Endpoint destination, std::span<const SealedDatagram> datagrams,
                                const HopHeader& hop) {
  while (!datagrams.empty()) {
    const auto batch = datagrams.first(CountBatch(datagrams));
    for (const SealedDatagram& datagram : batch) {
      WriteHopHeader(hop, datagram);
      hop_authenticator.WriteTag(destination, datagram);
    }
    const size_t batch_bytes = GetTotalBytes(batch);
    counters.sent_bytes += batch_bytes;
    io.SendBatch(destination, {batch[0].data(), batch_bytes}, batch[0].size());
    datagrams = datagrams.subspan(batch.size());
  }
}

size_t PeerContext::GetMaxDatagramBytes() const {
  return std::min<size_t>(path_mtu - kIpAndUdpHeaderBytes, kMaxBatchBytes);
}

size_t PeerContext::GetDatagramBytes(size_t peer_max_bytes) const {
  return std::clamp(peer_max_bytes, kMinDatagramBytes, GetMaxDatagramBytes());
}

bool PeerContext::HasPage(PageIndex page) const {
  return (config.snapshot != nullptr ? data_pages : present_pages).Contains(page) ||
         readable_pages.Contains(page);
}

size_t GetTotalBytes(std::span<const SealedDatagram> datagrams) {
  size_t total_bytes = 0;
  for (const SealedDatagram& datagram : datagrams) total_bytes += datagram.size();
  return total_bytes;
}

}  // namespace flockfork
