#include "results/result_service.h"

#include <gmock/gmock.h>

#include "base/text_file.h"
#include "proto/results.grpc.pb.h"
#include "results/chunk_codec.h"
#include "results/replica_client.h"
#include "results/replica_file.h"
#include "results/testing/test_pool.h"
#include "rpc/status.h"
#include "store/host_catalog.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;
using absl::StatusCode;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr int kFaultCallIndex = 80;

class ResultServiceTest : public TestPool {
 protected:
  // Returns a reader of text_ that calls `inject_fault` in the eighth chunk, when the first ones
  // have left the encoder.
  ResultReader MakeFaultyReader(const std::function<absl::Status()>& inject_fault) {
    return [read = MakeTextReader(text_), inject_fault,
            call_count = 0](std::span<std::byte> buffer) mutable -> absl::StatusOr<size_t> {
      if (++call_count == kFaultCallIndex) FF_RETURN_IF_ERROR(inject_fault());
      return read(buffer);
    };
  }

  void BreakDisk(int index) { fs::remove_all(GetDataPath(index) / "temporary"); }

  const std::string text_ = MakeRandomBytes(9 * kChunkBytes + 17);
};

TEST_F(ResultServiceTest, StoresResultsOfEverySizeClassOnTwoHosts) {
  for (const std::string& text :
       {std::string(), std::string("x"), std::string(kChunkBytes, 'A'), text_}) {
    const proto::ResultRecord record = GetValue(ReplicateResult(MakeTextReader(text)));
    EXPECT_THAT(record.replica_hosts(), ElementsAre("host1", "host2"));
    EXPECT_EQ(record.size_bytes(), text.size());
    for (const int index : {0, 1, 2}) EXPECT_TRUE(GetValue(ReadResult(index, record)) == text);
  }
}

TEST_F(ResultServiceTest, ReadsLikePread) {
  const proto::ResultRecord record = GetValue(ReplicateResult(MakeTextReader(text_)));
  std::string buffer(100, '\0');
  const auto read_at = [&](size_t offset) {
    const auto bytes = std::as_writable_bytes(std::span(buffer));
    return buffer.substr(0,
                         GetValue(GetHost(0).results->ReadResult("f", 1, record, offset, bytes)));
  };
  EXPECT_EQ(read_at(kChunkBytes - 50), text_.substr(kChunkBytes - 50, 100));
  EXPECT_EQ(read_at(text_.size() - 3), text_.substr(text_.size() - 3));
  EXPECT_EQ(read_at(text_.size() + 1), "");
}

TEST_F(ResultServiceTest, ReadsFromEitherReplicaAndNamesBothWhenBothAreDown) {
  const proto::ResultRecord record = GetValue(ReplicateResult(MakeTextReader(text_)));
  StopHost(1);
  EXPECT_TRUE(GetValue(ReadResult(0, record)) == text_);
  StopHost(2);
  EXPECT_EQ(ReadResult(0, record).status(),
            absl::UnavailableError("cannot read the result of clone 1 of fork f; host1: host host1 "
                                   "is down; host2: host host2 is down"));
  StartHost(1);
  EXPECT_TRUE(GetValue(ReadResult(0, record)) == text_);
}

TEST_F(ResultServiceTest, ReadsFromAHostWhoseLeaseHasEnded) {
  const proto::ResultRecord record = GetValue(ReplicateResult(MakeTextReader(text_)));
  StopHost(1);
  GetHost(2).registry->WithdrawHost();
  ASSERT_TRUE(
      WaitUntil([&] { return !GetHost(0).hosts.FindLiveHost("host2", GetTestDeadline()).ok(); }));
  EXPECT_TRUE(GetValue(ReadResult(0, record)) == text_);
}

TEST_F(ResultServiceTest, CombinesReplicasThatAreCorruptInDifferentChunks) {
  const proto::ResultRecord record = GetValue(ReplicateResult(MakeTextReader(text_)));
  FlipFileByte(GetReplicaPath(1, record), kChunkBytes * 3 / 2);
  FlipFileByte(GetReplicaPath(2, record), kChunkBytes * 7 / 2);
  EXPECT_TRUE(GetValue(ReadResult(0, record)) == text_);
  FlipFileByte(GetReplicaPath(2, record), kChunkBytes * 3 / 2);
  EXPECT_EQ(ReadResult(0, record).status().code(), StatusCode::kDataLoss);
}

