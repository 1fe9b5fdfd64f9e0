#include "transport/wire/control_message_reader.h"

#include <algorithm>
#include <utility>

namespace flockfork {
namespace {

constexpr size_t kMaxSenderCount = 4 * kMaxGroupSize;

}  // namespace

bool ReplayWindow::AcceptSequence(Sequence sequence) {
  if (sequence + kSize < end_sequence_) return false;
  if (sequence >= end_sequence_ + kSize) end_sequence_ = sequence - kSize;
  for (; end_sequence_ <= sequence; ++end_sequence_) is_seen_.reset(end_sequence_ % kSize);
  if (is_seen_.test(sequence % kSize)) return false;
  is_seen_.set(sequence % kSize);
  return true;
}

std::optional<proto::ControlMessage> ControlMessageReader::ReadMessage(
    const DatagramHeader& header, std::span<const std::byte> datagram) {
  Sender* sender = AuthenticateDatagram(header.sender_id, datagram);
  if (sender == nullptr) {
    ++context_.counters.forged_datagrams;
    return std::nullopt;
  }
  proto::ControlMessage message;
  if (!message.ParseFromArray(plaintext_.data(), static_cast<int>(plaintext_.size()))) {
    ++context_.counters.malformed_datagrams;
    return std::nullopt;
  }
  const Endpoint expected_receiver =
      message.has_multicast_probe() ? kMulticastDestination : context_.GetEndpoint();
  if (DecodeEndpoint(message.receiver()) != expected_receiver ||
      !sender->replay_window.AcceptSequence(header.sequence)) {
    ++context_.counters.replayed_datagrams;
    return std::nullopt;
  }
  sender->last_use_time = context_.now;
  return message;
}

ControlMessageReader::Sender* ControlMessageReader::AuthenticateDatagram(
    const SenderId& sender_id, std::span<const std::byte> datagram) {
  if (const auto known = senders_.find(sender_id); known != senders_.end()) {
    return known->second.cipher.OpenDatagram(datagram, plaintext_) ? &known->second : nullptr;
  }
  DatagramCipher cipher(context_.config.secret, DatagramKind::kControl, sender_id);
  if (!cipher.OpenDatagram(datagram, plaintext_)) return nullptr;
  if (senders_.size() >= kMaxSenderCount) {
    senders_.erase(std::min_element(senders_.begin(), senders_.end(), [](auto& left, auto& right) {
      return left.second.last_use_time < right.second.last_use_time;
    }));
  }
  return &senders_.emplace(sender_id, Sender{std::move(cipher)}).first->second;
}

}  // namespace flockfork
