// Sends one image from a server to many receivers with each of the carriers, tree shapes and repair
// methods that the page protocol could use. Run it with the same flags on every host; the server
// prints the figures. See journal/page-fan-out.md and journal/page-repair.md.
#include <arpa/inet.h>
#include <poll.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <iostream>
#include <map>

#include "base/socket_io.h"
#include "tcp_socket.h"
#include "transfer.h"

namespace flockfork::fan_out {
namespace {

constexpr uint16_t kControlPort = 7451;

struct HostResult {
  Report report;
  double cpu_seconds = 0;
};

double GetCpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

template <typename Value>
void SendValue(const UniqueFd& connection, const Value& value) {
  FF_CHECK(SendAll(connection.Get(), &value, sizeof value) == 0);
}

template <typename Value>
Value ReceiveValue(const UniqueFd& connection) {
  Value value;
  FF_CHECK(ReceiveAll(connection.Get(), &value, sizeof value) == 0);
  return value;
}

void RunUntilReadable(Transfer& transfer, const UniqueFd& connection) {
  pollfd descriptor{connection.Get(), POLLIN};
  while (poll(&descriptor, 1, 0) == 0) transfer.RunStep();
}

void RunReceiver(const Options& options, Transfer& transfer) {
  const UniqueFd server = ConnectTcp(options.addresses[0], kControlPort);
  ReceiveValue<bool>(server);
  transfer.ConnectPeers();
  SendValue(server, true);
  const double start_cpu_seconds = GetCpuSeconds();
  while (!transfer.IsComplete()) transfer.RunStep();
  SendValue(server, HostResult{transfer.GetReport(), GetCpuSeconds() - start_cpu_seconds});
  RunUntilReadable(transfer, server);  // Others may still need this host.
}

void PrintFigures(const Options& options, double seconds, const HostResult& server,
                  std::span<const HostResult> receivers) {
  const auto size_bytes = static_cast<double>(options.GetBlockCount() * options.block_bytes);
  Report worst;
  double duplicate_share = 0;
  double cpu_seconds = 0;
  for (const auto& [report, host_cpu_seconds] : receivers) {
    worst.median_delay_ms = std::max(worst.median_delay_ms, report.median_delay_ms);
    worst.p99_delay_ms = std::max(worst.p99_delay_ms, report.p99_delay_ms);
    duplicate_share = std::max(duplicate_share, static_cast<double>(report.duplicate_bytes) /
                                                    static_cast<double>(report.received_bytes));
    cpu_seconds += host_cpu_seconds / static_cast<double>(receivers.size());
  }
  std::cout << absl::StrFormat(
      "seconds=%.2f mbit=%.0f copies=%.3f duplicates=%.3f delay_ms=%.1f/%.1f "
      "cpu_s_per_gb=%.2f/%.2f\n",
      seconds, size_bytes * 8e-6 / seconds,
      static_cast<double>(server.report.sent_bytes) / size_bytes, duplicate_share,
      worst.median_delay_ms, worst.p99_delay_ms, server.cpu_seconds * 1e9 / size_bytes,
      cpu_seconds * 1e9 / size_bytes);
}

void RunServer(const Options& options, Transfer& transfer) {
  const UniqueFd listener = ListenTcp(options.addresses[0], kControlPort);
  std::vector<UniqueFd> receivers(options.GetReceiverCount());
  for (UniqueFd& receiver : receivers) receiver.Reset(accept(listener.Get(), nullptr, nullptr));
  for (const UniqueFd& receiver : receivers) SendValue(receiver, true);
  transfer.ConnectPeers();
  for (const UniqueFd& receiver : receivers) ReceiveValue<bool>(receiver);

  const TimePoint start_time = Clock::now();
  const double start_cpu_seconds = GetCpuSeconds();
  std::vector<HostResult> results;
  for (const UniqueFd& receiver : receivers) {
    RunUntilReadable(transfer, receiver);
    results.push_back(ReceiveValue<HostResult>(receiver));
  }
  PrintFigures(options, ToSeconds(Clock::now() - start_time),
               {transfer.GetReport(), GetCpuSeconds() - start_cpu_seconds}, results);
}

int RunExperiment(int argc, char** argv) {
  CLI::App app("Compares carriers, tree shapes and repair methods. See Options in transfer.h.");
  Options options;
  std::vector<std::string> addresses;
  app.add_option("--addresses", addresses)->delimiter(',')->check(CLI::ValidIPV4)->required();
  app.add_option("--host-index", options.host_index)->required();
  app.add_option("--carrier", options.carrier)
      ->transform(CLI::CheckedTransformer(
          std::map<std::string, Carrier>{{"multicast", Carrier::kMulticast},
                                         {"datagram-relay", Carrier::kDatagramRelay},
                                         {"tcp-relay", Carrier::kTcpRelay}}));
  app.add_option("--repair", options.repair)
      ->transform(
          CLI::CheckedTransformer(std::map<std::string, Repair>{{"server", Repair::kServer},
                                                                {"siblings", Repair::kSiblings},
                                                                {"parity", Repair::kParity}}));
  app.add_option("--degree", options.degree)->check(CLI::PositiveNumber);
  app.add_option("--size-mib", options.size_mib);
  app.add_option("--mtu", options.mtu);
  app.add_option("--block-bytes", options.block_bytes);
  app.add_option("--link-mbit", options.link_mbit);
  app.add_option("--load", options.load);
  app.add_option("--scan-interval-ms", options.scan_interval_ms);
  app.add_option("--reordering-ms", options.reordering_ms);
  CLI11_PARSE(app, argc, argv);
  for (const std::string& address : addresses) {
    options.addresses.push_back(ntohl(inet_addr(address.c_str())));
  }
  FF_CHECK(addresses.size() > 2 && options.host_index < addresses.size());
  FF_CHECK(options.repair != Repair::kParity || options.carrier == Carrier::kMulticast);

  const std::unique_ptr<Transfer> transfer = options.carrier == Carrier::kTcpRelay
                                                 ? CreateTcpTransfer(options)
                                                 : CreateDatagramTransfer(options);
  (options.host_index == 0 ? RunServer : RunReceiver)(options, *transfer);
  return 0;
}

}  // namespace
}  // namespace flockfork::fan_out

int main(int argc, char** argv) { return flockfork::fan_out::RunExperiment(argc, argv); }
