#include "results/replica_file.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "base/file_io.h"
#include "base/text_file.h"
#include "results/clone_log.h"
#include "results/testing/test_pool.h"

// The inodes that this thread has fsynced, with their sizes at that time, while it is set.
static thread_local std::map<ino_t, off_t>* synced_sizes = nullptr;

extern "C" int fsync(int fd) {  // NOLINT(readability-identifier-naming)
  struct stat status {};
  if (synced_sizes != nullptr && fstat(fd, &status) == 0)
    (*synced_sizes)[status.st_ino] = status.st_size;
  return static_cast<int>(syscall(SYS_fsync, fd));
}

namespace flockfork {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

std::string MakeRandomBases(size_t size) {
  std::string text = MakeRandomBytes(size);
  for (char& byte : text) byte = "ACGT"[byte & 3];
  return text;
}

class ReplicaFileTest : public ::testing::Test {
 protected:
  proto::ResultReference WriteReplica(const std::string& text, bool should_compress = true) {
    auto writer = GetValue(
        ReplicaWriter::Create(*directory_, MakeResultReference("f", 1, {}).key(), digest_kind_));
    for (size_t offset = 0; offset < text.size(); offset += kChunkBytes) {
      const std::string chunk = text.substr(offset, kChunkBytes);
      const auto bytes = std::as_bytes(std::span(chunk));
      EXPECT_OK(
          writer.AppendChunk(should_compress ? ChunkEncoder().Encode(bytes) : EncodedChunk{bytes}));
    }
    return MakeResultReference("f", 1, GetValue(writer.CommitReplica()));
  }

  absl::StatusOr<std::string> ReadRange(const proto::ResultReference& result, size_t offset,
                                        size_t size) {
    std::string text;
    const auto append = [&](std::span<const std::byte> bytes) {
      text.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
      return absl::OkStatus();
    };
    FF_RETURN_IF_ERROR(
        ReadReplicaFile(*directory_, result, offset, size, CreateDecodingConsumer(append)));
    return text;
  }

  // Reads the range between each pair of `offsets`.
  void ExpectRangesMatch(const proto::ResultReference& result, const std::string& text,
                         const std::vector<size_t>& offsets) {
    for (const size_t start : offsets) {
      for (const size_t end : offsets) {
        if (end < start) continue;
        EXPECT_TRUE(GetValue(ReadRange(result, start, end - start)) ==
                    text.substr(start, end - start))
            << "start=" << start << " end=" << end;
      }
    }
  }

  fs::path GetPath(const proto::ResultReference& result) const {
    return path_ / "forks/f" / GetReplicaFileName(1, result.record().digest());
  }

