#include "storage/job_storage.h"

#include <gmock/gmock.h>

#include "base/test_support.h"
#include "base/text_file.h"
#include "job_files/local_job_file_pool.h"
#include "storage/location.h"

namespace flockfork {
namespace {

using ::testing::HasSubstr;

class JobStorageTest : public ::testing::TestWithParam<DataPath> {
 protected:
  void SetUp() override {
    ASSERT_OK(WriteTextFile(path_, "original"));
    location_ = GetValue(storage_.ResolveInput(path_)).value_or(proto::Location());
  }

  absl::StatusOr<std::string> ReadOnWorker() {
    std::string bytes(4, '\0');
    FF_RETURN_IF_ERROR(ReadRange(
        location_, 1, bytes, {.job_files = JobFileClient(pool_.GetSocketPath("worker"), token_)}));
    return bytes;
  }

  void ExpectOriginalUnlessDirect() {
    if (GetParam() == DataPath::kDirect) {
      EXPECT_TRUE(IsHostStorageError(ReadOnWorker().status()));
    } else {
      EXPECT_EQ(GetValue(ReadOnWorker()), "rigi");
    }
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.GetPath() / "reads.fq";
  const std::string token_ = JobFileClient::GenerateToken();
  LocalJobFilePool pool_{directory_.GetPath(), {"submitter", "worker"}};
  JobStorage storage_{GetParam(), std::make_shared<CredentialSource>(),
                      JobFileClient(pool_.GetSocketPath("submitter"), token_)};
  proto::Location location_;
};

TEST_P(JobStorageTest, HardLinkIsNoChange) {
  std::filesystem::create_hard_link(path_, path_ + ".link");
  EXPECT_EQ(GetValue(ReadOnWorker()), "rigi");
  EXPECT_OK(storage_.CheckInputs());
}

TEST_P(JobStorageTest, NeverReadsReplacement) {
  ASSERT_OK(WriteTextFile(path_ + ".new", "replaced"));
  std::filesystem::last_write_time(path_ + ".new", std::filesystem::last_write_time(path_));
  std::filesystem::rename(path_ + ".new", path_);
  ExpectOriginalUnlessDirect();
  EXPECT_OK(storage_.CheckInputs());
}

TEST_P(JobStorageTest, HostWithoutMountAsksSubmitter) {
  location_.mutable_shared_file()->mutable_path()->set_path(path_);
  location_.mutable_shared_file()->mutable_path()->set_boot_id("another machine");
  location_.mutable_shared_file()->mutable_path()->set_file_system_type("nfs4");
  ExpectOriginalUnlessDirect();
}

TEST_P(JobStorageTest, DetectsChangeInPlace) {
  ASSERT_OK(WriteTextFile(path_, "overwritten"));
  EXPECT_THAT(storage_.CheckInputs().ToString(), HasSubstr("has changed during the job"));
}

TEST_P(JobStorageTest, StreamsHaveNoLocation) {
  for (const char* path : {"-", "/dev/stdin", "/dev/null", "/proc/self/status"}) {
    EXPECT_FALSE(GetValue(storage_.ResolveInput(path)).has_value()) << path;
  }
}

TEST_P(JobStorageTest, FileThatTheDaemonRefusesHasNoLocation) {
  const bool needs_daemon = GetParam() != DataPath::kDirect;
  EXPECT_NE(GetValue(storage_.ResolveInput("/sys/devices/system/cpu/online")).has_value(),
            needs_daemon);
  EXPECT_EQ(storage_.HasInputWithoutLocation(), needs_daemon);
}

INSTANTIATE_TEST_SUITE_P(DataPaths, JobStorageTest,
                         ::testing::Values(DataPath::kAuto, DataPath::kDirect,
                                           DataPath::kSubmitter));

}  // namespace
}  // namespace flockfork
