#include "paging/cache/indirect_delta.h"

namespace flockfork {
namespace {

EqualRuns DecodeRuns(const proto::ImageDelta::Base& base) {
  EqualRuns runs;
  for (const proto::ImageDelta::Run& run : base.equal_runs()) {
    runs.push_back({run.first_page(), run.base_first_page(), run.page_count()});
  }
  return runs;
}

}  // namespace

proto::ImageDelta::Base EncodeDeltaBase(const std::string& generation_id, const EqualRuns& runs) {
  proto::ImageDelta::Base base;
  base.set_generation_id(generation_id);
  for (const EqualRun& run : runs) {
    proto::ImageDelta::Run& encoded_run = *base.add_equal_runs();
    encoded_run.set_first_page(run.first_page);
    encoded_run.set_base_first_page(run.base_first_page);
    encoded_run.set_page_count(run.page_count);
  }
  return base;
}

std::optional<proto::ImageDelta::Base> DeriveIndirectDelta(const std::string& generation_id,
                                                           const proto::ImageDelta& delta,
                                                           const std::string& held_id,
                                                           const proto::ImageDelta& held_delta) {
  // The newest common base has the most equal pages.
  for (const proto::ImageDelta::Base& held_base : held_delta.bases()) {
    if (held_base.generation_id() == generation_id) {
      return EncodeDeltaBase(held_id, InvertRuns(DecodeRuns(held_base)));
    }
    for (const proto::ImageDelta::Base& base : delta.bases()) {
      if (base.generation_id() != held_base.generation_id()) continue;
      return EncodeDeltaBase(held_id,
                             ComposeRuns(DecodeRuns(base), InvertRuns(DecodeRuns(held_base))));
    }
  }
  return std::nullopt;
}

}  // namespace flockfork
