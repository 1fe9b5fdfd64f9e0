#include "base/unix_server.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

namespace flockfork {
namespace {

TEST(UnixServerTest, SocketNeverDeniesAccessWhileTheServerStarts) {
  constexpr int kStartCount = 300;
  const std::string path = testing::TempDir() + "unix-server-" + std::to_string(getpid());
  const mode_t original_mask = umask(022);
  int denial_count = 0;
  {
    const std::jthread observer([&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        struct stat attributes {};
        if (stat(path.c_str(), &attributes) == 0 && (attributes.st_mode & S_IWOTH) == 0) {
          ++denial_count;
        }
      }
    });
    for (int index = 0; index < kStartCount; ++index) {
      EXPECT_TRUE(UnixServer::Start(path, nullptr).ok());
    }
  }
  EXPECT_EQ(denial_count, 0);
  EXPECT_EQ(umask(original_mask), 022);
  unlink(path.c_str());
}

}  // namespace
}  // namespace flockfork
