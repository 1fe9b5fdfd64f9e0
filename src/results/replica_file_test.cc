#include "results/replica_file.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "base/file_io.h"
#include "base/text_file.h"
#include "results/log_store.h"
#include "results/testing/test_pool.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

class ReplicaFileTest : public ::testing::Test {
 protected:
  proto::StoredResult WriteReplica(const std::string& text) {
    auto writer =
        GetValue(ReplicaWriter::Create(*directory_, MakeStoredResult("f", 1, {}).key(), 0));
    for (size_t offset = 0; offset < text.size(); offset += kChunkBytes) {
      const std::string chunk = text.substr(offset, kChunkBytes);
      EXPECT_OK(writer.Append(std::as_bytes(std::span(chunk))));
    }
    return MakeStoredResult("f", 1, GetValue(writer.Commit()));
  }

  absl::StatusOr<std::string> ReadRange(const proto::StoredResult& result, size_t offset,
                                        size_t size) {
    std::string text;
    FF_RETURN_IF_ERROR(ReadReplicaFile(*directory_, result, offset, size, [&](auto bytes) {
      text.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
      return absl::OkStatus();
    }));
    return text;
  }

  fs::path GetPath(const proto::StoredResult& result) const {
    return path_ / "forks/f" / GetReplicaFileName(1, result.record().digest());
  }

  TemporaryDirectory temporary_;
  const fs::path path_ = temporary_.GetPath();
  std::unique_ptr<DataDirectory> directory_ = GetValue(DataDirectory::Open(path_, 0));
};

TEST_F(ReplicaFileTest, ReadsEveryRangeBetweenBlockAndChunkBoundaries) {
  const std::string text = MakeRandomBytes(2 * kChunkBytes + 5);
  const proto::StoredResult result = WriteReplica(text);
  const std::vector<size_t> offsets = {
      0, 1, kReplicaBlockBytes - 1, kReplicaBlockBytes, kChunkBytes, kChunkBytes + 1, text.size()};
  for (const size_t start : offsets) {
    for (const size_t end : offsets) {
      if (end < start) continue;
      EXPECT_TRUE(GetValue(ReadRange(result, start, end - start)) ==
                  text.substr(start, end - start))
          << "start=" << start << " end=" << end;
    }
  }
  EXPECT_EQ(ReadRange(result, 1, text.size()).status().code(), absl::StatusCode::kOutOfRange);
}

// The example in docs/stored-formats.md.
TEST_F(ReplicaFileTest, KeepsItsFormat) {
  EXPECT_EQ(absl::BytesToHexString(GetValue(ReadTextFile(GetPath(WriteReplica("123456789"))))),
            "4646524553554c54"
            "01000000"
            "00000100"
            "0900000000000000"
            "26599c2724b1a76bad715cfb2de5ebb2d80b75c9becbc77d664a8de1078d0c94"
            "313233343536373839"
            "fa3919dfbbc95d99");
}

TEST_F(ReplicaFileTest, DetectsAFlippedBitInEachPartOfTheFile) {
  const std::string text = MakeRandomBytes(kReplicaBlockBytes + 100);
  const size_t file_size = fs::file_size(GetPath(WriteReplica(text)));
  for (const size_t offset : {0UL, 8UL, 16UL, 30UL, 56UL, 56 + kReplicaBlockBytes, file_size - 9}) {
    const proto::StoredResult result = WriteReplica(text);
    FlipFileByte(GetPath(result), offset);
    EXPECT_EQ(ReadRange(result, 0, text.size()).status().code(), absl::StatusCode::kDataLoss)
        << "offset=" << offset;
    EXPECT_EQ(directory_->TakeDamageReports().size(), 1);
  }
}

TEST_F(ReplicaFileTest, DetectsTruncationAndAZeroedBlock) {
  const proto::StoredResult result = WriteReplica(MakeRandomBytes(kReplicaBlockBytes));
  const size_t file_size = fs::file_size(GetPath(result));
  fs::resize_file(GetPath(result), 56);
  EXPECT_EQ(ReadRange(result, 0, 1).status().code(), absl::StatusCode::kDataLoss);
  fs::resize_file(GetPath(result), file_size);
  EXPECT_THAT(ReadRange(result, 0, 1).status().ToString(), HasSubstr("wrong checksum at offset 0"));
}

TEST_F(ReplicaFileTest, LogKeepsTheFirstAndLastBytesOfOutputBeyondItsLimit) {
  const auto store_output = [this](const std::string& output) {
    const auto log = GetValue(CloneLog::Create(*directory_, "f", /*limit_bytes=*/8));
    EXPECT_OK(log->Assign(1, 1));
    EXPECT_OK(WriteFully(log->GetFd(), std::as_bytes(std::span(output))));
    log->Finish();
    return GetValue(ReadTextFile(path_ / "forks/f/log-1-1"));
  };
  EXPECT_EQ(store_output("headtail"), "headtail");
  EXPECT_EQ(store_output("head" + std::string(1'000'000, 'x') + "tail"),
            "head\n[flockfork: 1000000 bytes omitted; raise max_log_mib to keep them]\ntail");
}

TEST_F(ReplicaFileTest, LogExistsOnlyOnceItIsAssigned) {
  GetValue(CloneLog::Create(*directory_, "f", /*limit_bytes=*/100));
  EXPECT_TRUE(fs::is_empty(path_ / "temporary"));
  EXPECT_TRUE(directory_->ListForks().empty());
  ASSERT_OK(GetValue(CloneLog::Create(*directory_, "f", /*limit_bytes=*/100))->Assign(3, 2));
  EXPECT_OK(OpenLog(*directory_, "f", 3, 2).status());
  EXPECT_EQ(OpenLog(*directory_, "f", 3, 1).status().code(), absl::StatusCode::kNotFound);
  EXPECT_EQ(directory_->DeleteFork("..").code(), absl::StatusCode::kNotFound);
}

TEST_F(ReplicaFileTest, DataDirectoryNamesAFullDiskAndAnotherFormatVersion) {
  EXPECT_EQ(GetValue(DataDirectory::Open(path_, UINT64_MAX))->CheckDiskSpace().code(),
            absl::StatusCode::kResourceExhausted);
  ASSERT_OK(WriteTextFile(path_ / "format-version", "2\n"));
  EXPECT_THAT(DataDirectory::Open(path_, 0).status().ToString(),
              HasSubstr("has format version 2, but this flockforkd reads version 1"));
}

TEST(ChunkCodecTest, CompressesOnlyDataThatShrinks) {
  for (const bool is_text : {true, false}) {
    const std::string data = is_text ? std::string(kChunkBytes, 'A') : MakeRandomBytes(kChunkBytes);
    proto::Chunk chunk;
    ChunkEncoder().Encode(std::as_bytes(std::span(data)), chunk);
    EXPECT_EQ(chunk.is_compressed(), is_text);
    ChunkDecoder decoder;
    EXPECT_TRUE(
        std::ranges::equal(GetValue(decoder.Decode(chunk)), std::as_bytes(std::span(data))));
  }
}

}  // namespace
}  // namespace flockfork
