// Reuse, the standby, pages for siblings and blocking reads, through a fake transport.
#include "paging/image/received_image.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <array>
#include <future>

#include "base/test_support.h"
#include "paging/testing/test_host.h"

namespace flockfork {
namespace {

constexpr uint64_t kPageCount = 4 * kPagesPerHugePage;
constexpr uint64_t kImageBytes = kPageCount * kPageSize;

GenerationConfig MakeStandbyConfig() {
  return {.group = {.servers = {Endpoint{}, FakeTransport::kEndpoint}}};
}

class ReceivedImageTest : public testing::Test {
 protected:
  // Runs a whole fork and returns the number of pages that crossed the network.
  static uint64_t RunFork(TestHost& host, const std::shared_ptr<TestImage>& image, uid_t uid = 0) {
    TestFork fork(host, image, {.owner_uid = uid});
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

  TestHost host_{{.max_copied_bytes = 0}};
  std::shared_ptr<TestImage> image_ = std::make_shared<TestImage>(kPageCount);
};

TEST_F(ReceivedImageTest, ReusesEqualPagesAtOtherIndexes) {
  EXPECT_EQ(RunFork(host_, image_), kPageCount);
  auto rotated = std::make_shared<TestImage>(kPageCount);
  const std::span<std::byte> bytes = rotated->GetPages().bytes;
  std::rotate(bytes.begin(), bytes.begin() + 77 * kPageSize, bytes.end());
  EXPECT_EQ(RunFork(host_, rotated), 0);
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

TEST_F(ReceivedImageTest, KeepsThePagesOfACloneThatOverwritesAndUnmapsThem) {
  const auto overwrite_memory = [] {
    std::memset(GetTestPage(0), 1, kImageBytes);
    FF_CHECK(munmap(GetTestPage(0), kImageBytes) == 0);
  };
  EXPECT_EQ(TestFork(host_, image_).RunClone(overwrite_memory), 0);
  EXPECT_EQ(RunFork(host_, image_), 0);
}

TEST_F(ReceivedImageTest, NewParentNeedsNoMemoryForASecondImage) {
  constexpr uint64_t kBlockCount = 128;
  // Less than the blocks that are prepared ahead and the lent blocks that are retained.
  constexpr uint64_t kSpareBlockCount = 12;
  TestHost host({.memory_limit_bytes = (kBlockCount + kSpareBlockCount) * kHugePageSize});
  const auto image = std::make_shared<TestImage>(kBlockCount * kPagesPerHugePage);
  RunFork(host, image);
  const std::span<std::byte> bytes = image->GetPages().bytes;
  std::memmove(bytes.data(), &bytes[77 * kPageSize], bytes.size() - 77 * kPageSize);
  EXPECT_EQ(RunFork(host, image), 0);
  EXPECT_EQ(host.GetPager().GetStoredBytes(), bytes.size());
}

TEST_F(ReceivedImageTest, OfferThatMissesTakesNoMemory) {
  RunFork(host_, image_);
  const TestFork fork(host_, image_);
  const std::vector<PageDigest> digests(kPagesPerHugePage);
  std::array<bool, kPagesPerHugePage> is_filled{};
  fork.GetSession().GetSink().FillFromCache(0, digests, is_filled);
  EXPECT_EQ(host_.GetPager().GetStoredBytes(), kImageBytes);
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
  TestHost host({.cache_limit_bytes = 2 * kImageBytes, .max_copied_bytes = 0});
  const auto second_image = std::make_shared<TestImage>(kPageCount, /*seed=*/2);
  RunFork(host, image_);
  RunFork(host, second_image);
  RunFork(host, image_);
  RunFork(host, std::make_shared<TestImage>(kPageCount, /*seed=*/3));
  EXPECT_EQ(host.GetPager().GetStoredBytes(), 2 * kImageBytes);
  EXPECT_EQ(RunFork(host, image_), 0);
  EXPECT_EQ(RunFork(host, second_image), kPageCount);
}

TEST_F(ReceivedImageTest, SmallImagesTakeOnlyTheirOwnSize) {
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

TEST_F(ReceivedImageTest, StandbyKeepsItsCopyDespiteWritesAndEviction) {
  RunFork(host_, image_);
  {
    TestFork fork(host_, image_, MakeStandbyConfig());
    EXPECT_FALSE(fork.GetGeneration().IsComplete());
    fork.AttachClone([&] { std::memset(GetTestPage(0), 1, kImageBytes); });
    fork.GetSession().SendPages(image_->GetAllPages());
    fork.GetClone().Release();
    EXPECT_EQ(fork.GetClone().WaitForExit(), 0);
    host_.GetPager().ReserveMemory(UINT64_MAX);
    EXPECT_EQ(host_.GetPager().GetStoredBytes(), kImageBytes);
    EXPECT_TRUE(fork.GetGeneration().IsComplete());
    ExpectCompleteCopy(fork);
  }
  EXPECT_EQ(host_.GetPager().GetStoredBytes(), 0);
}

TEST_F(ReceivedImageTest, HostWithAWholeImageIsAStandbyAtOnce) {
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
  fork.GetGeneration().UpdateGroup(MakeStandbyConfig().group);
  EXPECT_TRUE(fork.GetGeneration().IsComplete());
  fork.DetachClone();
  ExpectCompleteCopy(fork);
  EXPECT_EQ(fork.GetSession().GetSentPageCount(), kPageCount);
}

TEST_F(ReceivedImageTest, ServesSiblingsOnlyPresentPages) {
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

TEST_F(ReceivedImageTest, FullHostEvictsServedPagesUntilItBecomesAStandby) {
  constexpr uint64_t kFilePageCount = 12 * kPagesPerHugePage;
  image_ = std::make_shared<TestImage>(1 + kFilePageCount);
  image_->AddFileExtent(kFilePageCount);
  host_.GetPager().ReserveMemory(UINT64_MAX);
  const TestFork fork(host_, image_);
  fork.GetSession().SendPages(image_->GetAllPages());
  EXPECT_LE(host_.GetPager().GetStoredBytes(), 4 * kHugePageSize);
  EXPECT_TRUE(CanServePage(fork, 0));
  EXPECT_FALSE(CanServePage(fork, 1));
  std::array<std::byte, kPageSize> bytes{};
  ASSERT_TRUE(fork.GetGeneration().ReadPages(1, bytes).ok());
  EXPECT_TRUE(image_->Matches(bytes.data(), {1, 1}));

  fork.GetGeneration().UpdateGroup(MakeStandbyConfig().group);
  EXPECT_FALSE(fork.GetGeneration().IsComplete());
  fork.GetSession().SendPages(image_->GetAllPages());
  ExpectCompleteCopy(fork);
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

// The server ignores a hint for a page that the group has been sent before.
TEST_F(ReceivedImageTest, FileReadFaultsOnEveryPageThatItsHintDoesNotBring) {
  image_->AddFileExtent(8);
  TestFork fork(host_, image_);
  fork.GetSession().SetPaused(true);
  fork.AttachClone([] {});
  std::vector<std::byte> bytes(8 * kPageSize);
  auto status = std::async([&] { return fork.GetGeneration().ReadPages(kPageCount - 8, bytes); });
  EXPECT_TRUE(WaitUntil([&] { return fork.GetSession().GetLastFaultedPage() == kPageCount - 1; }));
  fork.GetSession().SetPaused(false);
  EXPECT_TRUE(status.get().ok());
}

TEST_F(ReceivedImageTest, StopRequestCancelsAFileReadWhileOtherProcessesRun) {
  image_->AddFileExtent(1);
  TestFork fork(host_, image_);
  fork.GetSession().SetPaused(true);
  fork.AttachClone([] {});
  std::array<std::byte, kPageSize> bytes{};
  const std::stop_source stop_source;
  auto status = std::async([&] {
    return fork.GetGeneration().ReadPagesUntilStopped(kPageCount - 1, bytes,
                                                      stop_source.get_token());
  });
  ASSERT_TRUE(WaitUntil([&] { return fork.GetSession().IsRequested(kPageCount - 1); }));
  stop_source.request_stop();
  EXPECT_EQ(status.get().code(), absl::StatusCode::kCancelled);
}

}  // namespace
}  // namespace flockfork
