#include "transport/wire/datagram.h"

#include <gtest/gtest.h>

#include "transport/wire/control_message_reader.h"

namespace flockfork {
namespace {

constexpr GenerationSecret kSecret{.id = {1}, .key = {2}};
constexpr SenderId kSenderId{std::byte{3}};
constexpr size_t kHopHeaderBytes = 10;
constexpr size_t kPayloadBytes = 100;

Bytes SealDatagram(const DatagramCipher& cipher, Sequence sequence) {
  Bytes datagram(kDatagramOverheadBytes + kPayloadBytes, std::byte{0x5a});
  cipher.SealDatagram(sequence, datagram);
  return datagram;
}

TEST(DatagramTest, SurvivesAChangeOfTheHopHeader) {
  const DatagramCipher cipher(kSecret, DatagramKind::kGroupStream, kSenderId);
  Bytes datagram = SealDatagram(cipher, 77);
  WriteHopHeader({.route = Route::kForward, .first_receiver = 9, .send_time_us = 5}, datagram);

  const DatagramHeader header = ParseDatagramHeader(datagram).value();
  EXPECT_EQ(header.hop.route, Route::kForward);
  EXPECT_EQ(header.hop.first_receiver, 9);
  EXPECT_EQ(header.hop.send_time_us, 5);
  EXPECT_EQ(header.generation_tag, ComputeGenerationTag(kSecret));
  EXPECT_EQ(header.sender_id, kSenderId);
  EXPECT_EQ(header.sequence, 77);
  Bytes plaintext;
  ASSERT_TRUE(cipher.OpenDatagram(datagram, plaintext));
  EXPECT_EQ(plaintext, Bytes(kPayloadBytes, std::byte{0x5a}));
}

TEST(DatagramTest, RejectsEveryOtherChangeAndEveryTruncation) {
  const DatagramCipher cipher(kSecret, DatagramKind::kGroupStream, kSenderId);
  const HopAuthenticator authenticator(kSecret);
  constexpr Endpoint kDestination{1, 2};
  Bytes original = SealDatagram(cipher, 1);
  authenticator.WriteTag(kDestination, original);
  EXPECT_TRUE(HopAuthenticator(kSecret).VerifyTag(kDestination, original));
  EXPECT_TRUE(authenticator.VerifyTag(kDestination, original));
  EXPECT_FALSE(authenticator.VerifyTag({3, 2}, original));
  EXPECT_FALSE(HopAuthenticator({.id = kSecret.id}).VerifyTag(kDestination, original));
  Bytes plaintext;
  for (size_t index = 0; index < original.size(); ++index) {
    Bytes datagram = original;
    datagram[index] ^= std::byte{1};
    const bool is_hop_byte = index < kHopHeaderBytes || index >= original.size() - kHopTagBytes;
    EXPECT_FALSE(is_hop_byte ? authenticator.VerifyTag(kDestination, datagram)
                             : cipher.OpenDatagram(datagram, plaintext))
        << "index=" << index;
    const auto truncated = std::span(original).first(index);
    EXPECT_FALSE(ParseDatagramHeader(truncated) && cipher.OpenDatagram(truncated, plaintext));
  }
}

TEST(DatagramTest, RejectsAnotherVersion) {
  Bytes datagram = SealDatagram(DatagramCipher(kSecret, DatagramKind::kControl, kSenderId), 1);
  datagram[0] = std::byte{kProtocolVersion + 1};
  EXPECT_FALSE(ParseDatagramHeader(datagram));
}

TEST(DatagramTest, KeyDependsOnGenerationKindAndSender) {
  const Bytes datagram =
      SealDatagram(DatagramCipher(kSecret, DatagramKind::kControl, kSenderId), 1);
  Bytes plaintext;
  for (const DatagramCipher& cipher : {
           DatagramCipher({.id = {9}, .key = kSecret.key}, DatagramKind::kControl, kSenderId),
           DatagramCipher({.id = kSecret.id, .key = {9}}, DatagramKind::kControl, kSenderId),
           DatagramCipher(kSecret, DatagramKind::kGroupStream, kSenderId),
           DatagramCipher(kSecret, DatagramKind::kControl, {}),
       }) {
    EXPECT_FALSE(cipher.OpenDatagram(datagram, plaintext));
  }
}

TEST(DatagramTest, EqualPlaintextsHaveDifferentCiphertexts) {
  const DatagramCipher cipher(kSecret, DatagramKind::kControl, kSenderId);
  Bytes first = SealDatagram(cipher, 1);
  Bytes second = SealDatagram(cipher, 2);
  EXPECT_FALSE(
      std::ranges::equal(DatagramCipher::GetPayload(first), DatagramCipher::GetPayload(second)));
}

TEST(ReplayWindowTest, AcceptsEachSequenceNumberOnceInAnyOrder) {
  ReplayWindow window;
  for (const Sequence sequence : {5, 3, 4, 100'000, 99'000}) {
    EXPECT_TRUE(window.AcceptSequence(sequence)) << sequence;
    EXPECT_FALSE(window.AcceptSequence(sequence)) << sequence;
  }
  EXPECT_FALSE(window.AcceptSequence(5));
}

}  // namespace
}  // namespace flockfork
