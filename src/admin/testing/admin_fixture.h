#pragma once

#include <string>

#include "images/parent_service.h"
#include "maintenance/host_context.h"
#include "results/testing/test_pool.h"
#include "store/fork_store.h"

namespace flockfork {

// A TestPool in which the test plays the coordinator of fork "f".
class AdminFixture : public TestPool {
 protected:
  HostContext GetContext(int index) {
    TestHost& host = GetHost(index);
    return {etcd_.GetClient(), etcd_.GetChannels(), *host.registry,
            host.hosts,        *host.directory,     parents_};
  }

  ForkState ReadFork() { return GetValue(store_.ReadFork("f", GetTestDeadline())); }
  proto::ResultRecord ReadResultRecord() { return ReadFork().members[1].result(); }

  void CreateFork(const proto::ForkRecord& record) {
    GetValue(store_.WriteRecord(record, 0, 0, GetTestDeadline()));
  }

  // Commits text_ as the result of clone 1, on host1 and host2.
  proto::ResultRecord CommitResult() {
    proto::MemberRecord clone = ReadFork().members[1];
    clone.set_state(proto::MemberRecord::SUCCEEDED);
    *clone.mutable_result() = GetValue(ReplicateResult(MakeTextReader(text_)));
    GetValue(store_.WriteMember("f", 1, clone, 0, 0, GetTestDeadline()));
    return clone.result();
  }

  void FinishFork(const std::string& fork_id, int64_t finished_unix_us) {
    GetValue(store_.FailRunningClones(MakeTestRecord(fork_id, 1), "test", GetTestDeadline()));
    const auto finish = [&](proto::ForkRecord& record) {
      record.set_phase(proto::ForkRecord::FINISHED);
      record.set_finished_unix_us(finished_unix_us);
      return true;
    };
    GetValue(store_.UpdateRecord(fork_id, finish, GetTestDeadline()));
  }

  ParentService parents_{/*incarnation=*/0, /*count_warm_hosts=*/{}};
  ForkStore store_{etcd_.GetClient()};
  const std::string text_ = MakeRandomBytes(2 * kChunkBytes + 17);
};

}  // namespace flockfork
