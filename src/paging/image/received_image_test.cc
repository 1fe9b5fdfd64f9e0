// Reuse, the standby's copy, pages for siblings and blocking reads, through a fake transport.
#include "paging/image/received_image.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <array>
#include <future>

#include "base/text_file.h"
#include "paging/testing/test_host.h"

namespace flockfork {
namespace {

constexpr uint64_t kPageCount = 4 * kPagesPerHugePage;
constexpr uint64_t kImageBytes = kPageCount * kPageSize;

PeerGroup MakeStandbyGroup() { return {.servers = {Endpoint{}, FakeTransport::kEndpoint}}; }

// Returns each AnonymousMapping, which holds the cache's chunks or the saved pages of a fork.
std::vector<std::span<std::byte>> FindCacheMemory() {
  std::vector<std::span<std::byte>> chunks;
  std::span<std::byte> mapping;
  const std::string smaps = ReadTextFile("/proc/self/smaps").value();
  for (const std::string& line : std::vector<std::string>(absl::StrSplit(smaps, '\n'))) {
    if (void* start = nullptr, *end = nullptr;
        std::sscanf(line.c_str(), "%p-%p", &start, &end) == 2) {
      mapping = {static_cast<std::byte*>(start), static_cast<std::byte*>(end)};
    } else if (absl::StrContains(line, " dc ") && absl::StrContains(line, " dd ")) {
      chunks.push_back(mapping);
    }
  }
  return chunks;
}

void CorruptEveryCachedPage() {
  for (const std::span<std::byte> memory : FindCacheMemory()) {
    std::vector<unsigned char> is_resident(memory.size() / kPageSize);
    ASSERT_EQ(mincore(memory.data(), memory.size(), is_resident.data()), 0);
    for (size_t index = 0; index < is_resident.size(); ++index) {
      if (is_resident[index] != 0) memory[index * kPageSize + 100] ^= std::byte{1};
    }
  }
}

void ReclaimCacheMemory() {
  for (const std::span<std::byte> memory : FindCacheMemory()) {
    ASSERT_EQ(madvise(memory.data(), memory.size(), MADV_PAGEOUT), 0);
  }
}

class ReceivedImageTest : public testing::Test {
 protected:
  // Runs a whole fork and returns the number of pages that crossed the network.
  static uint64_t RunFork(TestHost& host, const std::shared_ptr<TestImage>& image, uid_t uid = 0) {
    TestFork fork(host, image, uid);
    EXPECT_TRUE(fork.SendAndVerifyImage());
    return fork.GetSession().GetSentPageCount();
  }

  bool CanServePage(const TestFork& fork, PageIndex page) const {
    std::array<std::byte, kPageSize> bytes{};
    return fork.GetSession().GetSink().ReadPresentPage(page, bytes) &&
           image_->Matches(bytes.data(), {page, 1});
  }

  void ExpectCompleteCopy(const TestFork& fork) const {
    for (PageIndex page = 0; page < kPageCount; ++page) {
      ASSERT_TRUE(CanServePage(fork, page)) << "page=" << page;
    }
  }

