// Images that outlive a generation, a pager or a host's memory, with real processes.
#include <fcntl.h>
#include <sys/mman.h>

#include "base/file_io.h"
#include "base/test_support.h"
#include "paging/cache/backing_file.h"
#include "paging/stored/image_file_format.h"
#include "paging/testing/test_host.h"
#include "system/image_file_system.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kPageCount = 4 * kPagesPerHugePage;
constexpr uint64_t kImageBytes = kPageCount * kPageSize;
constexpr uint64_t kSlotCount = ImageFileBlock::kSlotCount;

std::vector<fs::path> ListFiles(const fs::path& directory) {
  std::error_code error;
  return {fs::directory_iterator(directory, error), fs::directory_iterator()};
}

void OverwriteBytes(const fs::path& path, uint64_t offset) {
  const UniqueFd file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  ASSERT_OK(WriteFullyAt(file.Get(), offset, std::as_bytes(std::span("damage"))));
}

// The parameter is PagerOptions::max_copied_bytes.
class ImagePersistenceTest : public testing::TestWithParam<uint64_t> {
 protected:
  ImagePersistenceTest() { RebootHost(); }

  void RestartPager() {
    host_.reset();
    options_.image_file_system_fd = file_system_.Get();
    host_ = std::make_unique<TestHost>(options_);
  }

  void RebootHost() {
    file_system_ = GetValue(CreateImageFileSystem());
    RestartPager();
  }

  std::unique_ptr<TestFork> LaunchImage() const {
    return std::make_unique<TestFork>(*host_, image_, config_);
  }

  // Runs a clone that compares all its memory, and returns the number of fetched pages.
  uint64_t CountFetchedPages() const {
    const auto fork = LaunchImage();
    EXPECT_TRUE(fork->SendAndVerifyImage());
    EXPECT_TRUE(WaitUntil([&] { return fork->GetSession().IsComplete(); }));
    return fork->GetSession().GetSentPageCount();
  }

  // Returns the path of the cached copy.
  fs::path FillDiskCache() {
    config_.is_stored = true;
    const uint64_t expected_count = host_->GetCounters().disk_written_pages + kPageCount;
    LaunchImage()->GetSession().SendPages(image_->GetAllPages());
    EXPECT_TRUE(
        WaitUntil([&] { return host_->GetCounters().disk_written_pages == expected_count; }));
    return options_.disk_cache_directory / absl::StrFormat("%02x", config_.image_id[0]);
  }

  fs::path GetMemoryDirectory() const { return absl::StrCat("/proc/self/fd/", file_system_.Get()); }

  const TemporaryDirectory directory_;
  std::atomic<uint64_t> available_disk_bytes_ = UINT64_MAX;
  PagerOptions options_{
      .disk_cache_directory = directory_.GetPath() / "cache",
      .read_available_disk_bytes = [this] { return available_disk_bytes_.load(); },
      .max_copied_bytes = GetParam()};
  GenerationConfig config_{.image_id = "a"};
  std::shared_ptr<TestImage> image_ = std::make_shared<TestImage>(kPageCount);
  UniqueFd file_system_;
  std::unique_ptr<TestHost> host_;
};
INSTANTIATE_TEST_SUITE_P(MappedAndCopied, ImagePersistenceTest, testing::Values(0, kImageBytes));

using MappedImagePersistenceTest = ImagePersistenceTest;
INSTANTIATE_TEST_SUITE_P(Mapped, MappedImagePersistenceTest, testing::Values(0));

TEST_P(ImagePersistenceTest, OverlappingLaunchesShareOneCopyAndEachOthersPages) {
  auto first_fork = LaunchImage();
  const auto second_fork = LaunchImage();
  second_fork->GetSession().SetPaused(true);
  second_fork->StartClone([&] { FF_CHECK(image_->Matches(GetTestPage(0), {0, kPageCount / 2})); });
  ASSERT_TRUE(WaitUntil([&] { return second_fork->GetSession().IsRequested(0); }));
  first_fork->GetSession().SendPages({0, kPageCount / 2});
  EXPECT_EQ(second_fork->GetClone().WaitForExit(), 0);
  first_fork.reset();
  EXPECT_EQ(host_->GetPager().GetIdleBytes(), 0);
  EXPECT_TRUE(second_fork->SendAndVerifyImage());
  EXPECT_EQ(host_->GetPager().GetStoredBytes(), kImageBytes);
}

