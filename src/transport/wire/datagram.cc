#include "transport/wire/datagram.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>
#include <openssl/params.h>
#include <openssl/sha.h>

#include <algorithm>
#include <string_view>

#include "base/status.h"
#include "transport/wire/crypto_manager.h"

namespace flockfork {
namespace {

struct Field {
  size_t offset;
  size_t size;

  template <typename Byte>
  std::span<Byte> GetBytes(std::span<Byte> datagram) const {
    return datagram.subspan(offset, size);
  }
  uint64_t ReadValue(std::span<const std::byte> datagram) const {
    return ReadLittleEndian(GetBytes(datagram));
  }
  void WriteValue(std::span<std::byte> datagram, uint64_t value) const {
    WriteLittleEndian(GetBytes(datagram), value);
  }
};

constexpr Field kVersion{0, 1};
constexpr Field kRoute{1, 1};
constexpr Field kFirstReceiver{2, 2};
constexpr Field kRate{4, 2};
constexpr Field kSendTime{6, 4};
constexpr Field kKind{10, 1};
constexpr Field kGenerationTag{11, 5};
constexpr Field kSenderId{16, 12};
constexpr Field kSequence{28, 4};
constexpr size_t kAuthenticatedOffset = kKind.offset;
constexpr size_t kTrailerBytes = kAuthenticationTagBytes + kHopTagBytes;

static_assert(alignof(gcm_key_data) == 64);

constexpr double kRateUnit = 128 << 10;

// The GCM functions only read the manager's function table, so all threads can share one.
IMB_MGR* GetGcmManager() {
  static IMB_MGR* const kManager = CreateCryptoManager().release();
  return kManager;
}

std::array<uint8_t, 32> DeriveKey(GenerationSecret secret, DatagramKind kind,
                                  const SenderId& sender_id, std::string_view label) {
  Bytes info;
  AppendBytes(info, std::as_bytes(std::span(label)));
  AppendLittleEndian(info, kProtocolVersion, 1);
  AppendLittleEndian(info, static_cast<uint8_t>(kind), 1);
  AppendBytes(info, sender_id);

  static EVP_KDF* const kHkdf = EVP_KDF_fetch(nullptr, "HKDF", nullptr);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(kHkdf),
                                                                          EVP_KDF_CTX_free);
  char digest_name[] = "SHA256";
  const std::array parameters = {
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest_name, 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.key.data(), secret.key.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_SALT, secret.id.data(), secret.id.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_INFO, info.data(), info.size()),
      OSSL_PARAM_construct_end()};
  std::array<uint8_t, 32> key{};
  FF_CHECK(EVP_KDF_derive(context.get(), key.data(), key.size(), parameters.data()) == 1);
  return key;
}

// Another core has last used a frame's plaintext, and AES-GCM has few of its cache misses in flight
// at once. See journal/page-cpu-cost.md.
void PrefetchBytes(std::span<const std::byte> input, const std::byte* output) {
  constexpr size_t kCacheLineBytes = 64;
  for (size_t offset = 0; offset < input.size(); offset += kCacheLineBytes) {
    asm("prefetcht0 %0" : : "m"(input[offset]));
  }
  for (size_t offset = 0; offset < input.size(); offset += kCacheLineBytes) {
    asm("prefetchw %0" : : "m"(output[offset]));
  }
}

// Runs AES-GCM from `input` to `output`, one of which is the end of the payload of `datagram`.
void RunGcm(aes_gcm_enc_dec_t function, const gcm_key_data& key,
            std::span<const std::byte> datagram, std::span<const std::byte> input,
            std::byte* output, std::byte* tag) {
  FF_CHECK(kDatagramOverheadBytes + input.size() <= datagram.size());
  std::array<std::byte, 12> nonce{};
  std::ranges::copy(kSequence.GetBytes(datagram), nonce.begin());
  const auto associated_data =
      datagram.first(datagram.size() - kTrailerBytes - input.size()).subspan(kAuthenticatedOffset);
  PrefetchBytes(input, output);
  gcm_context_data context;
  function(&key, &context, reinterpret_cast<uint8_t*>(output),
           reinterpret_cast<const uint8_t*>(input.data()), input.size(),
           reinterpret_cast<uint8_t*>(nonce.data()),
           reinterpret_cast<const uint8_t*>(associated_data.data()), associated_data.size(),
           reinterpret_cast<uint8_t*>(tag), kAuthenticationTagBytes);
}

}  // namespace

GenerationTag ComputeGenerationTag(const GenerationSecret& secret) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(secret.id.data(), secret.id.size(), digest.data());
  return ReadLittleEndian(std::as_bytes(std::span(digest)).first(kGenerationTag.size));
}

