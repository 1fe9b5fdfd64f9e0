#include "transport/sender/common_misses.h"

#include <bit>

namespace flockfork {
namespace {

constexpr Duration kTickDuration = 250ms;
constexpr uint16_t kLifetimeTickCount = 4;

// A collision of two hashes, or a wrapped time, only changes how a page is sent.
struct Entry {
  uint16_t member_count;
  uint16_t tick;
  std::array<uint16_t, 2> member_hashes;
};

}  // namespace

bool CommonMisses::AddRequest(Endpoint member, PageIndex page, TimePoint now) {
  const auto hash = static_cast<uint16_t>(EncodeEndpoint(member) * 0x9e3779b97f4a7c15 >> 48);
  const auto tick = static_cast<uint16_t>(now.time_since_epoch() / kTickDuration);
  auto entry = std::bit_cast<Entry>(entries_[page]);
  if (static_cast<uint16_t>(tick - entry.tick) > kLifetimeTickCount) entry = {};
  entry.tick = tick;
  const std::span hashes(entry.member_hashes.data(), entry.member_count);
  const bool is_new = std::ranges::find(hashes, hash) == hashes.end();
  const bool is_common = is_new && entry.member_count == entry.member_hashes.size();
  if (is_new && !is_common) entry.member_hashes[entry.member_count++] = hash;
  entries_[page] = is_common ? 0 : std::bit_cast<uint64_t>(entry);
  return is_common;
}

}  // namespace flockfork
