#include "network.h"

#include <algorithm>
#include <array>
#include <utility>

#include "transport/timing.h"

namespace flockfork::simulator {

size_t Network::Batch::GetWireBytes() const {
  constexpr size_t kEthernetHeaderBytes = 14;
  return bytes.size() + DivideRoundingUp(bytes.size(), datagram_size) *
                            (kIpAndUdpHeaderBytes + kEthernetHeaderBytes);
}

void Network::SendBatch(size_t source, std::span<const size_t> destinations, bool is_multicast,
                        std::span<const std::byte> bytes, size_t datagram_size) {
  Port& port = ports_[source];
  if (!port.is_connected) return;
  port.interface_counters.protocol_sent_bytes += bytes.size();
  const auto batch = std::make_shared<Batch>(
      Batch{source, is_multicast, Bytes(bytes.begin(), bytes.end()), datagram_size});
  for (size_t index = 0; index * datagram_size < bytes.size(); ++index) {
    batch->lost_datagrams[index] = DrawBool(port.link.send_loss_fraction);
  }
  const auto cross_switch = [this, batch,
                             hosts = std::vector(destinations.begin(), destinations.end())] {
    CrossSwitch(hosts, batch);
  };
  if (EnqueueBatch(port, port.uplink, {batch->GetWireBytes(), cross_switch})) {
    port.sent_bytes += batch->GetWireBytes();
  }
}

void Network::CrossSwitch(std::span<const size_t> destinations,
                          const std::shared_ptr<const Batch>& batch) {
  Port& port = ports_[batch->source];
  port.interface_counters.sent_bytes += batch->GetWireBytes();
  const TimePoint arrival_time = AddSendJitter(port, events_.GetTime()) + port.link.delay;
  const auto charged_host = std::ranges::find_if(
      destinations, [&](size_t host) { return ports_[host].link.is_queue_charged_to_sender; });
  for (const size_t destination : destinations) {
    const bool is_charged = charged_host != destinations.end() && destination == *charged_host;
    events_.ScheduleEvent(arrival_time + ports_[destination].link.receive_delay,
                          [=, this] { EnterDownlink(destination, batch, is_charged); });
  }
}

void Network::SendSegment(size_t source, size_t destination, size_t size_bytes,
                          const std::function<void(bool is_delivered)>& handle_feedback) {
  Port& sender = ports_[source];
  Port& receiver = ports_[destination];
  const Duration delay = sender.link.delay + receiver.link.receive_delay;
  const auto schedule_feedback = [=, this](Duration feedback_delay, bool is_delivered) {
    // Without jitter, each new segment would take the queue space that the last one has freed.
    const Duration jitter = std::chrono::microseconds(random_() % 1000);
    events_.ScheduleEvent(events_.GetTime() + feedback_delay + jitter,
                          [=] { handle_feedback(is_delivered); });
  };
  const auto enter_downlink = [=, this, &receiver] {
    if (!EnqueueBatch(receiver, receiver.downlink,
                      {size_bytes, [=] { schedule_feedback(delay, /*is_delivered=*/true); }})) {
      schedule_feedback(receiver.link.queue_limit + delay, /*is_delivered=*/false);
      return;
    }
    receiver.interface_counters.received_bytes += size_bytes;
  };
  const auto cross_switch = [=, this, &sender] {
    sender.tcp_bytes -= size_bytes;
    sender.interface_counters.sent_bytes += size_bytes;
    events_.ScheduleEvent(events_.GetTime() + delay, enter_downlink);
  };
  sender.tcp_bytes += size_bytes;
  if (EnqueueBatch(sender, sender.uplink, {size_bytes, cross_switch})) return;
  sender.tcp_bytes -= size_bytes;
  schedule_feedback(sender.link.queue_limit + 2 * delay, /*is_delivered=*/false);
}

size_t Network::GetSendQueueBytes(size_t host) const {
  const Port& port = ports_[host];
  return GetQueueBytes(port, port.uplink) - port.tcp_bytes + port.charged_bytes;
}

void Network::SetLink(size_t host, const LinkConfig& link) {
  Port& port = ports_[host];
  const auto get_unsent_bytes = [&](Queue& queue) {
    return std::pair(&queue, GetQueueBytes(port, queue) - queue.size_bytes);
  };
  const std::array transmissions = {get_unsent_bytes(port.uplink), get_unsent_bytes(port.downlink)};
  port.link = link;
  for (const auto& [queue, unsent_bytes] : transmissions) {
    queue->idle_time = events_.GetTime() + GetTransmissionTime(unsent_bytes, GetRate(port, *queue));
    ServeQueue(port, *queue);
  }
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

double Network::GetRate(const Port& port, const Queue& queue) {
  return &queue == &port.uplink ? port.link.GetUplinkRate() : port.link.bytes_per_second;
}

size_t Network::GetQueueBytes(const Port& port, const Queue& queue) const {
  const double busy_time = std::max(0.0, ToSeconds(queue.idle_time - events_.GetTime()));
  return queue.size_bytes + static_cast<size_t>(busy_time * GetRate(port, queue));
}

bool Network::EnqueueBatch(Port& port, Queue& queue, Queue::Entry entry) {
  const auto limit_bytes =
      static_cast<size_t>(ToSeconds(port.link.queue_limit) * GetRate(port, queue));
  if (GetQueueBytes(port, queue) > std::max(limit_bytes, port.link.min_queue_bytes)) return false;
  queue.size_bytes += entry.size_bytes;
  queue.entries.push_back(std::move(entry));
  ServeQueue(port, queue);
  return true;
}

// A batch leaves at the start of its transmission time, as it does from a token bucket.
void Network::ServeQueue(Port& port, Queue& queue) {
  const TimePoint now = events_.GetTime();
  if (!queue.entries.empty() && queue.idle_time <= now) {
    const Queue::Entry entry = std::move(queue.entries.front());
    queue.entries.pop_front();
    queue.size_bytes -= entry.size_bytes;
    queue.idle_time = now + GetTransmissionTime(entry.size_bytes, GetRate(port, queue));
    entry.handle_departure();
  }
  if (queue.entries.empty() || queue.service_time == queue.idle_time) return;
  queue.service_time = queue.idle_time;
  events_.ScheduleEvent(queue.service_time, [this, &port, &queue] { ServeQueue(port, queue); });
}

void Network::EnterDownlink(size_t destination, const std::shared_ptr<const Batch>& batch,
                            bool is_charged) {
  Port& port = ports_[destination];
  const size_t charged_bytes = is_charged ? batch->GetWireBytes() : 0;
  const auto schedule_delivery = [=, this] {
    ports_[batch->source].charged_bytes -= charged_bytes;
    TimePoint time = events_.GetTime();
    if (DrawBool(ports_[destination].link.reorder_fraction))
      time += std::chrono::microseconds(random_() % 10000);
    events_.ScheduleEvent(time, [this, destination, batch] { DeliverBatch(destination, batch); });
  };
  ports_[batch->source].charged_bytes += charged_bytes;
  if (port.is_connected &&
      EnqueueBatch(port, port.downlink, {batch->GetWireBytes(), schedule_delivery})) {
    port.received_bytes += batch->GetWireBytes();
  } else {
    ports_[batch->source].charged_bytes -= charged_bytes;
  }
}

void Network::DeliverBatch(size_t destination, const std::shared_ptr<const Batch>& batch) {
  Port& port = ports_[destination];
  const std::shared_ptr<const Bytes> buffer(batch, &batch->bytes);
  std::vector<SharedDatagram> datagrams;
  size_t index = 0;
  for (std::span<const std::byte> bytes = *buffer; !bytes.empty();) {
    const SharedDatagram datagram{buffer,
                                  bytes.first(std::min(bytes.size(), batch->datagram_size))};
    bytes = bytes.subspan(datagram.bytes.size());
    if (batch->lost_datagrams[index++] || DrawLoss(port)) continue;
    if (datagram.bytes.size() + kIpAndUdpHeaderBytes > port.link.path_mtu) continue;
    datagrams.insert(datagrams.end(), DrawBool(port.link.duplicate_fraction) ? 2 : 1, datagram);
  }
  port.interface_counters.received_bytes += batch->GetWireBytes();
  port.interface_counters.protocol_received_bytes += batch->bytes.size();
  port.receive(batch->source, datagrams, batch->is_multicast);
}

// A two-state Markov chain with the configured loss fraction and mean burst length.
bool Network::DrawLoss(Port& port) {
  const LinkConfig& link = port.link;
  if (link.mean_loss_burst_length <= 1) return DrawBool(link.loss_fraction);
  const double end_probability = 1 / link.mean_loss_burst_length;
  port.is_in_loss_burst =
      port.is_in_loss_burst
          ? !DrawBool(end_probability)
          : DrawBool(end_probability * link.loss_fraction / (1 - link.loss_fraction));
  return port.is_in_loss_burst;
}

bool Network::DrawBool(double probability) {
  return probability > 0 && std::bernoulli_distribution(probability)(random_);
}

}  // namespace flockfork::simulator
