#include "link_change.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <vector>

namespace flockfork::simulator {
namespace {

// In the order of LinkChange::Kind.
constexpr std::array kKindNames = {"rate",      "uplink-rate", "downlink-rate", "receive-loss",
                                   "send-loss", "delay",       "pause",         "reset"};

}  // namespace

std::string FormatLinkChange(const LinkChange& change) {
  return absl::StrFormat("%.1f:%d:%s:%.4g", 1e3 * ToSeconds(change.time), change.host,
                         kKindNames.at(static_cast<size_t>(change.kind)), change.value);
}

std::optional<LinkChange> ParseLinkChange(std::string_view text) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), ':');
  LinkChange change;
  double time_ms = 0;
  if (fields.size() != 4 || !absl::SimpleAtod(fields[0], &time_ms) ||
      !absl::SimpleAtoi(fields[1], &change.host) || !absl::SimpleAtod(fields[3], &change.value)) {
    return std::nullopt;
  }
  const auto* const name = std::find(kKindNames.begin(), kKindNames.end(), fields[2]);
  if (name == kKindNames.end()) return std::nullopt;
  change.kind = static_cast<LinkChange::Kind>(name - kKindNames.begin());
  change.time = FromSeconds(time_ms / 1e3);
  return change;
}

void ApplyLinkChange(const LinkChange& change, const LinkConfig& default_link,
                     Simulation& simulation) {
  using enum LinkChange::Kind;
  LinkConfig link = simulation.GetPort(change.host).link;
  const double bytes_per_second = change.value * 1e6 / 8;
  switch (change.kind) {
    case kRate:
      link.uplink_bytes_per_second = link.bytes_per_second = bytes_per_second;
      break;
    case kUplinkRate:
      link.uplink_bytes_per_second = bytes_per_second;
      break;
    case kDownlinkRate:
      link.uplink_bytes_per_second = link.GetUplinkRate();
      link.bytes_per_second = bytes_per_second;
      break;
    case kReceiveLoss:
      link.loss_fraction = change.value / 100;
      break;
    case kSendLoss:
      link.send_loss_fraction = change.value / 100;
      break;
    case kDelay:
      link.receive_delay = FromSeconds(change.value / 1e3);
      link.delay = default_link.delay + link.receive_delay;
      break;
    case kPause:
      simulation.PauseHost(change.host, FromSeconds(change.value / 1e3), /*is_buffering=*/true);
      break;
    case kReset:
      link = default_link;
      break;
  }
  simulation.SetLink(change.host, link);
}

}  // namespace flockfork::simulator
