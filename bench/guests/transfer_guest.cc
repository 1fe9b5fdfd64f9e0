// Times plain TCP transfers between the hosts of a pool: the baselines, and the probe for W.
//
// A fork only starts the program on every host; the data is generated afterwards. The argument is a
// JSON object with "topology", "clones", "min_clones", "size_bytes", "port", and the hosts'
// "addresses". With "fresh_memory", the time includes the allocation of the received pages.
//   parallel-tcp  the parent sends size_bytes to each clone
//   tcp-chain     size_bytes flow through the members in ID order, pipelined
//   all-to-all    each member receives size_bytes, in equal parts from all others
#include <arpa/inet.h>
#include <sys/socket.h>

#include <thread>
#include <vector>

#include "base/socket_io.h"
#include "guest_support.h"
#include "process_memory.h"

namespace flockfork::bench {
namespace {

constexpr size_t kChunkPages = 64;

void CheckIo(int result, const char* operation) {
  if (result < 0) ExitWithError(MakeErrnoError("%s failed", operation).ToString());
}

class TransferMember {
 public:
  TransferMember(const Json& options, ff_cluster* cluster)
      : options_(options),
        cluster_(cluster),
        member_id_(ff_get_member_id(cluster)),
        clone_count_(ff_get_clone_ids(cluster, nullptr, 0)),
        is_all_to_all_(options["topology"] == "all-to-all"),
        stream_page_count_(options["size_bytes"].get<uint64_t>() / kPageSize /
                           (is_all_to_all_ ? clone_count_ : 1)) {}

  // Returns the time from a barrier until this member has sent and received everything.
  Json RunTransfer() {
    ConnectPeers();
    const bool is_source = member_id_ == 0 || is_all_to_all_;
    const PageSpan source = is_source ? AllocateStream(pattern_) : PageSpan();
    // Otherwise filled beforehand, so that page faults do not slow the transfer.
    const bool uses_fresh_memory = options_["fresh_memory"];
    std::vector<PageSpan> destinations(inbound_.size());
    for (PageSpan& destination : destinations) {
      destination =
          uses_fresh_memory ? AllocatePages(stream_page_count_) : AllocateStream(PagePattern(0));
    }

    CheckCall(ff_wait_barrier(cluster_, /*timeout_ms=*/-1));
    const double seconds = MeasureSeconds([&] {
      if (!is_source) return ReceiveStream(inbound_[0], destinations[0], outbound_);
      std::vector<std::jthread> threads;
      for (const UniqueFd& socket : outbound_) {
        threads.emplace_back([&] { SendPages(socket, source); });
      }
      for (size_t index = 0; index < inbound_.size(); ++index) {
        threads.emplace_back(
            [&, index] { ReceiveStream(inbound_[index], destinations[index], {}); });
      }
    });
    CheckCall(ff_wait_barrier(cluster_, /*timeout_ms=*/-1));
    for (const PageSpan destination : destinations) VerifyStream(destination);
    return {{"seconds", seconds},
            {"received_bytes", inbound_.size() * stream_page_count_ * kPageSize}};
  }

 private:
  bool HasStream(int source_id, int destination_id) const {
    if (source_id == destination_id) return false;
    if (options_["topology"] == "tcp-chain") return destination_id == source_id + 1;
    return is_all_to_all_ || source_id == 0;
  }

  sockaddr_in GetMemberAddress(int member_id) const {
    ff_member member;
    CheckCall(ff_get_member(cluster_, member_id, &member));
    const std::string address = options_["addresses"].at(member.host_name);
    return {.sin_family = AF_INET,
            .sin_port = htons(options_["port"].get<uint16_t>()),
            .sin_addr = {inet_addr(address.c_str())}};
  }

  void ConnectPeers() {
    const UniqueFd listener(socket(AF_INET, SOCK_STREAM, 0));
    const int is_enabled = 1;
    setsockopt(listener.Get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
    sockaddr_in address = GetMemberAddress(member_id_);
    CheckIo(bind(listener.Get(), reinterpret_cast<sockaddr*>(&address), sizeof address), "bind");
    CheckIo(listen(listener.Get(), SOMAXCONN), "listen");
    CheckCall(ff_wait_barrier(cluster_, /*timeout_ms=*/-1));
    for (int peer_id = 0; peer_id <= clone_count_; ++peer_id) {
      if (!HasStream(member_id_, peer_id)) continue;
      address = GetMemberAddress(peer_id);
      const int fd = outbound_.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).Get();
      CheckIo(connect(fd, reinterpret_cast<sockaddr*>(&address), sizeof address), "connect");
    }
    for (int peer_id = 0; peer_id <= clone_count_; ++peer_id) {
      if (!HasStream(peer_id, member_id_)) continue;
      CheckIo(inbound_.emplace_back(accept(listener.Get(), nullptr, nullptr)).Get(), "accept");
    }
  }

  PageSpan AllocateStream(const PagePattern& pattern) const {
    const PageSpan pages = AllocatePages(stream_page_count_);
    for (PageIndex index = 0; index < pages.size(); ++index) pattern.FillPage(pages[index], index);
    return pages;
  }

  void VerifyStream(PageSpan pages) const {
    for (PageIndex index = 0; index < pages.size(); ++index) {
      if (!pattern_.IsPageCorrect(pages[index], index)) ExitWithError("received a wrong page");
    }
  }

  static void SendPages(const UniqueFd& socket, PageSpan pages) {
    CheckIo(SendAll(socket.Get(), pages.data(), pages.size_bytes()), "send");
  }

  static void ReceiveStream(const UniqueFd& socket, PageSpan pages,
                            std::span<const UniqueFd> forward_sockets) {
    for (size_t index = 0; index < pages.size(); index += kChunkPages) {
      const PageSpan chunk = pages.subspan(index, std::min(kChunkPages, pages.size() - index));
      CheckIo(ReceiveAll(socket.Get(), chunk.data(), chunk.size_bytes()), "receive");
      for (const UniqueFd& forward_socket : forward_sockets) SendPages(forward_socket, chunk);
    }
  }

  const Json& options_;
  ff_cluster* cluster_;
  int member_id_;
  int clone_count_;
  bool is_all_to_all_;
  uint64_t stream_page_count_;
  PagePattern pattern_{/*seed=*/1};
  std::vector<UniqueFd> inbound_;
  std::vector<UniqueFd> outbound_;
};

void RunTransfer(const Json& options) {
  const ff_fork_options fork_options{.clone_count = options["clones"],
                                     .min_clone_count = options["min_clones"],
                                     .max_attempts = 1,
                                     .timeout_ms = 30'000};
  ff_cluster* cluster = nullptr;
  const int member_id = CheckCall(ff_fork(&fork_options, &cluster));
  const Json report = TransferMember(options, cluster).RunTransfer();
  if (member_id > 0) CommitReportAndExit(cluster, report);
  std::cout << Json{{"parent", report}, {"clones", GatherReports(cluster)}} << '\n';
}

}  // namespace
}  // namespace flockfork::bench

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  namespace bench = flockfork::bench;
  if (argument_count != 2) bench::ExitWithError("start this program with bench/fork_benchmark.py");
  bench::RunTransfer(bench::Json::parse(arguments[1]));
}
