#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "simulation.h"

namespace flockfork::simulator {

// A change of one property of a host's link. It lasts until that property changes again.
struct LinkChange {
  enum class Kind {
    kRate,  // In Mbit/s, in both directions.
    kUplinkRate,
    kDownlinkRate,
    kReceiveLoss,  // In percent. 100 is a one-way cut.
    kSendLoss,
    kDelay,  // In milliseconds, added in each direction.
    kPause,  // In milliseconds. The host runs nothing, and its socket buffers what arrives.
    kReset,  // Restores every property of the link.
  };

  Duration time{};
  size_t host = 0;
  Kind kind = Kind::kReset;
  double value = 0;
};

// The format is TIME_MS:HOST:KIND:VALUE, for example "300:2:rate:5".
std::string FormatLinkChange(const LinkChange& change);
std::optional<LinkChange> ParseLinkChange(std::string_view text);

// Applies `change` now. `default_link` is what kReset restores.
void ApplyLinkChange(const LinkChange& change, const LinkConfig& default_link,
                     Simulation& simulation);

}  // namespace flockfork::simulator
