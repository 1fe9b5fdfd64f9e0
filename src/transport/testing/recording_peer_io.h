#pragma once

#include <vector>

#include "transport/peer_io.h"

namespace flockfork {

// For tests of one state machine: keeps what is sent, and runs no work item.
class RecordingPeerIo final : public PeerIo {
 public:
  struct Batch {
    Endpoint destination;
    Bytes bytes;
  };

  void SendBatch(Endpoint destination, std::span<const std::byte> datagrams,
                 size_t /*datagram_size*/) override {
    batches.push_back({destination, {datagrams.begin(), datagrams.end()}});
  }
  size_t GetSendQueueBytes() const override { return 0; }
  InterfaceCounters ReadInterfaceCounters() override { return {}; }
  void SetMulticastMembership(bool /*is_member*/) override {}
  void SubmitWorkItem(WorkItem work_item) override { work_items.push_back(std::move(work_item)); }
  SenderId GenerateSenderId() override { return {}; }
  HostLinkUsage& GetLinkUsage() override { return link_usage_; }

  std::vector<Batch> batches;
  std::vector<WorkItem> work_items;

 private:
  HostLinkUsage link_usage_;
};

}  // namespace flockfork
