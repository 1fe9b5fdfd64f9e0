#include "checkpoint/files/source_file.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <thread>

#include "base/time.h"

namespace flockfork {
namespace {

constexpr size_t kFileBytes = size_t{8} << 20;

class TmpfsFileTest : public testing::Test {
 protected:
  void SetUp() override {
    const UniqueFd created(mkstemp(path_.data()));
    ASSERT_EQ(ftruncate(created.Get(), kFileBytes), 0);
  }
  void TearDown() override { unlink(path_.c_str()); }

  UniqueFd OpenFile(int flags) const { return UniqueFd(open(path_.c_str(), flags | O_CLOEXEC)); }

  // Returns the file once it is too old to be volatile, or null after a timeout.
  std::shared_ptr<SourceFile> OpenSettledFile() const {
    for (const TimePoint deadline = Clock::now() + 30s; Clock::now() < deadline;) {
      auto file = SourceFile::Open(OpenFile(O_RDONLY).Get(), path_).value();
      if (!file->IsVolatile()) return file;
      std::this_thread::sleep_for(10ms);
    }
    return nullptr;
  }

  std::string path_ = "/dev/shm/flockfork-test-XXXXXX";
};

class LocalFileTest : public TmpfsFileTest {
 protected:
  LocalFileTest() { path_ = testing::TempDir() + "flockfork-test-XXXXXX"; }
};

TEST_F(LocalFileTest, RenamingIsNotAChange) {
  const auto file = OpenSettledFile();
  ASSERT_NE(file, nullptr);
  OpenSettledFile();  // Its watch is the same one.
  const std::string old_path = std::exchange(path_, path_ + ".old");
  ASSERT_EQ(rename(old_path.c_str(), path_.c_str()), 0);
  EXPECT_EQ(file->CheckUnchanged(), absl::OkStatus());
}

TEST_F(LocalFileTest, UnlinkingHidesNoWriteThatKeepsTheModificationTime) {
  const auto file = OpenSettledFile();
  ASSERT_NE(file, nullptr);
  ASSERT_EQ(write(OpenFile(O_WRONLY).Get(), "x", 1), 1);
  const timespec times[] = {file->GetStatus().st_atim, file->GetStatus().st_mtim};
  ASSERT_EQ(utimensat(AT_FDCWD, path_.c_str(), times, 0), 0);
  ASSERT_EQ(unlink(path_.c_str()), 0);
  EXPECT_TRUE(absl::IsDataLoss(file->CheckUnchanged()));
}

TEST_F(TmpfsFileTest, ReadersAndUnlinkingAreNotChanges) {
  const auto file = OpenSettledFile();
  ASSERT_NE(file, nullptr);
  const UniqueFd reader = OpenFile(O_RDONLY);
  ASSERT_EQ(unlink(path_.c_str()), 0);
  EXPECT_EQ(file->CheckUnchanged(), absl::OkStatus());
}

TEST_F(TmpfsFileTest, DetectsAWriterThatIsStillMapped) {
  const auto file = OpenSettledFile();
  ASSERT_NE(file, nullptr);
  void* memory = mmap(nullptr, kFileBytes, PROT_READ, MAP_SHARED, OpenFile(O_RDWR).Get(), 0);
  ASSERT_NE(memory, MAP_FAILED);
  EXPECT_TRUE(absl::IsDataLoss(file->CheckUnchanged()));
  munmap(memory, kFileBytes);
}

TEST_F(TmpfsFileTest, DetectsAWriterThatHasClosedTheFile) {
  const auto file = OpenSettledFile();
  ASSERT_NE(file, nullptr);
  ASSERT_TRUE(OpenFile(O_RDWR).IsValid());
  EXPECT_TRUE(absl::IsDataLoss(file->CheckUnchanged()));
  EXPECT_TRUE(absl::IsDataLoss(file->CheckUnchanged()));
}

}  // namespace
}  // namespace flockfork
