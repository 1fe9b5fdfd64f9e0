// Repeat forks, sharing between processes and eviction, with real processes and a fake transport.
#include "paging/cache/image_cache.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <deque>
#include <random>
#include <set>
#include <thread>

#include "base/test_support.h"
#include "paging/testing/test_host.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr uint64_t kPageCount = 4 * kPagesPerHugePage;
constexpr uint64_t kImageBytes = kPageCount * kPageSize;

uint64_t ReadHugeMappedBytes(const TestFork& fork) {
  const std::string text = ReadProcFile(fork.GetClone().GetPid(), "smaps_rollup").value();
  return ParseNumber(FindField(text, "ShmemPmdMapped")) << 10;
}

class ImageCacheTest : public testing::Test {
 protected:
  // Forks a copy of `parent_`, with a delta against the previous call.
  std::unique_ptr<TestFork> ForkParent(uid_t owner_uid = 0) {
    GenerationConfig config{.owner_uid = owner_uid};
    config.mappable_ranges = mappable_ranges_;
    if (base_ != nullptr) {
      proto::ImageDelta::Base& delta = *config.delta.add_bases();
      delta.set_generation_id(base_secret_.id.data(), base_secret_.id.size());
      const auto is_equal_data = [&](PageIndex page) {
        const std::byte* bytes = base_->GetPages().Slice({page, 1}).bytes.data();
        return parent_.Matches(bytes, {page, 1}) && std::memcmp(bytes, bytes + 8, 8) != 0;
      };
      VisitRuns(parent_.GetAllPages(), is_equal_data, [&](PageRange pages) {
        proto::ImageDelta::Run& run = *delta.add_equal_runs();
        run.set_first_page(pages.first_page);
        run.set_base_first_page(pages.first_page);
        run.set_page_count(pages.page_count);
      });
    }
    base_ = std::make_shared<TestImage>(parent_);
    auto fork = std::make_unique<TestFork>(host_, base_, std::move(config));
    base_secret_ = fork->GetSecret();
    return fork;
  }

  void ChangePage(PageIndex page) {
    std::byte& byte = parent_.GetPages().Slice({page, 1}).bytes[100];
    byte = static_cast<std::byte>(static_cast<int>(byte) + 1);
  }

  // Attaches a clone that compares its memory with the parent's at the last fork.
  void AttachVerifier(TestFork& fork) const {
    fork.AttachClone([&] { FF_CHECK(base_->Matches(GetTestPage(0), base_->GetAllPages())); });
  }

  static int RunVerifier(const TestFork& fork) {
    fork.GetClone().Release();
    return fork.GetClone().WaitForExit();
  }

  std::atomic<uint64_t> available_bytes_ = uint64_t{64} << 20;
  TestHost host_{{.memory_limit_bytes = uint64_t{1} << 30,
                  .read_available_bytes = [this] { return available_bytes_.load(); },
                  .max_copied_bytes = 0}};
  TestImage parent_{kPageCount};
  std::shared_ptr<TestImage> base_;
  GenerationSecret base_secret_;
  std::vector<AddressRange> mappable_ranges_;  // By default, all memory.
};

TEST_F(ImageCacheTest, UnchangedParentStartsOnHugePagesWithoutAFault) {
  ASSERT_TRUE(ForkParent()->SendAndVerifyImage());
  const auto fork = ForkParent();
  fork->GetSession().SetPaused(true);
  AttachVerifier(*fork);
  EXPECT_EQ(ReadHugeMappedBytes(*fork), kImageBytes);
  EXPECT_EQ(RunVerifier(*fork), 0);
  EXPECT_EQ(fork->GetMemory().GetSummary().fault_count(), 0);
  EXPECT_EQ(host_.GetPager().GetStoredBytes(), kImageBytes);
}

TEST_F(ImageCacheTest, RepeatForkFetchesOnlyChangedPagesIntoTheSameMemory) {
  ASSERT_TRUE(ForkParent()->SendAndVerifyImage());
  for (const PageIndex page : {0, 511, 700}) ChangePage(page);
  const auto fork = ForkParent();
  AttachVerifier(*fork);
  fork->GetSession().SendPages(parent_.GetAllPages());
  EXPECT_EQ(RunVerifier(*fork), 0);
  // Only blocks that are complete when a process starts are mapped as huge pages.
  fork->DetachClone();
  AttachVerifier(*fork);
  EXPECT_TRUE(WaitUntil([&] { return ReadHugeMappedBytes(*fork) == kImageBytes; }));
  EXPECT_EQ(RunVerifier(*fork), 0);
  EXPECT_TRUE(WaitUntil([&] { return fork->GetSession().GetSentPageCount() == 3; }));
  EXPECT_EQ(host_.GetPager().GetStoredBytes(), kImageBytes);
}

