#include "genomics/duplicates/signature.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

namespace flockfork {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

// A signature's first number is library_index * kKindCount plus one of these.
enum SignatureKind : uint8_t { kSingleRead, kEndOfPair, kPair, kKindCount };

constexpr size_t kMaxVarintBytes = 10;
constexpr size_t kMaxScalarFieldCount = 8;

}  // namespace

void AppendSignature(const Signature& signature, std::string& bytes) {
  const size_t offset = bytes.size();
  bytes.resize(offset + (kMaxScalarFieldCount + signature.record_keys.size()) * kMaxVarintBytes);
  auto* const begin = reinterpret_cast<uint8_t*>(bytes.data());
  uint8_t* end = begin + offset;
  const SetKey& key = signature.key;
  const auto write_number = [&end](uint64_t value) {
    end = CodedOutputStream::WriteVarint64ToArray(value, end);
  };
  const auto write_position = [&](uint64_t value) {
    write_number(WireFormatLite::ZigZagEncode64(static_cast<int64_t>(value - key.first_end)));
  };
  const SignatureKind end_kind = signature.is_end_of_pair ? kEndOfPair : kSingleRead;
  write_number(uint64_t{key.library_index} * kKindCount + (key.IsPair() ? kPair : end_kind));
  write_number(key.first_end);
  if (!signature.is_end_of_pair) {
    const SetMember& member = signature.best_member;
    write_number(member.template_id);
    end = std::ranges::copy(ViewBytes(member.cluster), end).out;
    end = std::ranges::copy(ViewBytes(member.score), end).out;
    write_number(signature.record_keys.size());
    std::ranges::for_each(signature.record_keys, write_position);
  }
  if (key.IsPair()) {
    write_position(key.second_end);
    write_number(signature.other_clusters.size());
  }
  bytes.resize(end - begin);
  if (key.IsPair()) bytes += ViewBytes(signature.other_clusters);
}

void TakeSignature(std::string_view& bytes, Signature& signature) {
  CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()),
                         static_cast<int>(bytes.size()));
  SetKey& key = signature.key;
  const auto read_number = [&input] {
    uint64_t value = 0;
    FF_CHECK(input.ReadVarint64(&value));  // The block's checksum has been verified.
    return value;
  };
  const auto read_position = [&] {
    return key.first_end + WireFormatLite::ZigZagDecode64(read_number());
  };
  const uint64_t first_number = read_number();
  key = {.first_end = read_number(),
         .library_index = static_cast<uint32_t>(first_number / kKindCount)};
  signature.is_end_of_pair = first_number % kKindCount == kEndOfPair;
  if (!signature.is_end_of_pair) {
    SetMember& member = signature.best_member;
    member.template_id = read_number();
    input.ReadRaw(&member.cluster, sizeof member.cluster);
    input.ReadRaw(&member.score, sizeof member.score);
    signature.record_keys.resize(read_number());
    std::ranges::generate(signature.record_keys, read_position);
  }
  size_t cluster_count = 0;
  if (first_number % kKindCount == kPair) {
    key.second_end = read_position();
    cluster_count = read_number();
  }
  bytes.remove_prefix(input.CurrentPosition());
  CopyBytes(TakePrefix(bytes, cluster_count * sizeof(Cluster)), signature.other_clusters);
}

}  // namespace flockfork
