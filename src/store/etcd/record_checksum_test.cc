#include "etcd_member/record_checksum.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "store/schema.h"
#include "store/testing/test_etcd.h"

namespace flockfork {
namespace {

etcd::KeyValue MakeEntry(const std::string& value) {
  etcd::KeyValue entry;
  entry.set_key(GetRecordKey("f"));
  entry.set_value(value);
  return entry;
}

std::string MakeStoredValue() {
  return MakeRecordPut(GetRecordKey("f"), MakeTestRecord("f", 2)).put().value();
}

TEST(RecordChecksumTest, MatchesTheDocumentedExample) {
  EXPECT_EQ(absl::BytesToHexString(MakeRecordPut(kPoolKey, proto::PoolRecord()).put().value()),
            "08ffffffffa0c4fc9e100801");
}

TEST(RecordChecksumTest, ExposesEachChangedBit) {
  const std::string value = MakeStoredValue();
  ASSERT_OK(DecodeRecord<proto::ForkRecord>(MakeEntry(value)).status());
  for (size_t bit_index = 0; bit_index < 8 * value.size(); ++bit_index) {
    std::string damaged_value = value;
    char& byte = damaged_value[bit_index / 8];
    byte = static_cast<char>(byte ^ (1 << bit_index % 8));
    EXPECT_TRUE(
        absl::IsDataLoss(DecodeRecord<proto::ForkRecord>(MakeEntry(damaged_value)).status()))
        << bit_index;
  }
}

// Releases before 0.5 only parse and serialize.
TEST(RecordChecksumTest, EarlierReleaseReadsAndRewritesARecord) {
  proto::ForkRecord record;
  ASSERT_TRUE(record.ParseFromString(MakeStoredValue()));
  EXPECT_EQ(record.SerializeAsString(), EncodeRecord(MakeTestRecord("f", 2)));
  record.set_label("changed");
  EXPECT_EQ(
      GetValue(DecodeRecord<proto::ForkRecord>(MakeEntry(record.SerializeAsString()))).label(),
      "changed");
}

}  // namespace
}  // namespace flockfork