TEST_F(ImageCacheTest, RunningForkIsUnaffectedByALaterOneThatSharesItsFile) {
  const auto first_fork = ForkParent();
  AttachVerifier(*first_fork);
  first_fork->GetSession().SendPages(parent_.GetAllPages());
  ChangePage(700);
  parent_.AddZeroRun({1100, 5});
  const auto second_fork = ForkParent();
  EXPECT_TRUE(second_fork->SendAndVerifyImage());
  EXPECT_EQ(RunVerifier(*first_fork), 0);
  EXPECT_EQ(host_.GetPager().GetStoredBytes(), kImageBytes + kPageSize);
}

TEST_F(ImageCacheTest, GenerationsWithACommonBaseThatTheHostLacksUseOneFile) {
  const TestImage common_base = parent_;
  const auto fork_with_change = [&](PageIndex page) {
    parent_ = common_base;
    base_ = std::make_shared<TestImage>(common_base);
    base_secret_ = {};
    ChangePage(page);
    return ForkParent();
  };
  ASSERT_TRUE(fork_with_change(5)->SendAndVerifyImage());
  const auto fork = fork_with_change(700);
  EXPECT_TRUE(fork->SendAndVerifyImage());
  EXPECT_TRUE(WaitUntil([&] { return fork->GetSession().GetSentPageCount() == 2; }));
  EXPECT_EQ(host_.GetPager().GetStoredBytes(), kImageBytes);
}

TEST_F(ImageCacheTest, PopularIndexOutlastsOneThatWasUsedLater) {
  TestHost host({.cache_limit_bytes = 2 * kImageBytes, .max_copied_bytes = 0});
  for (const uid_t key : {1, 1, 1, 2, 3}) {
    ASSERT_TRUE(TestFork(host, std::make_shared<TestImage>(parent_),
                         {.owner_uid = key, .affinity_key = key})
                    .SendAndVerifyImage());
  }
  std::set<uint64_t> keys;
  for (const ResidentImage& image : host.GetPager().ListImages()) {
    if (image.is_complete) keys.insert(image.affinity_key);
  }
  EXPECT_EQ(keys, (std::set<uint64_t>{1, 3}));
}

TEST_F(ImageCacheTest, PagesThatTheParentHasDiscardedReadZeros) {
  ASSERT_TRUE(ForkParent()->SendAndVerifyImage());
  parent_.AddZeroRun({10, 5});
  parent_.AddZeroRun({600, 300});
  EXPECT_TRUE(ForkParent()->SendAndVerifyImage());
  parent_ = TestImage(kPageCount);
  parent_.AddZeroRun({12, 5});
  EXPECT_TRUE(ForkParent()->SendAndVerifyImage());
}

TEST_F(ImageCacheTest, RandomlyOverlappingForksReadTheirOwnPagesInBoundedMemory) {
  std::mt19937 generator(1);  // NOLINT(cert-msc51-cpp, cert-msc32-c)
  std::deque<std::unique_ptr<TestFork>> forks;
  for (int fork_index = 0; fork_index < 60; ++fork_index) {
    for (uint64_t count = generator() % 20; count > 0; --count) {
      ChangePage(generator() % kPageCount);
    }
    TestFork& fork = *forks.emplace_back(ForkParent());
    AttachVerifier(fork);
    fork.GetSession().SendPages({0, kPageCount - generator() % 50});
    EXPECT_LE(host_.GetPager().GetStoredBytes(), 5 * kImageBytes);
    for (const size_t kept_count = generator() % 3; forks.size() > kept_count; forks.pop_front()) {
      if (generator() % 2 == 0) std::swap(forks.front(), forks.back());
      ASSERT_EQ(RunVerifier(*forks.front()), 0) << "fork_index=" << fork_index;
    }
  }
}