  TestHost host_;
  std::shared_ptr<TestImage> image_ = std::make_shared<TestImage>(kPageCount);
};

TEST_F(ReceivedImageTest, ReusesEqualPagesAtOtherIndexes) {
  EXPECT_EQ(RunFork(host_, image_), kPageCount);
  auto rotated = std::make_shared<TestImage>(kPageCount);
  const std::span<std::byte> bytes = rotated->GetPages().bytes;
  std::rotate(bytes.begin(), bytes.begin() + 77 * kPageSize, bytes.end());
  EXPECT_EQ(RunFork(host_, rotated), 0);
  EXPECT_EQ(host_.GetPager().GetStoredBytes(), kImageBytes);
}

TEST_F(ReceivedImageTest, ReusesNoPageThatDiffersInOneByte) {
  RunFork(host_, image_);
  for (PageIndex page = 0; page < kPageCount; ++page) {
    image_->GetPages().Slice({page, 1}).bytes[page * 2] ^= std::byte{1};
  }
  EXPECT_EQ(RunFork(host_, image_), kPageCount);
}

TEST_F(ReceivedImageTest, FetchesOnlyRewrittenPages) {
  RunFork(host_, image_);
  for (PageIndex page = 0; page < kPageCount; page += 128) {
    image_->GetPages().Slice({page, 1}).bytes.back() ^= std::byte{1};
  }
  EXPECT_EQ(RunFork(host_, image_), kPageCount / 128);
}

TEST_F(ReceivedImageTest, ReplacesEntriesThatWereCorruptedInPlace) {
  RunFork(host_, image_);
  CorruptEveryCachedPage();
  EXPECT_EQ(RunFork(host_, image_), kPageCount);
  EXPECT_EQ(host_.GetCounters().cache_mismatches, kPageCount);
  EXPECT_EQ(RunFork(host_, image_), 0);
}

TEST_F(ReceivedImageTest, FetchesPagesThatTheKernelReclaimed) {
  RunFork(host_, image_);
  ReclaimCacheMemory();
  EXPECT_GT(RunFork(host_, image_), 0);
}

TEST_F(ReceivedImageTest, SurvivesEvictionDuringAFork) {
  RunFork(host_, image_);
  TestFork fork(host_, image_);
  fork.StartClone([&] { FF_CHECK(image_->Matches(GetTestPage(0), image_->GetAllPages())); });
  ASSERT_TRUE(WaitUntil([&] { return host_.GetCounters().cache_hits > 0; }));
  fork.GetSession().SetPaused(true);
  host_.GetPager().ReserveMemory(UINT64_MAX);
  fork.GetSession().SetPaused(false);
  EXPECT_EQ(fork.GetClone().WaitForExit(), 0);
  EXPECT_GE(host_.GetCounters().evicted_pages, kPageCount - kPagesPerHugePage);
}

TEST_F(ReceivedImageTest, CachesTheUnmodifiedPagesOfACloneThatUnmapsThemAndExits) {
  TestHost host({.eager_cache_bytes = 0});
  {
    TestFork fork(host, image_);
    fork.AttachClone([&] {
      std::memset(GetTestPage(7), 1, kPageSize);
      FF_CHECK(munmap(GetTestPage(0), kImageBytes) == 0);
    });
    fork.GetSession().SendPages(image_->GetAllPages());
    fork.GetMemory().FinishCaching();
    fork.GetClone().Release();
    EXPECT_EQ(fork.GetClone().WaitForExit(), 0);
    EXPECT_EQ(host.GetCounters().shared_pages, kPageCount);
  }
  ASSERT_TRUE(WaitUntil([&] { return host.GetCounters().late_cached_pages == kPageCount; }));
  EXPECT_EQ(RunFork(host, image_), 1);
  ReclaimCacheMemory();
  EXPECT_GT(RunFork(host, image_), 1);
}

TEST_F(ReceivedImageTest, ReusesTheHugePagesOfARunningCloneWithoutCopyingThem) {
  image_->AddZeroRun({10, 20});
  TestHost host({.eager_cache_bytes = 0});
  TestFork fork(host, image_);
  fork.AttachClone([] {});
  fork.GetSession().SendPages(image_->GetAllPages());
  ASSERT_TRUE(WaitUntil([&] { return host.GetCounters().collapsed_blocks == 4; }));
  EXPECT_EQ(RunFork(host, image_), 0);
  EXPECT_EQ(host.GetCounters().late_cached_pages, 0);
}

TEST_F(ReceivedImageTest, CopiesSharedPagesOnceARunningCloneHasUnmappedThem) {
  const auto image = std::make_shared<TestImage>(32 * kPagesPerHugePage);
  const uint64_t page_count = image->GetAllPages().page_count;
  TestHost host({.eager_cache_bytes = 0});
  TestFork fork(host, image);
  fork.AttachClone([&] {
    FF_CHECK(munmap(GetTestPage(0), page_count * kPageSize) == 0);
    pause();
  });
  fork.GetSession().SendPages(image->GetAllPages());
  fork.GetMemory().FinishCaching();
  fork.GetClone().Release();
  EXPECT_TRUE(WaitUntil([&] { return host.GetCounters().late_cached_pages == page_count; }));
}

TEST_F(ReceivedImageTest, SharesNoPageBetweenUsers) {
  RunFork(host_, image_, 1000);
  RunFork(host_, std::make_shared<TestImage>(kPageCount, /*seed=*/2), 1001);
  EXPECT_EQ(RunFork(host_, image_, 1001), kPageCount);
  EXPECT_EQ(RunFork(host_, image_, 1000), 0);
}

TEST_F(ReceivedImageTest, KeepsNothingWhenReuseIsOff) {
  TestHost host({.is_reuse_enabled = false});
  RunFork(host, image_);
  EXPECT_EQ(host.GetPager().GetStoredBytes(), 0);
  EXPECT_EQ(RunFork(host, image_), kPageCount);
}

TEST_F(ReceivedImageTest, EvictsTheLeastRecentlyUsedImage) {
  TestHost host({.cache_limit_bytes = 2 * kImageBytes});
  const auto second_image = std::make_shared<TestImage>(kPageCount, /*seed=*/2);
  RunFork(host, image_);
  RunFork(host, second_image);
  RunFork(host, image_);
  RunFork(host, std::make_shared<TestImage>(kPageCount, /*seed=*/3));
  EXPECT_EQ(host.GetPager().GetStoredBytes(), 2 * kImageBytes);
  EXPECT_EQ(RunFork(host, image_), 0);
  EXPECT_EQ(RunFork(host, second_image), kPageCount);
}

TEST_F(ReceivedImageTest, SmallForksFillTheSameChunk) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    RunFork(host_, std::make_shared<TestImage>(kPagesPerHugePage / 4, seed));
  }
  EXPECT_EQ(host_.GetPager().GetStoredBytes(), kHugePageSize);
  EXPECT_EQ(RunFork(host_, std::make_shared<TestImage>(kPagesPerHugePage / 4, /*seed=*/1)), 0);
}

