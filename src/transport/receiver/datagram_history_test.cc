#include "transport/receiver/datagram_history.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace flockfork {
namespace {

using testing::ElementsAre;

constexpr size_t kDatagramBytes = 32 << 10;

void AddDatagram(DatagramHistory& history, Sequence sequence) {
  Bytes datagram(kDatagramBytes);
  WriteLittleEndian(std::span(datagram).last(4), sequence);
  history.AddDatagram(sequence, datagram);
}

// Returns the sequence numbers in the contents of the datagrams that are found.
std::vector<Sequence> FindSequences(DatagramHistory& history, Sequence first, uint32_t count) {
  proto::RepairRequest request;
  proto::SequenceRange& range = *request.add_ranges();
  range.set_first(first);
  range.set_count(count);
  std::vector<Sequence> sequences;
  for (const SealedDatagram datagram : history.FindDatagrams(request)) {
    sequences.push_back(ReadLittleEndian(datagram.last(4)));
  }
  return sequences;
}

TEST(DatagramHistoryTest, FindsDatagramsThatArrivedInAnyOrder) {
  DatagramHistory history;
  for (const Sequence sequence : {4'000'000'900U, 4'000'000'002U, 4'000'000'000U}) {
    AddDatagram(history, sequence);
  }
  EXPECT_THAT(FindSequences(history, 4'000'000'000, UINT32_MAX),
              ElementsAre(4'000'000'000, 4'000'000'002, 4'000'000'900));
}

TEST(DatagramHistoryTest, TrimKeepsALaterDatagramThatArrivedFirst) {
  DatagramHistory history;
  AddDatagram(history, 100);
  for (Sequence sequence = 0; sequence < 50; ++sequence) AddDatagram(history, sequence);
  history.DiscardDatagramsBefore(49);
  AddDatagram(history, 48);
  EXPECT_THAT(FindSequences(history, 0, 200), ElementsAre(49, 100));
}

TEST(DatagramHistoryTest, DiscardsTheOldestDatagramsAtItsSizeLimit) {
  constexpr Sequence kCapacity = DatagramHistory::kMaxBytes / kDatagramBytes;
  DatagramHistory history;
  for (Sequence sequence = 0; sequence < 2 * kCapacity; ++sequence) AddDatagram(history, sequence);
  EXPECT_THAT(FindSequences(history, 0, kCapacity + 2), ElementsAre(kCapacity, kCapacity + 1));
}

}  // namespace
}  // namespace flockfork
