#include "storage/http/address_penalties.h"

#include <algorithm>

namespace flockfork {
namespace {

constexpr Duration kPenaltyLifetime = 300s;
constexpr Duration kMinPenalty = 50ms;
// Addresses that keep failing reach it, and then alternate.
constexpr Duration kMaxPenalty = 30s;

}  // namespace

void AddressPenalties::RecordFailure(const std::string& address, Duration lost_time,
                                     TimePoint now) {
  std::erase_if(penalties_, [&](const auto& entry) { return !HasPenalty(entry.first, now); });
  Penalty& penalty = penalties_[address];
  penalty = {std::clamp(2 * penalty.amount + lost_time, kMinPenalty, kMaxPenalty), now};
}

bool AddressPenalties::HasPenalty(const std::string& address, TimePoint now) const {
  const auto entry = penalties_.find(address);
  return entry != penalties_.end() && now - entry->second.failure_time < kPenaltyLifetime;
}

std::string AddressPenalties::SelectAddress(std::span<const std::string> addresses) const {
  return *std::ranges::min_element(addresses, {}, [this](const std::string& address) {
    const auto entry = penalties_.find(address);
    return entry == penalties_.end() ? Penalty() : entry->second;
  });
}

}  // namespace flockfork