TEST_F(ReceivedImageTest, CacheShrinksForReservedMemory) {
  TestHost host({.memory_limit_bytes = 2 * kImageBytes});
  RunFork(host, image_);
  host.GetPager().ReserveMemory(kImageBytes + kImageBytes / 2);
  EXPECT_EQ(host.GetPager().GetStoredBytes(), kImageBytes / 2);
}

TEST_F(ReceivedImageTest, StandbyKeepsItsCopyDespiteWritesEvictionAndReclaim) {
  RunFork(host_, image_);
  {
    TestFork fork(host_, image_, 0, MakeStandbyGroup());
    EXPECT_FALSE(fork.GetGeneration().IsComplete());
    fork.AttachClone([&] { std::memset(GetTestPage(0), 1, kImageBytes); });
    fork.GetSession().SendPages(image_->GetAllPages());
    fork.GetClone().Release();
    EXPECT_EQ(fork.GetClone().WaitForExit(), 0);
    host_.GetPager().ReserveMemory(UINT64_MAX);
    ReclaimCacheMemory();
    EXPECT_EQ(host_.GetPager().GetStoredBytes(), kImageBytes);
    EXPECT_TRUE(fork.GetGeneration().IsComplete());
    ExpectCompleteCopy(fork);
  }
  EXPECT_EQ(host_.GetPager().GetStoredBytes(), 0);
}

TEST_F(ReceivedImageTest, NewStandbyFetchesOnlyPagesThatItsCloneModified) {
  TestHost host({.is_reuse_enabled = false});
  std::atomic<uint64_t>& step = CreateSharedCounter();
  TestFork fork(host, image_);
  fork.AttachClone([&] {
    std::memset(GetTestPage(7), 1, 3 * kPageSize);
    step = 1;
    pause();
  });
  fork.GetSession().SendPages(image_->GetAllPages());
  fork.GetClone().Release();
  ASSERT_TRUE(WaitUntil([&] { return step == 1; }));
  fork.GetGeneration().UpdateGroup(MakeStandbyGroup());
  ASSERT_TRUE(WaitUntil([&] {
    fork.GetSession().SendPages(image_->GetAllPages());
    return fork.GetGeneration().IsComplete();
  }));
  fork.DetachClone();
  ExpectCompleteCopy(fork);
  EXPECT_EQ(fork.GetSession().GetSentPageCount(), kPageCount + 3);
}

