#include "results/testing/test_pool.h"

#include <random>

#include "base/random.h"
#include "base/text_file.h"
#include "results/replica_file.h"

namespace flockfork {

std::string MakeRandomBytes(size_t size, uint32_t seed) {
  std::mt19937 generator(seed);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(generator());
  return bytes;
}

ResultReader MakeTextReader(const std::string& text) {
  return [remainder = std::as_bytes(std::span(text))](std::span<std::byte> buffer) mutable {
    const size_t size = std::min({remainder.size(), buffer.size(), size_t{100'003}});
    std::ranges::copy(remainder.first(size), buffer.begin());
    remainder = remainder.subspan(size);
    return size;
  };
}

void FlipFileByte(const std::filesystem::path& path, size_t offset) {
  std::string bytes = GetValue(ReadTextFile(path));
  bytes.at(offset) ^= 1;
  ASSERT_OK(WriteTextFile(path, bytes));
}

TestHost::TestHost(TestEtcd& etcd, const std::string& name, const std::filesystem::path& data_path)
    : directory(GetValue(DataDirectory::Open(data_path, /*min_free_bytes=*/0))),
      hosts(etcd.GetClient()) {
  proto::HostRecord record;
  proto::HostReference& host = *record.mutable_host();
  host.set_name(name);
  host.set_incarnation(GenerateRandom<uint64_t>());
  host.set_address(PickLoopbackAddress());
  host.set_control_port(27420);
  results = std::make_unique<ResultService>(host, *directory, etcd.GetChannels(), hosts);
  server = GetValue(etcd.GetChannels().StartServer(host.address(), host.control_port(),
                                                   {&results->GetRpcService()}));
  registry = GetValue(HostRegistry::Register(etcd.GetClient(), record, GetTestDeadline()));
}

TestHost::~TestHost() { server->Shutdown(std::chrono::system_clock::now()); }

TestPool::TestPool() : hosts_(kHostCount) {
  for (int index = 0; index < kHostCount; ++index) StartHost(index);
}

void TestPool::StartHost(int index) {
  hosts_[index] =
      std::make_unique<TestHost>(etcd_, absl::StrCat("host", index), GetDataPath(index));
  WaitForHostViews();
}

void TestPool::StopHost(int index) {
  hosts_[index].reset();
  WaitForHostViews();
}

void TestPool::WaitForHostViews() {
  const size_t host_count = kHostCount - std::ranges::count(hosts_, std::unique_ptr<TestHost>());
  for (const auto& host : hosts_) {
    if (host == nullptr) continue;
    EXPECT_TRUE(WaitUntil([&] {
      return GetValue(host->hosts.GetLiveHosts(GetTestDeadline())).size() == host_count;
    }));
  }
}

std::filesystem::path TestPool::GetDataPath(int index) const {
  return directory_.GetPath() / absl::StrCat("host", index);
}

std::filesystem::path TestPool::GetReplicaPath(int index, const proto::ResultRecord& record) const {
  return GetDataPath(index) / "forks/f" / GetReplicaFileName(1, record.digest());
}

absl::StatusOr<proto::ResultRecord> TestPool::ReplicateResult(const ResultReader& read,
                                                              const std::stop_token& stop_token) {
  std::vector<proto::HostReference> candidates;
  for (const int index : {1, 2, 3}) {
    if (hosts_[index] != nullptr) candidates.push_back(hosts_[index]->registry->GetHost());
  }
  return GetHost(1).results->ReplicateResult(
      "f", /*clone_id=*/1, /*attempt=*/1, read, [&] { return candidates; }, stop_token);
}

absl::StatusOr<std::string> TestPool::ReadResult(int index, const proto::ResultRecord& record) {
  std::string bytes(record.size_bytes() + 1, '\0');
  FF_ASSIGN_OR_RETURN(const size_t size,
                      GetHost(index).results->ReadResult("f", 1, record, /*offset=*/0,
                                                         std::as_writable_bytes(std::span(bytes))));
  return bytes.substr(0, size);
}

}  // namespace flockfork
