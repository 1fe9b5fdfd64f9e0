// Feeds datagrams to a server and a receiver in mid-transfer. Most inputs are sealed with the
// generation's key first, because otherwise they would not get past authentication.
#include <spdlog/spdlog.h>

#include "simulation.h"

namespace flockfork::simulator {
namespace {

constexpr uint64_t kPageCount = 8;
constexpr size_t kHostCount = 4;

void DecodeFrame(std::span<const std::byte> bytes) {
  FragmentHeader::Parse(bytes);
  Bytes buffer;
  const std::optional<Frame> frame = ParseFrame(bytes, kPageCount);
  if (frame && frame->encoding != Encoding::kOffer) DecodePages(*frame, buffer);
}

// Returns no bytes unless `bytes` is a control message.
Bytes SealMessage(const Fork& fork, std::span<const std::byte> bytes, size_t source, size_t target,
                  Sequence sequence) {
  proto::ControlMessage message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return {};
  message.set_sender(EncodeEndpoint(Simulation::GetEndpoint(source)));
  message.set_receiver(EncodeEndpoint(Simulation::GetEndpoint(target)));
  Bytes datagram(kDatagramOverheadBytes + message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(DatagramCipher::GetPayload(datagram).data()));
  DatagramCipher(fork.secret, DatagramKind::kControl, {}).SealDatagram(sequence, datagram);
  return datagram;
}

// Removes and returns up to `size` bytes from the start of `input`.
std::span<const std::byte> TakeBytes(std::span<const std::byte>& input, size_t size) {
  const auto bytes = input.first(std::min(size, input.size()));
  input = input.subspan(bytes.size());
  return bytes;
}

// The input is a list of datagrams, each after a delay, a byte of flags and its size.
void RunInput(std::span<const std::byte> input) {
  Simulation simulation({.host_count = kHostCount});
  const Fork fork = simulation.CreateFork(kPageCount, {0, 1}, {1, 2, 3});
  std::vector<Participant*> hosts;
  for (size_t host = 0; host < kHostCount; ++host) {
    hosts.push_back(&simulation.OpenSession(host, fork, {.has_snapshot = host == 0}));
  }
  hosts.back()->StartClone({0, 1, 2, 3, 4, 5});

  for (Sequence sequence = 0; input.size() > 4 && sequence < 16; ++sequence) {
    simulation.RunFor(ReadLittleEndian(TakeBytes(input, 1)) * Duration(200us));
    const uint64_t flags = ReadLittleEndian(TakeBytes(input, 1));
    const size_t source = flags % kHostCount;
    const size_t target = flags / kHostCount % kHostCount;
    const bool is_sealed = flags < 0xc0;
    const auto bytes = TakeBytes(input, ReadLittleEndian(TakeBytes(input, 2)) % kMinDatagramBytes);
    DecodeFrame(bytes);
    const auto datagram =
        std::make_shared<Bytes>(is_sealed ? SealMessage(fork, bytes, source, target, sequence)
                                          : Bytes(bytes.begin(), bytes.end()));
    if (!ParseDatagramHeader(*datagram)) continue;
    const SharedDatagram stored{datagram, *datagram};
    hosts[target]->ReceiveDatagrams(source, {&stored, 1}, /*is_multicast=*/false);
  }
  simulation.RunFor(100ms);
}

}  // namespace
}  // namespace flockfork::simulator

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  flockfork::simulator::RunInput(std::as_bytes(std::span(data, size)));
  return 0;
}