TEST_F(ImageCacheTest, DeltaFindsNoImageOfAnotherUser) {
  ASSERT_TRUE(ForkParent(1000)->SendAndVerifyImage());
  const auto fork = ForkParent(1001);
  EXPECT_TRUE(fork->SendAndVerifyImage());
  EXPECT_EQ(fork->GetSession().GetSentPageCount(), kPageCount);
}

TEST_F(ImageCacheTest, RepeatForkFetchesTheEvictedPartOfItsBase) {
  ASSERT_TRUE(ForkParent()->SendAndVerifyImage());
  host_.GetPager().ReserveMemory((uint64_t{1} << 30) - kImageBytes / 2);
  EXPECT_FALSE(host_.GetPager().ListImages().at(0).is_complete);
  const auto fork = ForkParent();
  EXPECT_TRUE(fork->SendAndVerifyImage());
  EXPECT_EQ(fork->GetSession().GetSentPageCount(), kPageCount / 2);
  EXPECT_TRUE(host_.GetPager().ListImages().at(0).is_complete);
}

TEST_F(ImageCacheTest, ReopenedGenerationHasItsPages) {
  ASSERT_TRUE(ForkParent()->SendAndVerifyImage());
  TestFork fork(host_, base_, {.secret = base_secret_});
  fork.GetSession().SetPaused(true);
  AttachVerifier(fork);
  EXPECT_EQ(RunVerifier(fork), 0);
}

TEST_F(ImageCacheTest, GenerationWhoseFileALaterOneHasTakenCanBeReopened) {
  // The file has only the first 2 MiB, so the image is nearly complete without it.
  parent_ = TestImage(20 * kPagesPerHugePage + 1);
  parent_.AddFileExtent(1);  // Keeps the image in the cache after the second fork.
  mappable_ranges_ = {{kTestImageAddress, kHugePageSize}};
  proto::MemoryExtent& copied_extent = *parent_.GetLayout().add_memory_extents();
  copied_extent.set_address(kTestImageAddress + kHugePageSize);
  copied_extent.set_first_page(kPagesPerHugePage);
  copied_extent.set_page_count(19 * kPagesPerHugePage);
  parent_.GetLayout().mutable_memory_extents(0)->set_page_count(kPagesPerHugePage);
  {
    const auto fork = ForkParent();
    std::vector<std::byte> bytes(base_->GetAllPages().page_count * kPageSize);
    std::jthread reader([&] { EXPECT_OK(fork->GetGeneration().ReadPages(0, bytes)); });
    fork->GetSession().SendPages(base_->GetAllPages());
  }
  const std::shared_ptr<TestImage> first_image = base_;
  GenerationConfig config{.secret = base_secret_};
  config.mappable_ranges = mappable_ranges_;
  for (PageIndex page = kPagesPerHugePage; page < 20 * kPagesPerHugePage; ++page) ChangePage(page);
  const auto second_fork = ForkParent();
  TestFork first_fork(host_, first_image, std::move(config));
  const PageRange memory_pages{0, 20 * kPagesPerHugePage};
  first_fork.AttachClone([&] { FF_CHECK(first_image->Matches(GetTestPage(0), memory_pages)); });
  first_fork.GetSession().SendPages(memory_pages);
  EXPECT_EQ(RunVerifier(first_fork), 0);
}

TEST_F(ImageCacheTest, MemoryPressureEvictsOnlyIdleImages) {
  const auto open_fork = ForkParent(1000);
  ASSERT_TRUE(open_fork->SendAndVerifyImage());
  ASSERT_TRUE(ForkParent(1001)->SendAndVerifyImage());
  EXPECT_EQ(host_.GetPager().GetIdleBytes(), kImageBytes);
  available_bytes_ = 0;
  EXPECT_TRUE(WaitUntil([&] { return host_.GetPager().GetIdleBytes() == 0; }));
  EXPECT_EQ(host_.GetPager().GetStoredBytes(), kImageBytes);
}

TEST_F(ImageCacheTest, SparseBlocksTakeNoHugePages) {
  VisitBlocks(parent_.GetAllPages(), [&](PageRange block) {
    parent_.AddZeroRun({block.first_page + 1, block.page_count - 1});
  });
  ASSERT_TRUE(ForkParent()->SendAndVerifyImage());
  EXPECT_EQ(host_.GetPager().GetStoredBytes(), 4 * kPageSize);
}

}  // namespace
}  // namespace flockfork