  proto::ResultRecord::DigestKind digest_kind_ = proto::ResultRecord::CHUNK_HASHES;
  TemporaryDirectory temporary_;
  const fs::path path_ = temporary_.GetPath();
  std::unique_ptr<DataDirectory> directory_ = GetValue(DataDirectory::Open(path_, 0));
};

TEST_F(ReplicaFileTest, ReadsEveryRangeBetweenBlockAndChunkBoundaries) {
  const std::string text = MakeRandomBytes(2 * kChunkBytes + 5);
  const proto::ResultReference result = WriteReplica(text);
  const std::vector<size_t> offsets = {
      0, 1, kReplicaBlockBytes - 1, kReplicaBlockBytes, kChunkBytes, kChunkBytes + 1, text.size()};
  ExpectRangesMatch(result, text, offsets);
  EXPECT_EQ(ReadRange(result, 1, text.size()).status().code(), absl::StatusCode::kOutOfRange);
}

TEST_F(ReplicaFileTest, ReadsRangesOfCompressedAndRawChunks) {
  const std::string text =
      MakeRandomBases(kChunkBytes) + MakeRandomBytes(kChunkBytes) + MakeRandomBases(100'000);
  const proto::ResultReference result = WriteReplica(text);
  EXPECT_LT(fs::file_size(GetPath(result)), kChunkBytes * 3 / 2);
  const std::vector<size_t> offsets = {0, 1, kChunkBytes, 2 * kChunkBytes + 1, text.size()};
  ExpectRangesMatch(result, text, offsets);
}

TEST_F(ReplicaFileTest, DecodesTheChunksThatFitAndVerifiesTheirChecksums) {
  const std::string text =
      MakeRandomBases(kChunkBytes) + MakeRandomBytes(kChunkBytes) + MakeRandomBases(100'000);
  const proto::ResultReference result = WriteReplica(text);
  std::string bytes(2 * kChunkBytes + 1, '\0');
  const auto decode_chunks = [&](uint64_t offset) {
    return DecodeReplicaChunks(*directory_, result, offset,
                               std::as_writable_bytes(std::span(bytes)));
  };
  for (const size_t offset : {0UL, kChunkBytes}) {
    const size_t size_bytes = GetValue(decode_chunks(offset));
    EXPECT_TRUE(bytes.substr(0, size_bytes) == text.substr(offset, 2 * kChunkBytes)) << offset;
  }
  FlipFileByte(GetPath(result), kChunkBytes);
  EXPECT_TRUE(absl::IsDataLoss(decode_chunks(0).status()));
}

TEST_F(ReplicaFileTest, DigestDoesNotDependOnCompression) {
  const std::string text = MakeRandomBases(kChunkBytes + 100'000);
  EXPECT_EQ(WriteReplica(text).record().digest(),
            WriteReplica(text, /*should_compress=*/false).record().digest());
}

TEST_F(ReplicaFileTest, DetectsDamageToCompressedFile) {
  const std::string text = MakeRandomBases(kChunkBytes + 100'000);
  const proto::ResultReference result = WriteReplica(text);
  const std::string intact_bytes = GetValue(ReadTextFile(GetPath(result)));
  const size_t table_offset = intact_bytes.size() - 2 * sizeof(uint64_t);
  const auto overwrite = [&](size_t offset, const std::string& bytes) {
    return std::string(intact_bytes).replace(offset, bytes.size(), bytes);
  };
  const uint64_t first_block_end = 56 + kReplicaBlockBytes + 8;
  std::vector<std::string> damaged_files = {
      intact_bytes.substr(0, 60),
      intact_bytes.substr(0, intact_bytes.size() - 8),
      intact_bytes + "x",
      overwrite(8, "\1"),
      overwrite(1000, "damage"),
      overwrite(table_offset, {reinterpret_cast<const char*>(&first_block_end), 8})};
  for (size_t offset = table_offset; offset < intact_bytes.size(); ++offset) {
    damaged_files.push_back(overwrite(offset, {static_cast<char>(intact_bytes[offset] ^ 1)}));
  }
  for (const std::string& bytes : damaged_files) {
    ASSERT_OK(WriteTextFile(GetPath(result), bytes));
    // Without decoding, as a host serves it.
    const absl::Status status = ReadReplicaFile(*directory_, result, 0, kChunkBytes,
                                                [](EncodedChunk) { return absl::OkStatus(); });
    EXPECT_EQ(status.code(), absl::StatusCode::kDataLoss) << &bytes - damaged_files.data();
  }
}

// The example in docs/stored-formats.md.
TEST_F(ReplicaFileTest, KeepsItsFormat) {
  EXPECT_EQ(absl::BytesToHexString(GetValue(ReadTextFile(GetPath(WriteReplica("123456789"))))),
            "4646524553554c54"
            "03000000"
            "00000100"
            "0900000000000000"
            "99ba29e1c0c2a6dcdbb690c1bec2e1035d26b503182541d7991e7b420a8c367b"
            "313233343536373839"
            "fa3919dfbbc95d99"
            "15e2b0d3c33891ebb0f1ef609ec419420c20e320ce94c65fbc8c3312448eb225"
            "4900000000000000");
  digest_kind_ = proto::ResultRecord::BLOCK_CHECKSUMS;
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
    const proto::ResultReference result = WriteReplica(text);
    FlipFileByte(GetPath(result), offset);
    EXPECT_EQ(ReadRange(result, 0, text.size()).status().code(), absl::StatusCode::kDataLoss)
        << "offset=" << offset;
    EXPECT_EQ(directory_->TakeDamageReports().size(), 1);
  }
}

TEST_F(ReplicaFileTest, ResultsThatEndInTheirOwnChecksumHaveDifferentDigests) {
  const auto append_checksum = [](const std::string& text) {
    const uint64_t checksum = ComputeChecksums(0, std::as_bytes(std::span(text))).at(0);
    return text + std::string(reinterpret_cast<const char*>(&checksum), sizeof checksum);
  };
  const std::string text = append_checksum("attempt 2");
  const proto::ResultReference result = WriteReplica(text);
  WriteReplica(append_checksum("attempt 1"));
  EXPECT_EQ(GetValue(ReadRange(result, 0, text.size())), text);
}

TEST_F(ReplicaFileTest, RangeReadDetectsIntactBlocksOfAnotherResultInEveryFormat) {
  for (const auto kind :
       {proto::ResultRecord::CHUNK_HASHES, proto::ResultRecord::BLOCK_CHECKSUMS}) {
    digest_kind_ = kind;
    const proto::ResultReference result = WriteReplica(MakeRandomBytes(3 * kChunkBytes, 1));
    const std::string other_bytes =
        GetValue(ReadTextFile(GetPath(WriteReplica(MakeRandomBytes(3 * kChunkBytes, 2)))));
    // The second size also replaces the hashes.
    for (const size_t size : {kChunkBytes * 5 / 2, other_bytes.size()}) {
      std::string bytes = GetValue(ReadTextFile(GetPath(result)));
      bytes.replace(sizeof(ReplicaHeader), size, other_bytes, sizeof(ReplicaHeader), size);
      ASSERT_OK(WriteTextFile(GetPath(result), bytes));
      EXPECT_TRUE(absl::IsDataLoss(ReadRange(result, kChunkBytes + 1, 10).status())) << kind;
    }
  }
}

TEST_F(ReplicaFileTest, PublicationOrConfirmationCancelsAPendingDeletion) {
  const fs::path path = GetPath(WriteReplica("text"));
  ASSERT_OK(directory_->DeleteFileIf("f", path.filename(),
                                     [&] { return WriteReplica("text").has_key(); }));
  ASSERT_OK(directory_->DeleteFileIf(
      "f", path.filename(), [&] { return directory_->ConfirmFile("f", path.filename()).ok(); }));
  EXPECT_TRUE(fs::exists(path));
  ASSERT_OK(directory_->DeleteFileIf("f", path.filename(), [] { return true; }));
  EXPECT_FALSE(fs::exists(path));
}

TEST_F(ReplicaFileTest, DetectsTruncationAndAZeroedBlock) {
  const proto::ResultReference result = WriteReplica(MakeRandomBytes(kReplicaBlockBytes));
  std::string bytes = GetValue(ReadTextFile(GetPath(result)));
  fs::resize_file(GetPath(result), 56);
  EXPECT_EQ(ReadRange(result, 0, 1).status().code(), absl::StatusCode::kDataLoss);
  std::fill_n(bytes.begin() + 56, GetSizeWithChecksums(kReplicaBlockBytes), 0);
  ASSERT_OK(WriteTextFile(GetPath(result), bytes));
  EXPECT_THAT(ReadRange(result, 0, 1).status().ToString(), HasSubstr("wrong checksum at offset 0"));
}

TEST_F(ReplicaFileTest, LogKeepsTheFirstAndLastBytesOfOutputBeyondItsLimit) {
  const auto store_output = [this](const std::string& output) {
    const auto log = GetValue(CloneLog::Create(*directory_, "f", /*limit_bytes=*/8));
    EXPECT_OK(log->AssignAttempt(1, 1));
    EXPECT_OK(WriteFully(log->GetFd(), std::as_bytes(std::span(output))));
    log->FinishLog();
    return GetValue(ReadTextFile(path_ / "forks/f/log-1-1"));
  };
  EXPECT_EQ(store_output("headtail"), "headtail");
  EXPECT_EQ(store_output("head" + std::string(1'000'000, 'x') + "tail"),
            "head\n[flockfork: 1000000 bytes omitted; raise max_log_mib to keep them]\ntail");
}

TEST_F(ReplicaFileTest, FinishedLogIsFsynced) {
  const auto log = GetValue(CloneLog::Create(*directory_, "f", /*limit_bytes=*/100));
  ASSERT_OK(log->AssignAttempt(1, 1));
  ASSERT_EQ(write(log->GetFd(), "output", 6), 6);
  std::map<ino_t, off_t> sizes;
  synced_sizes = &sizes;
  log->FinishLog();
  synced_sizes = nullptr;
  struct stat status {};
  ASSERT_EQ(stat((path_ / "forks/f/log-1-1").c_str(), &status), 0);
  EXPECT_EQ(sizes[status.st_ino], 6);
}

TEST_F(ReplicaFileTest, LogCountsTheBytesThatWouldBreakTheDiskLimit) {
  directory_ = GetValue(DataDirectory::Open(path_, /*min_free_bytes=*/UINT64_MAX));
  const auto log = GetValue(CloneLog::Create(*directory_, "f", /*limit_bytes=*/100));
  ASSERT_OK(log->AssignAttempt(1, 1));
  ASSERT_EQ(write(log->GetFd(), "output", 6), 6);
  log->FinishLog();
  EXPECT_EQ(GetValue(ReadTextFile(path_ / "forks/f/log-1-1")),
            "\n[flockfork: 6 bytes omitted; the host's disk could not store them]\n");
}

// A full XFS or a Btrfs quota would refuse the directory's new creation.
TEST_F(ReplicaFileTest, StartEmptiesTheTemporaryDirectoryWithoutReplacingIt) {
  const fs::path temporary_path = directory_->GetTemporaryDirectory();
  fs::create_directories(temporary_path / "blocks/file");
  const UniqueFd fd(open(temporary_path.c_str(), O_RDONLY | O_CLOEXEC));
  directory_ = GetValue(DataDirectory::Open(path_, 0));
  struct stat status {};
  ASSERT_EQ(fstat(fd.Get(), &status), 0);
  EXPECT_GT(status.st_nlink, 0);
  EXPECT_TRUE(fs::is_empty(temporary_path));
}

TEST_F(ReplicaFileTest, DiskLimitCountsWritesInProgress) {
  const uint64_t size_bytes = fs::space(path_).available / 4 * 3;
  EXPECT_TRUE(absl::IsResourceExhausted(directory_->WriteWithinLimit(
      size_bytes, [&] { return directory_->CheckDiskSpace(size_bytes); })));
  EXPECT_OK(directory_->CheckDiskSpace(size_bytes));
}

TEST_F(ReplicaFileTest, LogExistsOnlyOnceItIsAssigned) {
  GetValue(CloneLog::Create(*directory_, "f", /*limit_bytes=*/100));
  EXPECT_TRUE(fs::is_empty(path_ / "temporary"));
  EXPECT_TRUE(directory_->ListForks().empty());
  ASSERT_OK(GetValue(CloneLog::Create(*directory_, "f", /*limit_bytes=*/100))->AssignAttempt(3, 2));
  EXPECT_OK(directory_->OpenFile("f", GetLogFileName(3, 2)).status());
  EXPECT_EQ(directory_->OpenFile("f", GetLogFileName(3, 1)).status().code(),
            absl::StatusCode::kNotFound);
  EXPECT_EQ(directory_->DeleteFile("..", "lock").code(), absl::StatusCode::kNotFound);
}

TEST_F(ReplicaFileTest, DataDirectoryNamesAFullDiskAndAnotherFormatVersion) {
  EXPECT_EQ(GetValue(DataDirectory::Open(path_, UINT64_MAX))->CheckDiskSpace(0).code(),
            absl::StatusCode::kResourceExhausted);
  ASSERT_OK(WriteTextFile(path_ / "format-version", "4\n"));
  EXPECT_THAT(DataDirectory::Open(path_, 0).status().ToString(),
              HasSubstr("has format version 4, but this flockforkd reads version 3"));
}

TEST_F(ReplicaFileTest, DataDirectoryOfVersion1IsUpgradedWithItsReplicas) {
  digest_kind_ = proto::ResultRecord::BLOCK_CHECKSUMS;
  const std::string text = MakeRandomBases(kChunkBytes + 1);
  const proto::ResultReference result = WriteReplica(text, /*should_compress=*/false);
  ASSERT_OK(WriteTextFile(path_ / "format-version", "1\n"));
  directory_ = GetValue(DataDirectory::Open(path_, 0));
  EXPECT_EQ(GetValue(ReadTextFile(path_ / "format-version")), "2\n");
  EXPECT_TRUE(GetValue(ReadRange(result, 0, text.size())) == text);
  digest_kind_ = proto::ResultRecord::CHUNK_HASHES;
  WriteReplica(text);
  EXPECT_EQ(GetValue(ReadTextFile(path_ / "format-version")), "3\n");
}

TEST(ChunkCodecTest, CompressesOnlyDataThatShrinks) {
  for (const bool is_text : {true, false}) {
    const std::string data = is_text ? std::string(kChunkBytes, 'A') : MakeRandomBytes(kChunkBytes);
    ChunkEncoder encoder;
    const EncodedChunk chunk = encoder.Encode(std::as_bytes(std::span(data)));
    EXPECT_EQ(chunk.is_compressed, is_text);
    EXPECT_EQ(GetValue(GetDecodedSize(chunk)), data.size());
    ChunkDecoder decoder;
    EXPECT_TRUE(
        std::ranges::equal(GetValue(decoder.Decode(chunk)), std::as_bytes(std::span(data))));
  }
}

}  // namespace
}  // namespace flockfork