TEST_P(ImagePersistenceTest, NextPagerHasTheImageAndLendsItsPagesOnlyToItsUser) {
  EXPECT_EQ(CountFetchedPages(), kPageCount);
  for (const char* image_id : {"a", "a", "b"}) {
    RestartPager();
    config_.image_id = image_id;
    EXPECT_EQ(CountFetchedPages(), 0);
    EXPECT_EQ(host_->GetCounters().damaged_pages, 0);
  }
  RestartPager();
  config_.owner_uid = 1000;
  EXPECT_EQ(CountFetchedPages(), kPageCount);
  EXPECT_TRUE(fs::is_empty(directory_.GetPath()));
}

TEST_P(ImagePersistenceTest, InheritedPagesSurviveToo) {
  EXPECT_EQ(CountFetchedPages(), kPageCount);
  RestartPager();
  image_->GetPages().bytes.back() ^= std::byte{1};
  proto::ImageDelta::Base& base = *config_.delta.add_bases();
  base.set_generation_id(std::exchange(config_.image_id, "b"));
  base.add_equal_runs()->set_page_count(kPageCount - 1);
  EXPECT_EQ(CountFetchedPages(), 1);
  const UniqueFd record(open((GetMemoryDirectory() / "2").c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_TRUE(WaitUntil([&] { return lseek(record.Get(), 0, SEEK_HOLE) > off_t{kPageSize}; }));
  RestartPager();
  EXPECT_EQ(CountFetchedPages(), 0);
}

TEST_P(ImagePersistenceTest, DamagedRecordCostsAFetch) {
  EXPECT_EQ(CountFetchedPages(), kPageCount);
  host_.reset();
  OverwriteBytes(GetMemoryDirectory() / "1", kPageSize + 700 * sizeof(PageDigest));
  RestartPager();
  EXPECT_EQ(CountFetchedPages(), 1);
  host_.reset();
  OverwriteBytes(GetMemoryDirectory() / "1", 60);
  RestartPager();
  EXPECT_TRUE(ListFiles(GetMemoryDirectory()).empty());
  EXPECT_EQ(CountFetchedPages(), kPageCount);
}

TEST_P(MappedImagePersistenceTest, DamagedDataAndZeroPagesNeverReachAClone) {
  image_->AddZeroRun({10, 2});
  std::ranges::fill(image_->GetPages().Slice({1100, 1}).bytes, std::byte{0});
  EXPECT_EQ(CountFetchedPages(), kPageCount - 2);
  host_.reset();
  const fs::path path = GetMemoryDirectory() / "1.memory";
  for (const PageIndex page : {10, 600}) OverwriteBytes(path, kTestImageAddress + page * kPageSize);
  PunchFileHole(UniqueFd(open(path.c_str(), O_WRONLY | O_CLOEXEC)).Get(),
                kTestImageAddress + 2 * kHugePageSize, kHugePageSize);
  RestartPager();
  EXPECT_EQ(CountFetchedPages(), kPagesPerHugePage);
  EXPECT_EQ(host_->GetCounters().damaged_pages, kPagesPerHugePage);
}

TEST(BackingFileTest, CannotBeLockedWhileAnEarlierMappingExists) {
  const UniqueFd file_system = GetValue(CreateImageFileSystem());
  auto file = GetValue(BackingFile::Create(file_system.Get(), "file"));
  void* mapping = mmap(nullptr, kPageSize, PROT_READ, MAP_PRIVATE, file->GetReadOnlyFd(), 0);
  file = GetValue(BackingFile::Open(file_system.Get(), "file"));
  EXPECT_FALSE(file->AcquireFileLock());
  munmap(mapping, kPageSize);
  EXPECT_TRUE(file->AcquireFileLock());
}

TEST_P(ImagePersistenceTest, StoredImageIsLoadedAfterARebootOrAnEviction) {
  const fs::path path = FillDiskCache();
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_EQ(fs::status(path.parent_path()).permissions(), fs::perms::owner_all);
  RebootHost();
  EXPECT_EQ(host_->GetPager().ListImages().at(0).resident_bytes, kImageBytes);
  EXPECT_EQ(CountFetchedPages(), 0);
  host_->GetPager().ReserveMemory(UINT64_MAX);
  EXPECT_EQ(host_->GetPager().GetStoredBytes(), 0);
  const auto fork = LaunchImage();
  EXPECT_TRUE(WaitUntil([&] { return host_->GetCounters().disk_read_pages == 2 * kPageCount; }));
  EXPECT_EQ(host_->GetCounters().disk_written_pages, 0);
}

TEST_P(ImagePersistenceTest, DamagedCachedPagesAreFetchedAndWrittenAgain) {
  const fs::path path = FillDiskCache();
  RebootHost();
  OverwriteBytes(path, sizeof(ImageFileChunk) + 5 * kPageSize);
  OverwriteBytes(path, 2 * sizeof(ImageFileChunk) + 100);
  EXPECT_EQ(CountFetchedPages(), 1 + kSlotCount);
  ASSERT_TRUE(WaitUntil([&] { return host_->GetCounters().disk_written_pages == 1 + kSlotCount; }));
  RebootHost();
  EXPECT_EQ(CountFetchedPages(), 0);
  RebootHost();
  fs::resize_file(path, 2 * sizeof(ImageFileChunk) + 100);
  EXPECT_EQ(CountFetchedPages(), kPageCount - 2 * kSlotCount);
}

TEST_P(MappedImagePersistenceTest, CopyOfAnotherImageIsIgnored) {
  const fs::path old_path = FillDiskCache();
  image_ = std::make_shared<TestImage>(kPageCount, /*seed=*/2);
  config_.image_id = "b";
  const fs::path path = FillDiskCache();
  RebootHost();
  fs::copy_file(old_path, path, fs::copy_options::overwrite_existing);
  EXPECT_EQ(CountFetchedPages(), kPageCount);
  host_.reset();
  fs::copy_file(old_path, path, fs::copy_options::overwrite_existing);
  RebootHost();
  EXPECT_EQ(CountFetchedPages(), kPageCount);
}

TEST_P(MappedImagePersistenceTest, ServedFilesAreLoadedWhenAProcessOrASiblingReadsThem) {
  image_->AddFileExtent(kPageCount / 2);
  FillDiskCache();
  RebootHost();
  const auto fork = LaunchImage();
  fork->GetSession().SetPaused(true);
  std::vector<std::byte> bytes(200 * kPageSize);
  ASSERT_OK(fork->GetGeneration().ReadPages(1500, bytes));
  EXPECT_TRUE(image_->Matches(bytes.data(), {1500, 200}));
  ASSERT_TRUE(fork->GetSession().GetSink().ReadPresentPage(2000, bytes));
  EXPECT_TRUE(image_->Matches(bytes.data(), {2000, 1}));
  EXPECT_LT(host_->GetCounters().disk_read_pages, kPageCount);
}

TEST_P(MappedImagePersistenceTest, RemovalLeavesNoFileAndSparesARunningClone) {
  FillDiskCache();
  RebootHost();
  EXPECT_EQ(host_->GetPager().ListStoredImageIds(), std::vector<std::string>{"a"});
  auto fork = LaunchImage();
  host_->GetPager().RemoveImage("a");
  EXPECT_TRUE(fork->SendAndVerifyImage());
  fork.reset();
  EXPECT_TRUE(host_->GetPager().ListStoredImageIds().empty());
  host_.reset();
  EXPECT_TRUE(ListFiles(options_.disk_cache_directory).empty());
  EXPECT_TRUE(ListFiles(GetMemoryDirectory()).empty());
}

TEST_P(MappedImagePersistenceTest, DiskCacheDeletesItsOldestFileAtItsLimitAndOnAFullDisk) {
  options_.disk_cache_limit_bytes = kImageBytes * 5 / 2;
  RestartPager();
  const fs::path first_path = FillDiskCache();
  config_.image_id = "b";
  const fs::path second_path = FillDiskCache();
  config_.image_id = "a";
  LaunchImage();
  config_.image_id = "c";
  FillDiskCache();
  EXPECT_TRUE(fs::exists(first_path));
  EXPECT_FALSE(fs::exists(second_path));
  available_disk_bytes_ = 0;
  EXPECT_EQ(CountFetchedPages(), 0);
  EXPECT_TRUE(WaitUntil([&] { return ListFiles(options_.disk_cache_directory).empty(); }));
}

}  // namespace
}  // namespace flockfork
