#include "network.h"

#include "transport/timing.h"

namespace flockfork::simulator {

size_t Network::Batch::GetFrameBytes() const {
  constexpr size_t kEthernetHeaderBytes = 14;
  return bytes.size() + DivideRoundingUp(bytes.size(), datagram_size) *
                            (kIpAndUdpHeaderBytes + kEthernetHeaderBytes);
}

void Network::Send(size_t source, std::span<const size_t> destinations, bool is_multicast,
                   std::span<const std::byte> bytes, size_t datagram_size) {
  Port& port = ports_[source];
  if (!port.is_connected) return;
  const auto batch = std::make_shared<const Batch>(
      Batch{source, is_multicast, Bytes(bytes.begin(), bytes.end()), datagram_size});
  const std::optional<TimePoint> departure_time = Enqueue(*batch, port.link, port.uplink_idle_time);
  if (!departure_time) return;
  port.sent_bytes += batch->GetFrameBytes();
  const TimePoint arrival_time = AddSendJitter(port, *departure_time) + port.link.delay;
  for (const size_t destination : destinations) {
    events_.Schedule(arrival_time,
                     [this, destination, batch] { EnterDownlink(destination, batch); });
  }
}

size_t Network::GetSendQueueBytes(size_t host) const {
  const Port& port = ports_[host];
  const auto get_seconds = [&](TimePoint idle_time) {
    return std::max(0.0, ToSeconds(idle_time - events_.GetTime()));
  };
  return static_cast<size_t>(get_seconds(port.uplink_idle_time) * port.link.bytes_per_second +
                             get_seconds(port.charged_idle_time) * port.charged_bytes_per_second);
}

TimePoint Network::AddSendJitter(Port& port, TimePoint departure_time) {
  constexpr Duration kJitterPeriod = 20ms;
  if (port.link.max_send_jitter > Duration{} && departure_time >= port.jitter_change_time) {
    port.send_jitter = Duration(random_() % port.link.max_send_jitter.count());
    port.jitter_change_time = departure_time + kJitterPeriod;
  }
  port.last_departure_time = std::max(port.last_departure_time, departure_time + port.send_jitter);
  return port.last_departure_time;
}

// A batch leaves at the start of its transmission time, as it does from a token bucket.
std::optional<TimePoint> Network::Enqueue(const Batch& batch, const LinkConfig& link,
                                          TimePoint& idle_time) {
  const TimePoint departure_time = std::max(idle_time, events_.GetTime());
  if (departure_time - events_.GetTime() > link.queue_limit) return std::nullopt;
  idle_time = departure_time + GetTransmissionTime(batch.GetFrameBytes(), link.bytes_per_second);
  return departure_time;
}

void Network::EnterDownlink(size_t destination, const std::shared_ptr<const Batch>& batch) {
  Port& port = ports_[destination];
  std::optional<TimePoint> time = Enqueue(*batch, port.link, port.downlink_idle_time);
  if (!time || !port.is_connected) return;
  port.received_bytes += batch->GetFrameBytes();
  if (batch->is_multicast && port.link.is_queue_charged_to_sender) {
    ports_[batch->source].charged_idle_time = port.downlink_idle_time;
    ports_[batch->source].charged_bytes_per_second = port.link.bytes_per_second;
  }
  if (Draw(port.link.reorder_fraction)) *time += std::chrono::microseconds(random_() % 10000);
  events_.Schedule(*time, [this, destination, batch] { Deliver(destination, batch); });
}

void Network::Deliver(size_t destination, const std::shared_ptr<const Batch>& batch) {
  Port& port = ports_[destination];
  const std::shared_ptr<const Bytes> buffer(batch, &batch->bytes);
  std::vector<SharedDatagram> datagrams;
  for (std::span<const std::byte> bytes = *buffer; !bytes.empty();) {
    const SharedDatagram datagram{buffer,
                                  bytes.first(std::min(bytes.size(), batch->datagram_size))};
    bytes = bytes.subspan(datagram.bytes.size());
    if (DrawLoss(port)) continue;
    datagrams.insert(datagrams.end(), Draw(port.link.duplicate_fraction) ? 2 : 1, datagram);
  }
  port.receive(batch->source, datagrams, batch->is_multicast);
}

// A two-state Markov chain with the configured loss fraction and mean burst length.
bool Network::DrawLoss(Port& port) {
  const LinkConfig& link = port.link;
  if (link.mean_loss_burst_length <= 1) return Draw(link.loss_fraction);
  const double end_probability = 1 / link.mean_loss_burst_length;
  port.is_in_loss_burst =
      port.is_in_loss_burst ? !Draw(end_probability)
                            : Draw(end_probability * link.loss_fraction / (1 - link.loss_fraction));
  return port.is_in_loss_burst;
}

bool Network::Draw(double probability) {
  return probability > 0 && std::bernoulli_distribution(probability)(random_);
}

}  // namespace flockfork::simulator
