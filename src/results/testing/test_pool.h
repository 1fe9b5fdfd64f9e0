#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "results/result_service.h"
#include "store/host_registry.h"
#include "store/testing/test_etcd.h"

namespace flockfork {

// Returns incompressible bytes that depend only on the arguments.
std::string MakeRandomBytes(size_t size, uint32_t seed = 0);

// Returns `text` in pieces that are aligned with nothing. `text` must outlive the reader.
ResultReader MakeTextReader(const std::string& text);

void FlipFileByte(const std::filesystem::path& path, size_t offset);

// One run of the parts of a daemon that store results.
struct TestHost {
  TestHost(TestEtcd& etcd, const std::string& name, const std::filesystem::path& data_path);
  ~TestHost();

  std::unique_ptr<DataDirectory> directory;
  HostDirectory hosts;
  std::unique_ptr<ResultService> results;
  std::unique_ptr<grpc::Server> server;
  std::unique_ptr<HostRegistry> registry;
};

// A fixture with etcd and the hosts host0 to host3.
class TestPool : public ::testing::Test {
 protected:
  static constexpr int kHostCount = 4;

  TestPool();

  // Both return once every running host has seen the change.
  void StartHost(int index);
  void StopHost(int index);

  TestHost& GetHost(int index) { return *hosts_.at(index); }
  std::filesystem::path GetDataPath(int index) const;
  std::filesystem::path GetReplicaPath(int index, const proto::ResultRecord& record) const;

  // Stores the result of clone 1 of fork "f" from host1, with candidates host2 and host3.
  absl::StatusOr<proto::ResultRecord> ReplicateResult(const ResultReader& read,
                                                      const std::stop_token& stop_token = {});
  // Reads that result through host `index`.
  absl::StatusOr<std::string> ReadResult(int index, const proto::ResultRecord& record);

  TestEtcd etcd_;

 private:
  void WaitForHostViews();

  TemporaryDirectory directory_;
  std::vector<std::unique_ptr<TestHost>> hosts_;
};

}  // namespace flockfork