TEST_F(ResultServiceTest, CombinesACorruptReplicaWithOneThatHasAnyOtherDamage) {
  std::string compressible_text = text_.substr(0, 3 * kChunkBytes - 5);
  for (char& byte : compressible_text) byte = static_cast<char>(byte & 0x0f);
  const std::vector<std::function<void(const fs::path&)>> damages = {
      [](const fs::path& path) { fs::resize_file(path, fs::file_size(path) - 1); },
      [](const fs::path& path) { fs::resize_file(path, fs::file_size(path) / 2); },
      [](const fs::path& path) { fs::resize_file(path, fs::file_size(path) + 1); },
      [](const fs::path& path) { FlipFileByte(path, 0); },        // The header.
      [](const fs::path& path) { FlipFileByte(path, 100'000); },  // The next block.
      [](const fs::path& path) { FlipFileByte(path, fs::file_size(path) - 40); },  // A hash.
      [](const fs::path& path) { FlipFileByte(path, fs::file_size(path) - 8); }};  // The table.
  for (const std::string& text : {text_.substr(0, 2 * kChunkBytes + 17), compressible_text}) {
    for (size_t index = 0; index < damages.size(); ++index) {
      SCOPED_TRACE(absl::StrCat("size ", text.size(), ", damage ", index));
      const proto::ResultRecord record = GetValue(ReplicateResult(MakeTextReader(text)));
      FlipFileByte(GetReplicaPath(1, record), 1000);
      damages[index](GetReplicaPath(2, record));
      EXPECT_TRUE(ReadResult(0, record).value_or("") == text);
    }
  }
}

// The client of the admin socket times out without such chunks.
TEST_F(ResultServiceTest, ReadOfFormat1ShowsProgressBeforeItsFirstByte) {
  auto writer =
      GetValue(ReplicaWriter::Create(*GetHost(1).directory, MakeResultReference("f", 1, {}).key(),
                                     proto::ResultRecord::BLOCK_CHECKSUMS));
  ASSERT_OK(writer.AppendChunk({std::as_bytes(std::span(text_)).first(kChunkBytes)}));
  proto::ResultRecord record = GetValue(writer.CommitReplica());
  record.add_replica_hosts("host1");
  std::vector<size_t> sizes;
  const auto record_size = [&](EncodedChunk chunk) {
    sizes.push_back(chunk.data.size());
    return absl::OkStatus();
  };
  ASSERT_OK(GetHost(1).results->GetReplicaClient().ReadResult(MakeResultReference("f", 1, record),
                                                              0, kChunkBytes, record_size));
  EXPECT_THAT(sizes, ElementsAre(0, kChunkBytes));
}

TEST_F(ResultServiceTest, CombinesCorruptReplicasOfFormat1) {
  proto::ResultRecord record;
  for (const int index : {1, 2}) {
    auto writer = GetValue(ReplicaWriter::Create(*GetHost(index).directory,
                                                 MakeResultReference("f", 1, {}).key(),
                                                 proto::ResultRecord::BLOCK_CHECKSUMS));
    for (const size_t offset : {size_t{0}, kChunkBytes}) {
      ASSERT_OK(writer.AppendChunk({std::as_bytes(std::span(text_)).subspan(offset, kChunkBytes)}));
    }
    record = GetValue(writer.CommitReplica());
    FlipFileByte(GetReplicaPath(index, record), index * kChunkBytes - 1000);
  }
  for (const char* host_name : {"host1", "host2"}) record.add_replica_hosts(host_name);
  EXPECT_TRUE(GetValue(ReadResult(0, record)) == text_.substr(0, 2 * kChunkBytes));
}

TEST_F(ResultServiceTest, DaemonThatDoesNotNameItselfTakesOnlyResultsOfEarlierFormats) {
  class EarlierService : public proto::ReplicaServiceV1::Service {
    grpc::Status CopyReplica(
        grpc::ServerContext* /*context*/,
        grpc::ServerReaderWriter<proto::ResultRecord, proto::ResultReference>* stream) override {
      proto::ResultReference result;
      return stream->Read(&result) && stream->Write({}) ? grpc::Status::OK
                                                        : grpc::Status::CANCELLED;
    }
  } service;
  proto::HostReference host = GetHost(3).registry->GetHost();
  host.set_control_port(host.control_port() + 1);
  const auto server =
      GetValue(etcd_.GetChannels().StartServer(host.address(), host.control_port(), {&service}));
  ReplicaClient& client = GetHost(0).results->GetReplicaClient();
  proto::ResultReference result;
  EXPECT_TRUE(WaitUntil([&] { return client.CopyReplica(host, result, {}).ok(); }));
  result.mutable_record()->set_digest_kind(proto::ResultRecord::CHUNK_HASHES);
  EXPECT_TRUE(absl::IsUnavailable(client.CopyReplica(host, result, {})));
}

TEST_F(ResultServiceTest, CopiesCompressedResultWhenTheReplicaHostIsLost) {
  const std::string text(9 * kChunkBytes + 17, 'A');
  const proto::ResultRecord record = GetValue(ReplicateResult(
      [&, read = MakeTextReader(text), call_count = 0](std::span<std::byte> buffer) mutable {
        if (++call_count == kFaultCallIndex) StopHost(2);
        return read(buffer);
      }));
  EXPECT_THAT(record.replica_hosts(), ElementsAre("host1", "host3"));
  EXPECT_LT(fs::file_size(GetReplicaPath(3, record)), kChunkBytes);
  StopHost(1);
  EXPECT_TRUE(GetValue(ReadResult(0, record)) == text);
}

TEST_F(ResultServiceTest, UsesAnotherHostWhenTheReplicaHostDiesInMidStream) {
  const proto::ResultRecord record = GetValue(ReplicateResult(MakeFaultyReader([&] {
    StopHost(2);
    return absl::OkStatus();
  })));
  EXPECT_THAT(record.replica_hosts(), ElementsAre("host1", "host3"));
  StopHost(1);
  EXPECT_TRUE(GetValue(ReadResult(0, record)) == text_);
}

TEST_F(ResultServiceTest, UsesTwoOtherHostsWhenTheLocalDiskFails) {
  const proto::ResultRecord record = GetValue(ReplicateResult(MakeFaultyReader([&] {
    BreakDisk(1);
    return absl::OkStatus();
  })));
  EXPECT_THAT(record.replica_hosts(), ElementsAre("host2", "host3"));
  EXPECT_TRUE(GetValue(ReadResult(3, record)) == text_);
  EXPECT_THAT(GetValue(ReplicateResult(MakeTextReader(text_))).replica_hosts(),
              ElementsAre("host2", "host3"));
}

TEST_F(ResultServiceTest, UsesAHostOutsideTheForkWhenNoCandidateWorks) {
  BreakDisk(2);
  BreakDisk(3);
  EXPECT_THAT(GetValue(ReplicateResult(MakeTextReader(text_))).replica_hosts(),
              ElementsAre("host1", "host0"));
}

TEST_F(ResultServiceTest, RetriesTheLocalDiskWhenThereIsNoThirdHost) {
  for (const int index : {0, 3}) StopHost(index);
  BreakDisk(1);
  const proto::ResultRecord record = GetValue(ReplicateResult(MakeFaultyReader([&] {
    fs::create_directory(GetDataPath(1) / "temporary");
    return absl::OkStatus();
  })));
  EXPECT_THAT(record.replica_hosts(), ElementsAre("host2", "host1"));
  StopHost(2);
  EXPECT_TRUE(GetValue(ReadResult(1, record)) == text_);
}

TEST_F(ResultServiceTest, NeverAcknowledgesASingleReplica) {
  for (const int index : {0, 2, 3}) StopHost(index);
  std::stop_source stop_source;
  const std::jthread stopper([&] {
    EXPECT_TRUE(WaitUntil([&] { return fs::exists(GetDataPath(1) / "forks/f"); }));
    stop_source.request_stop();
  });
  EXPECT_EQ(ReplicateResult(MakeTextReader(text_), stop_source.get_token()).status().code(),
            StatusCode::kCancelled);
}

TEST_F(ResultServiceTest, BrokenInputLeavesNoFile) {
  const absl::Status error = absl::AbortedError("the guest has exited");
  EXPECT_EQ(ReplicateResult(MakeFaultyReader([&] { return error; })).status(), error);
  for (const int index : {1, 2}) {
    EXPECT_TRUE(WaitUntil([&] { return fs::is_empty(GetDataPath(index) / "temporary"); }));
    EXPECT_TRUE(fs::is_empty(GetDataPath(index) / "forks"));
  }
}

TEST_F(ResultServiceTest, HostWithoutThePoolsCertificateCannotJoinOrDeleteFiles) {
  const proto::ResultRecord record = GetValue(ReplicateResult(MakeTextReader(text_)));
  const TemporaryDirectory directory;
  TlsFiles files = IssueTestCertificate(directory.GetPath());
  // It trusts the pool too, so that only the servers' checks stand in its way.
  ASSERT_OK(WriteTextFile(files.ca_path, GetValue(ReadTextFile(files.ca_path)) +
                                             GetValue(ReadTextFile(etcd_.GetTlsFiles().ca_path))));
  const auto channels = GetValue(ChannelPool::Create(files));
  const auto client = GetValue(EtcdClient::Create(*channels, etcd_.GetEndpoints()));
  EXPECT_EQ(HostCatalog(*client).CheckFormatVersion(Clock::now() + 1s).code(),
            StatusCode::kUnavailable);

  grpc::ClientContext context;
  SetDeadline(context, GetTestDeadline());
  proto::DeleteFilesRequest request;
  request.set_fork_id("f");
  proto::EmptyReplicaResponse response;
  proto::ReplicaServiceV1::Stub stub(channels->GetChannel(GetHost(1).registry->GetHost()));
  EXPECT_EQ(stub.DeleteFiles(&context, request, &response).error_code(), grpc::UNAVAILABLE);
  EXPECT_TRUE(fs::exists(GetReplicaPath(1, record)));

  files.ca_path = etcd_.GetTlsFiles().ca_path;
  EXPECT_THAT(ChannelPool::Create(files).status().ToString(),
              HasSubstr("is not valid under the authority"));
}

}  // namespace
}  // namespace flockfork
