#include "genomics/reads/payload_spool.h"

#include <gtest/gtest.h>

#include <random>

#include "base/file_io.h"
#include "base/spool_file.h"
#include "genomics/compression/gzip_codec.h"
#include "genomics/reads/task_cutter.h"

namespace flockfork {
namespace {

std::string GenerateReads() {
  std::minstd_rand generator;  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::string text;
  for (int index = 0; index < 100'000; ++index) {
    absl::StrAppend(&text, ">read", index, "\n");
    std::generate_n(std::back_inserter(text), 100, [&] { return "ACGT"[generator() % 4]; });
    text += '\n';
  }
  return text;
}

// Checks that each task of a file with `content` is restored, and returns the size of the spool.
uint64_t StoreAndLoadTasks(const std::string& content) {
  const UniqueFd file = CreateSpoolFile().value();
  EXPECT_TRUE(WriteFully(file.Get(), std::as_bytes(std::span(content))).ok());
  const auto cutter = TaskCutter::Open({{absl::StrCat("/dev/fd/", file.Get())}}).value();
  cutter->SetBatchBaseCount(5'000'000);  // The cutter compresses small tasks again.
  PayloadSpool spool;
  std::vector<std::pair<StoredPayload, std::string>> payloads;
  for (bool is_last = false; !is_last;) {
    const InputTask task = cutter->CutTask({}).value();
    payloads.emplace_back(spool.StorePayload(task.payload).value(), task.payload.JoinParts());
    is_last = task.is_last;
  }
  for (const auto& [payload, expected_bytes] : payloads) {
    EXPECT_TRUE(LoadPayload(payload).value() == expected_bytes);
  }
  return spool.GetFileBytes();
}

TEST(PayloadSpoolTest, GzipFileIsNotCopied) {
  const std::string content = CompressWithGzip(GenerateReads());
  EXPECT_LT(StoreAndLoadTasks(content), content.size() / 3);
}

TEST(PayloadSpoolTest, PlainFileIsCopiedInCompressedForm) {
  const std::string content = GenerateReads();
  EXPECT_LT(StoreAndLoadTasks(content), content.size() / 2);
}

TEST(PayloadSpoolTest, RetainedPayloadKeepsOnlyPartsWithoutFileOrigin) {
  const auto read_range = [](uint64_t offset, std::span<char> buffer) {
    return std::string_view("a file").copy(buffer.data(), buffer.size(), offset);
  };
  TaskPayload payload;
  for (const SharedBytes& part :
       {ShareString("memory, "),
        AttachFileOrigin({ShareString("file"), read_range, /*offset=*/2})}) {
    payload.parts.push_back(part.bytes);
    payload.owners.push_back(part.owner);
  }
  const std::weak_ptr<const void> file_buffer = payload.owners[1];
  const StoredPayload retained_payload = RetainPayload(std::exchange(payload, {}));
  EXPECT_TRUE(file_buffer.expired());
  EXPECT_EQ(LoadPayload(retained_payload).value(), "memory, file");
}

}  // namespace
}  // namespace flockfork