std::optional<DatagramHeader> ParseDatagramHeader(std::span<const std::byte> datagram) {
  if (datagram.size() <= kDatagramOverheadBytes ||
      kVersion.ReadValue(datagram) != kProtocolVersion) {
    return std::nullopt;
  }
  DatagramHeader header{
      .hop = {.route = static_cast<Route>(kRoute.ReadValue(datagram)),
              .first_receiver = static_cast<uint16_t>(kFirstReceiver.ReadValue(datagram)),
              .rate = static_cast<double>(kRate.ReadValue(datagram)) * kRateUnit,
              .send_time_us = static_cast<uint32_t>(kSendTime.ReadValue(datagram))},
      .kind = static_cast<DatagramKind>(kKind.ReadValue(datagram)),
      .generation_tag = kGenerationTag.ReadValue(datagram),
      .sequence = static_cast<Sequence>(kSequence.ReadValue(datagram))};
  std::ranges::copy(kSenderId.GetBytes(datagram), header.sender_id.begin());
  if (header.hop.route > Route::kForwardRepair || header.kind > DatagramKind::kUnicastStream) {
    return std::nullopt;
  }
  return header;
}

void WriteHopHeader(const HopHeader& hop, std::span<std::byte> datagram) {
  kRoute.WriteValue(datagram, static_cast<uint8_t>(hop.route));
  kFirstReceiver.WriteValue(datagram, hop.first_receiver);
  kRate.WriteValue(datagram,
                   std::min<uint64_t>(static_cast<uint64_t>(hop.rate / kRateUnit), 0xffff));
  kSendTime.WriteValue(datagram, hop.send_time_us);
}

DatagramCipher::DatagramCipher(const GenerationSecret& secret, DatagramKind kind,
                               const SenderId& sender_id)
    : kind_(kind),
      generation_tag_(ComputeGenerationTag(secret)),
      sender_id_(sender_id),
      key_(std::make_shared<gcm_key_data>()) {
  IMB_AES256_GCM_PRE(GetGcmManager(),
                     DeriveKey(secret, kind, sender_id, "flockfork datagram").data(), key_.get());
}

void DatagramCipher::SealDatagram(Sequence sequence, std::span<const std::byte> plaintext,
                                  std::span<std::byte> datagram) const {
  kVersion.WriteValue(datagram, kProtocolVersion);
  WriteHopHeader({}, datagram);
  kKind.WriteValue(datagram, static_cast<uint8_t>(kind_));
  kGenerationTag.WriteValue(datagram, generation_tag_);
  std::ranges::copy(sender_id_, kSenderId.GetBytes(datagram).begin());
  kSequence.WriteValue(datagram, sequence);
  RunGcm(GetGcmManager()->gcm256_enc, *key_, datagram, plaintext,
         GetPayload(datagram).last(plaintext.size()).data(), datagram.last(kTrailerBytes).data());
  WriteLittleEndian(datagram.last(kHopTagBytes), 0);
}

bool DatagramCipher::OpenDatagram(std::span<const std::byte> datagram,
                                  std::span<std::byte> plaintext) const {
  std::array<std::byte, kAuthenticationTagBytes> expected_tag{};
  RunGcm(GetGcmManager()->gcm256_dec, *key_, datagram, GetPayload(datagram).last(plaintext.size()),
         plaintext.data(), expected_tag.data());
  return CRYPTO_memcmp(expected_tag.data(), datagram.last(kTrailerBytes).data(),
                       kAuthenticationTagBytes) == 0;
}

HopAuthenticator::HopAuthenticator(const GenerationSecret& secret) {
  constexpr size_t kKeyBytes = 16;
  static EVP_MAC* const kSipHash = EVP_MAC_fetch(nullptr, "SIPHASH", nullptr);
  FF_CHECK(kSipHash != nullptr);
  context_.reset(EVP_MAC_CTX_new(kSipHash), EVP_MAC_CTX_free);
  const auto key = DeriveKey(secret, DatagramKind::kControl, {}, "flockfork hop");
  FF_CHECK(EVP_MAC_init(context_.get(), key.data(), kKeyBytes, nullptr) == 1);
}

uint64_t HopAuthenticator::ComputeTag(Endpoint destination,
                                      std::span<const std::byte> datagram) const {
  constexpr Field kAddress{kDatagramHeaderBytes, 4};
  constexpr Field kPort{kDatagramHeaderBytes + 4, 2};
  std::array<std::byte, kPort.offset + kPort.size> input{};
  std::ranges::copy(datagram.first(kDatagramHeaderBytes), input.begin());
  kAddress.WriteValue(input, destination.ipv4_address);
  kPort.WriteValue(input, destination.port);
  std::array<uint8_t, 16> tag{};
  size_t tag_bytes = 0;
  FF_CHECK(EVP_MAC_init(context_.get(), nullptr, 0, nullptr) == 1 &&
           EVP_MAC_update(context_.get(), reinterpret_cast<uint8_t*>(input.data()), input.size()) ==
               1 &&
           EVP_MAC_final(context_.get(), tag.data(), &tag_bytes, tag.size()) == 1);
  return ReadLittleEndian(std::as_bytes(std::span(tag)).first(kHopTagBytes));
}

void HopAuthenticator::WriteTag(Endpoint destination, std::span<std::byte> datagram) const {
  WriteLittleEndian(datagram.last(kHopTagBytes), ComputeTag(destination, datagram));
}

bool HopAuthenticator::VerifyTag(Endpoint destination, std::span<const std::byte> datagram) const {
  return ReadLittleEndian(datagram.last(kHopTagBytes)) == ComputeTag(destination, datagram);
}

}  // namespace flockfork
