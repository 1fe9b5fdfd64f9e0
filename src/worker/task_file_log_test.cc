#include "worker/task_file_log.h"

#include <sys/mman.h>

#include "base/file_io.h"
#include "base/test_support.h"
#include "base/unique_fd.h"

namespace flockfork {
namespace {

TEST(TaskFileLogTest, OmitsTheCachesOfNameServices) {
  const UniqueFd log(memfd_create("log", MFD_CLOEXEC));
  for (const std::string_view path : {"/var/lib/sss/mc/missing", "/var/lib/missing/index"}) {
    const FileLogEntry entry{.path_length = static_cast<uint32_t>(path.size())};
    ASSERT_OK(WriteFully(log.Get(), std::as_bytes(std::span(&entry, 1))));
    ASSERT_OK(WriteFully(log.Get(), std::as_bytes(std::span(path))));
  }
  std::vector<Removal> removals;
  const auto files = EvaluateTaskFileLog(log.Get(), /*start_time_ns=*/0, removals);
  ASSERT_OK(files.status());
  ASSERT_EQ(files->size(), 1);
  EXPECT_EQ(files->front().path, "/var/lib/missing/index");
}

}  // namespace
}  // namespace flockfork
