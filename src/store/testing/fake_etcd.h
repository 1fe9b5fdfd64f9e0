#pragma once

#include <array>
#include <atomic>

#include "proto/etcd.grpc.pb.h"
#include "store/testing/test_etcd.h"

namespace flockfork {

// Three members without keys, for responses that a real etcd gives only in a race. Their database
// is full until it is defragmented.
class FakeEtcd {
 public:
  static constexpr int64_t kQuotaBytes = 1 << 20;

  struct Member {
    std::atomic<bool> is_lagging = false;  // It answers only requests that bypass the log.
    std::atomic<bool> is_defragmented = false;
  };

  FakeEtcd() {
    std::vector<std::string> endpoints;
    for (Member& member : members) {
      const std::string address = PickLoopbackAddress();
      services_.push_back(std::make_unique<KeyService>(*this, member));
      grpc::Service* const keys = services_.back().get();
      services_.push_back(std::make_unique<MaintenanceService>(member));
      servers_.push_back(
          GetValue(channels_->StartServer(address, 2379, {keys, services_.back().get()})));
      endpoints.push_back(address + ":2379");
    }
    client_ = GetValue(EtcdClient::Create(*channels_, endpoints));
    client_->SetQuotaReader([] { return kQuotaBytes; });
  }

  EtcdClient& GetClient() { return *client_; }

  std::array<Member, 3> members;
  std::atomic<uint64_t> term = 1;
  std::atomic<int64_t> revision = 1;
  // Unless `stale_revision` is 0, these replace the two above in the next response to Range.
  std::atomic<uint64_t> stale_term = 1;
  std::atomic<int64_t> stale_revision = 0;

 private:
  class KeyService : public etcd::KV::Service {
   public:
    KeyService(FakeEtcd& cluster, const Member& member) : cluster_(cluster), member_(member) {}

    grpc::Status Range(grpc::ServerContext* /*call*/, const etcd::RangeRequest* /*request*/,
                       etcd::RangeResponse* response) override {
      grpc::Status status = FillHeader(*response->mutable_header());
      if (const int64_t revision = cluster_.stale_revision.exchange(0); revision != 0) {
        response->mutable_header()->set_revision(revision);
        response->mutable_header()->set_raft_term(cluster_.stale_term);
      }
      return status;
    }
    grpc::Status Txn(grpc::ServerContext* /*call*/, const etcd::TxnRequest* request,
                     etcd::TxnResponse* response) override {
      response->set_succeeded(true);
      while (response->responses_size() < request->on_success_size()) response->add_responses();
      return FillHeader(*response->mutable_header());
    }
    grpc::Status Compact(grpc::ServerContext* /*call*/, const etcd::CompactionRequest* /*request*/,
                         etcd::CompactionResponse* /*response*/) override {
      return grpc::Status::OK;
    }

   private:
    grpc::Status FillHeader(etcd::ResponseHeader& header) const {
      header.set_cluster_id(1);
      header.set_revision(cluster_.revision);
      header.set_raft_term(cluster_.term);
      return member_.is_lagging ? grpc::Status(grpc::UNAVAILABLE, "request timed out")
                                : grpc::Status::OK;
    }

    FakeEtcd& cluster_;
    const Member& member_;
  };

  class MaintenanceService : public etcd::Maintenance::Service {
   public:
    explicit MaintenanceService(Member& member) : member_(member) {}

    grpc::Status Status(grpc::ServerContext* /*call*/, const etcd::StatusRequest* /*request*/,
                        etcd::StatusResponse* response) override {
      response->add_errors("alarm:NOSPACE");
      response->set_file_bytes(member_.is_defragmented ? 0 : kQuotaBytes);
      return grpc::Status::OK;
    }
    grpc::Status Defragment(grpc::ServerContext* /*call*/,
                            const etcd::DefragmentRequest* /*request*/,
                            etcd::DefragmentResponse* /*response*/) override {
      member_.is_defragmented = true;
      return grpc::Status::OK;
    }

   private:
    Member& member_;
  };

  TemporaryDirectory directory_;
  std::unique_ptr<ChannelPool> channels_ =
      GetValue(ChannelPool::Create(IssueTestCertificate(directory_.GetPath())));
  std::vector<std::unique_ptr<grpc::Service>> services_;
  std::vector<std::unique_ptr<grpc::Server>> servers_;
  std::unique_ptr<EtcdClient> client_;
};

}  // namespace flockfork
