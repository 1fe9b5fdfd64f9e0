#include "files/block_cache.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/page.h"
#include "base/test_support.h"

namespace flockfork {
namespace {

class BlockCacheTest : public testing::Test {
 protected:
  std::string StoreBlock(uid_t uid, const std::string& data) {
    proto::FileAnswer answer;
    answer.set_digest(ComputeDigest(data));
    cache_.StoreBlock(uid, answer, data);
    return answer.digest();
  }

  TemporaryDirectory directory_;
  uint64_t available_bytes_ = 1 << 20;
  BlockCache cache_{directory_.GetPath(), 2 * kPageSize, [this] { return available_bytes_; }};
};

TEST_F(BlockCacheTest, BlockBelongsToOneUser) {
  const std::string digest = StoreBlock(/*uid=*/1, "abcdef");
  EXPECT_EQ(cache_.ReadBlock(1, digest, /*offset=*/2, /*max_bytes=*/3), "cde");
  EXPECT_EQ(cache_.ReadBlock(2, digest), std::nullopt);
}

TEST_F(BlockCacheTest, LeastRecentlyUsedBlockIsEvicted) {
  const std::string first_digest = StoreBlock(1, "first");
  const std::string second_digest = StoreBlock(1, "second");
  EXPECT_EQ(cache_.ReadBlock(1, first_digest), "first");
  StoreBlock(1, "third");
  EXPECT_TRUE(cache_.HasBlock(1, first_digest));
  EXPECT_FALSE(cache_.HasBlock(1, second_digest));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory_.GetPath()), {}), 2);
}

TEST_F(BlockCacheTest, FullDiskEmptiesTheCache) {
  StoreBlock(1, "first");
  available_bytes_ = 0;
  EXPECT_FALSE(cache_.HasBlock(1, StoreBlock(1, "second")));
  EXPECT_TRUE(is_empty(directory_.GetPath()));
}

TEST_F(BlockCacheTest, TruncatedBlockIsForgotten) {
  const std::string digest = StoreBlock(1, "abcdef");
  resize_file(*std::filesystem::directory_iterator(directory_.GetPath()), 3);
  EXPECT_EQ(cache_.ReadBlock(1, digest), std::nullopt);
  EXPECT_FALSE(cache_.HasBlock(1, digest));
}

TEST_F(BlockCacheTest, DamagedBlockIsForgottenAndStoredAgain) {
  const std::string digest = StoreBlock(1, "abcdef");
  std::ofstream(std::filesystem::directory_iterator(directory_.GetPath())->path()) << "abcdeX";
  EXPECT_EQ(cache_.ReadBlock(1, digest, /*offset=*/0, /*max_bytes=*/3), std::nullopt);
  EXPECT_FALSE(cache_.HasBlock(1, digest));
  EXPECT_EQ(cache_.ReadBlock(1, StoreBlock(1, "abcdef")), "abcdef");
}

}  // namespace
}  // namespace flockfork
