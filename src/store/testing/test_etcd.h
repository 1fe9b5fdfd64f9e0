#pragma once

#include <sys/types.h>

#include <memory>
#include <string>
#include <vector>

#include "base/test_support.h"
#include "proto/records.pb.h"
#include "rpc/channel_pool.h"
#include "store/etcd/etcd_client.h"

namespace flockfork {

// Returns a random address in 127.0.0.0/8, so that concurrent tests can use the same ports.
std::string PickLoopbackAddress();

// Creates an authority in `directory`, and returns a certificate that it has signed.
TlsFiles IssueTestCertificate(const std::filesystem::path& directory);

// Returns a committed fork whose parent runs on host0 and whose clone N runs on hostN.
proto::ForkRecord MakeTestRecord(const std::string& fork_id, int clone_count);

// A real etcd cluster on loopback addresses that requires client certificates.
class TestEtcd {
 public:
  // Returns once the cluster answers.
  explicit TestEtcd(int member_count = 1);
  ~TestEtcd();

  const TlsFiles& GetTlsFiles() const { return tls_files_; }
  ChannelPool& GetChannels() { return *channels_; }
  std::vector<std::string> GetEndpoints() const;
  EtcdClient& GetClient() { return *client_; }
  std::unique_ptr<EtcdClient> CreateClient() const;

  // A member keeps its data when it is killed.
  void StartMember(int index);
  void KillMember(int index);
  // Shuts the member down, which commits its database, and returns once it answers again.
  void RestartMember(int index);
  void SignalMember(int index, int signal_number) const;
  // Blocks the member's calls of fdatasync(2) on its log from now on. May be called once.
  void StallDisk(int index);
  // Overwrites each `text` in the member's database with `replacement`. Its index of keys changes
  // only at its next start.
  void DamageDatabase(int index, const std::string& text, const std::string& replacement);

 private:
  TemporaryDirectory directory_;
  TlsFiles tls_files_;
  std::vector<std::string> addresses_;
  std::vector<pid_t> pids_;
  pid_t tracer_pid_ = 0;
  std::unique_ptr<ChannelPool> channels_;
  std::unique_ptr<EtcdClient> client_;
};

}  // namespace flockfork