TEST_F(ReceivedImageTest, StandbyCopyOnDiskTakesNoMemory) {
  TestHost host({.is_reuse_enabled = false});
  TestFork fork(host, image_);
  fork.AttachClone([] { std::memset(GetTestPage(0), 1, kImageBytes); });
  fork.GetSession().SendPages({0, kPageCount / 2});
  Generation& generation = fork.GetGeneration();
  EXPECT_EQ(generation.StartStandbyCopyOnDisk(testing::TempDir(), UINT64_MAX / 2).code(),
            absl::StatusCode::kResourceExhausted);
  ASSERT_TRUE(generation.StartStandbyCopyOnDisk(testing::TempDir(), /*min_free_bytes=*/0).ok());
  generation.UpdateGroup(MakeStandbyGroup());
  fork.GetSession().SendPages(image_->GetAllPages());
  ASSERT_TRUE(WaitUntil([&] { return generation.IsComplete(); }));
  fork.GetClone().Release();
  EXPECT_EQ(fork.GetClone().WaitForExit(), 0);
  fork.DetachClone();
  EXPECT_EQ(host.GetPager().GetStoredBytes(), 0);
  ExpectCompleteCopy(fork);
}

TEST_F(ReceivedImageTest, StandbyWithoutACloneSharesItsCopyWithTheCache) {
  TestHost host({.eager_cache_bytes = 0});
  {
    const TestFork fork(host, image_, 0, MakeStandbyGroup());
    fork.GetSession().SendPages({100, kPageCount - 100});
    fork.GetSession().SendPages({0, 100});
    EXPECT_EQ(host.GetCounters().shared_pages, kPageCount);
  }
  EXPECT_EQ(RunFork(host, image_), 0);
}

TEST_F(ReceivedImageTest, ServesSiblingsFromTheClonesMemory) {
  TestHost host({.is_reuse_enabled = false});
  TestFork fork(host, image_);
  fork.AttachClone([] {});
  fork.GetSession().SendPages({0, 10});
  EXPECT_TRUE(CanServePage(fork, 9));
  EXPECT_FALSE(CanServePage(fork, 10));
}

TEST_F(ReceivedImageTest, ReadsFilePagesWithoutCacheSpace) {
  image_->AddFileExtent(200);
  image_->AddZeroRun({kPageCount - 100, 10});
  host_.GetPager().ReserveMemory(UINT64_MAX);
  const TestFork fork(host_, image_);
  for (int read_index = 0; read_index < 2; ++read_index) {
    std::vector<std::byte> bytes(200 * kPageSize, std::byte{1});
    ASSERT_TRUE(fork.GetGeneration().ReadPages(kPageCount - 200, bytes).ok());
    EXPECT_TRUE(image_->Matches(bytes.data(), {kPageCount - 200, 200}));
  }
}

TEST_F(ReceivedImageTest, FileReadFailsAfterTheSourceTimeout) {
  TestHost host({.source_timeout = 100ms});
  image_->AddFileExtent(1);
  const TestFork fork(host, image_);
  fork.GetSession().SetPaused(true);
  std::array<std::byte, kPageSize> bytes{};
  EXPECT_EQ(fork.GetGeneration().ReadPages(kPageCount - 1, bytes),
            absl::UnavailableError(
                "page source lost: file pages [2047, 2048) did not arrive within 100 ms"));
  EXPECT_EQ(fork.GetGeneration().ReadPages(kPageCount, bytes).code(),
            absl::StatusCode::kOutOfRange);
}

TEST_F(ReceivedImageTest, DetachCancelsAFileRead) {
  image_->AddFileExtent(1);
  TestFork fork(host_, image_);
  fork.GetSession().SetPaused(true);
  fork.AttachClone([] {});
  std::array<std::byte, kPageSize> bytes{};
  auto status = std::async([&] { return fork.GetGeneration().ReadPages(kPageCount - 1, bytes); });
  ASSERT_TRUE(WaitUntil([&] { return fork.GetSession().IsRequested(kPageCount - 1); }));
  fork.DetachClone();
  EXPECT_EQ(status.get().code(), absl::StatusCode::kCancelled);
}

}  // namespace
}  // namespace flockfork
