#include "job_files/job_file_client.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <future>
#include <random>

#include "base/file_io.h"
#include "base/test_support.h"
#include "job_files/job_file_lease.h"
#include "job_files/local_job_file_pool.h"

namespace flockfork {
namespace {

using testing::ElementsAre;

proto::JobFileExtent MakeExtent(const proto::JobFileName& name, uint64_t offset, uint64_t size) {
  proto::JobFileExtent extent;
  *extent.mutable_file() = name;
  extent.set_offset(offset);
  extent.set_size_bytes(size);
  return extent;
}

class JobFileTest : public testing::Test {
 protected:
  JobFileClient MakeClient(const std::string& host) { return {pool_.GetSocketPath(host), token_}; }

  proto::JobFileName WriteFile(const std::string& host, std::string_view content) {
    const JobFile file = GetValue(MakeClient(host).CreateFile());
    EXPECT_OK(WriteFully(file.fd.Get(), std::as_bytes(std::span(content))));
    return file.name;
  }

  const TemporaryDirectory directory_;
  LocalJobFilePool pool_{directory_.GetPath(), {"a", "b", "c"}};
  const std::string token_ = JobFileClient::GenerateToken();
  const JobFileClient client_ = MakeClient("a");
};

TEST_F(JobFileTest, ReadsRandomExtentsOfAllHostsInOrder) {
  std::mt19937_64 random(1);
  std::vector<std::pair<proto::JobFileName, std::string>> files;
  for (const char* host : {"a", "b", "b", "c"}) {
    std::string content(kMaxJobFileReadBytes + 1000, '\0');
    std::ranges::generate(content, [&] { return static_cast<char>(random()); });
    files.emplace_back(WriteFile(host, content), content);
  }
  std::vector<proto::JobFileExtent> extents;
  std::string expected_bytes;
  for (int index = 0; index < 3 * kMaxJobFileCountPerRequest; ++index) {
    const auto& [name, content] = files[random() % files.size()];
    const size_t size = index % 20000 == 0 ? content.size() : random() % 50;
    const size_t offset = random() % (content.size() - size + 1);
    extents.push_back(MakeExtent(name, offset, size));
    expected_bytes += content.substr(offset, size);
  }
  std::string bytes(expected_bytes.size(), '\0');
  ASSERT_OK(client_.ReadExtents(extents, bytes));
  EXPECT_TRUE(bytes == expected_bytes);
  EXPECT_TRUE(GetValue(client_.ReadFile(files[1].first)) == files[1].second);
}

TEST_F(JobFileTest, ReportsRemovedAndTruncatedFilesAndStoppedHosts) {
  const proto::JobFileName name = WriteFile("b", "text");
  const auto read_losses = [&](size_t size) {
    JobFileLosses losses;
    std::string bytes(size, '\0');
    EXPECT_TRUE(absl::IsDataLoss(client_.ReadExtents(std::array{MakeExtent(name, 0, size)}, bytes,
                                                     {.timeout = 1ms, .losses = &losses})));
    return losses;
  };
  EXPECT_THAT(read_losses(5).missing_file_ids, ElementsAre(name.file_id()));
  pool_.StopHost("b");
  EXPECT_THAT(read_losses(4).unreachable_hosts, ElementsAre("b"));
  pool_.RestartHost("b");
  EXPECT_EQ(GetValue(client_.ReadFile(name)), "text");
  client_.RemoveFiles(std::array{name});
  EXPECT_TRUE(WaitUntil([&] { return absl::IsDataLoss(client_.ReadFile(name).status()); }));
}

TEST_F(JobFileTest, ImportedFileHasTheContentOfTheExportedOne) {
  const std::string content = std::string(3 << 20, 'x') + "end";
  proto::JobFileName name = WriteFile("b", content);
  ASSERT_OK(WriteFully(GetValue(MakeClient("b").OpenFile(kMaxReservedJobFileId)).fd.Get(),
                       std::as_bytes(std::span(content))));
  const std::vector<JobFileStore::StoredFile> files = pool_.GetStore("b")->ListFiles();
  ASSERT_THAT(files, testing::SizeIs(1));
  const auto copy_file = [&](uint64_t min_free_disk_bytes) {
    return pool_.GetStore("b")->ExportFile(files[0], [&](const proto::JobFileChunk& chunk) {
      return pool_.GetStore("c")->ImportChunk(chunk, min_free_disk_bytes, Clock::now());
    });
  };
  EXPECT_TRUE(absl::IsResourceExhausted(copy_file(uint64_t{1} << 62)));
  ASSERT_OK(copy_file(0));
  name.set_host("c");
  EXPECT_TRUE(GetValue(client_.ReadFile(name)) == content);

  proto::JobFileChunk chunk;
  chunk.set_job_name("..");
  EXPECT_TRUE(absl::IsInvalidArgument(pool_.GetStore("c")->ImportChunk(chunk, 0, Clock::now())));
}

TEST_F(JobFileTest, StopRequestEndsARead) {
  const proto::JobFileName name = WriteFile("b", "text");
  pool_.StopHost("b");
  const std::stop_source stop_source;
  auto content = std::async(std::launch::async, [&] {
    return client_.ReadFile(name, {.timeout = 1h, .stop_token = stop_source.get_token()});
  });
  stop_source.request_stop();
  EXPECT_TRUE(absl::IsCancelled(content.get().status()));
}

TEST_F(JobFileTest, AnotherTokenOrUserFindsNoFile) {
  const proto::JobFileName name = WriteFile("a", "text");
  const JobFileClient other_client(pool_.GetSocketPath("a"), JobFileClient::GenerateToken());
  EXPECT_TRUE(absl::IsDataLoss(other_client.ReadFile(name).status()));

  proto::JobFileRequest request;
  request.set_token(token_);
  request.mutable_read()->add_file_ids(name.file_id());
  request.mutable_read()->add_offsets(0);
  request.mutable_read()->add_sizes(4);
  for (const uid_t uid : {getuid(), getuid() + 1}) {
    request.set_owner_uid(uid);
    proto::JobFileReply reply;
    UniqueFd fd;
    ASSERT_OK(pool_.GetStore("a")->RunOperation(request, Clock::now(), reply, fd));
    EXPECT_EQ(reply.data(), uid == getuid() ? "text" : "");
  }
}

TEST_F(JobFileTest, FilesExpireUnlessTheyAreRenewed) {
  const proto::JobFileName name = WriteFile("a", "text");
  pool_.RestartHost("a");
  client_.SetLifetime({""}, 10 * kDefaultJobFileLifetime);
  pool_.GetStore("a")->DeleteExpiredJobs(Clock::now() + 2 * kDefaultJobFileLifetime);
  EXPECT_OK(client_.ReadFile(name).status());
  pool_.GetStore("a")->DeleteExpiredJobs(Clock::now() + 10 * kDefaultJobFileLifetime);
  EXPECT_TRUE(is_empty(directory_.GetPath() / "a"));
}

TEST_F(JobFileTest, LockedFilesExpireOnlyAfterTheirLease) {
  const proto::JobFileName name = WriteFile("a", "text");
  auto lease = std::make_unique<JobFileLease>(client_);
  ASSERT_OK(lease->LockLocalFiles());
  pool_.RestartHost("a");
  const TimePoint later_time = Clock::now() + 2 * kMaxJobFileLifetime;
  pool_.GetStore("a")->DeleteExpiredJobs(later_time);
  EXPECT_OK(client_.ReadFile(name).status());
  lease.reset();
  EXPECT_TRUE(WaitUntil([&] {
    pool_.GetStore("a")->DeleteExpiredJobs(later_time);
    return is_empty(directory_.GetPath() / "a");
  }));
}

TEST_F(JobFileTest, LeasePublishesAgainAfterARestartAndDeletesOnAllHosts) {
  const UniqueFd fd(memfd_create("input", MFD_CLOEXEC));
  ASSERT_EQ(write(fd.Get(), "reads", 5), 5);
  JobFileLease lease(client_);
  const proto::JobFileName name = GetValue(lease.PublishFile(fd.Get()));
  pool_.RestartHost("a");
  EXPECT_EQ(GetValue(MakeClient("b").ReadFile(name, {.timeout = 60s})), "reads");

  lease.AddHost(WriteFile("c", "text").host());
  lease.DeleteAllFiles();
  EXPECT_TRUE(WaitUntil([&] { return is_empty(directory_.GetPath() / "c"); }));
}

TEST_F(JobFileTest, ReadErrorOfAPublishedFileIsNoOutage) {
  const std::string path = directory_.GetPath() / "input";
  const UniqueFd fd(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  const proto::JobFileName name = GetValue(client_.PublishFile(fd.Get(), 1));
  JobFileLosses losses;
  EXPECT_TRUE(absl::IsDataLoss(MakeClient("b").ReadFile(name, {.losses = &losses}).status()));
  EXPECT_TRUE(losses.unreachable_hosts.empty());
}

TEST_F(JobFileTest, RefusesToPublishKernelFilesAndDevices) {
  for (const char* path : {"/proc/self/stat", "/dev/zero", "/"}) {
    const UniqueFd fd(open(path, O_RDONLY | O_CLOEXEC));
    EXPECT_TRUE(absl::IsInvalidArgument(client_.PublishFile(fd.Get(), 1).status())) << path;
  }
}

}  // namespace
}  // namespace flockfork
