#include "cluster/launch/captured_image.h"

#include "base/random.h"
#include "transport/transport.h"

namespace flockfork {
namespace {

std::string GenerateGenerationId() {
  const auto id = GenerateRandom<decltype(GenerationSecret::id)>();
  return {id.begin(), id.end()};
}

}  // namespace

GenerationIdAllocator::GenerationIdAllocator() : first_id_(GenerateGenerationId()) {}

std::string GenerationIdAllocator::AllocateId() const {
  return is_first_id_allocated_.exchange(true) ? GenerateGenerationId() : first_id_;
}

}  // namespace flockfork
