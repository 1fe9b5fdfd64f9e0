#include "cluster/fork_image.h"

#include <arpa/inet.h>

#include <algorithm>

#include "base/status.h"
#include "cluster/files/file_service.h"
#include "files/generation_files.h"
#include "paging/pager.h"
#include "restore/descriptor_validation.h"

namespace flockfork {
namespace {

absl::Status ValidateDelta(const proto::ImageDelta& delta, uint64_t page_count) {
  for (const proto::ImageDelta::Base& base : delta.bases()) {
    PageIndex end = 0;
    for (const proto::ImageDelta::Run& run : base.equal_runs()) {
      if (run.first_page() < end || run.first_page() > page_count ||
          run.page_count() > page_count - run.first_page()) {
        return absl::InvalidArgumentError(absl::StrCat(
            "ImageDelta run with first_page=", run.first_page(), " page_count=", run.page_count(),
            " is outside the pages [", end, ", ", page_count, ")"));
      }
      end = run.first_page() + run.page_count();
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::shared_ptr<const ForkImage>> OpenForkImage(
    Pager& pager, FileService* files, proto::GenerationSpec spec, const proto::PageGroup& group,
    std::shared_ptr<PageSource> snapshot, std::shared_ptr<FileOrigin> file_origin,
    std::function<bool()> has_snapshot_exited) {
  auto image = std::make_shared<ForkImage>();
  image->has_snapshot_exited = std::move(has_snapshot_exited);
  GenerationSecret secret;
  if (spec.generation_id().size() != secret.id.size() ||
      spec.generation_key().size() != secret.key.size() ||
      !image->descriptor.ParseFromString(spec.serialized_descriptor())) {
    return absl::InvalidArgumentError("malformed GenerationSpec");
  }
  FF_RETURN_IF_ERROR(ValidateDescriptor(image->descriptor));
  FF_RETURN_IF_ERROR(ValidateDelta(spec.delta(), image->descriptor.layout().page_count()));
  std::ranges::copy(spec.generation_id(), secret.id.begin());
  std::ranges::copy(spec.generation_key(), secret.key.begin());

  GenerationConfig config;
  config.secret = secret;
  config.layout = image->descriptor.layout();
  config.owner_uid = spec.owner_uid();
  config.affinity_key = spec.affinity_key();
  config.image_id = spec.image_id();
  config.is_stored = spec.is_stored();
  config.delta = spec.delta();
  for (const proto::Mapping& mapping : image->descriptor.mappings()) {
    if (mapping.is_shared() || mapping.has_memory_file_index() || mapping.grows_down()) continue;
    config.mappable_ranges.push_back({mapping.address(), mapping.page_count() * kPageSize});
  }
  config.group = ToPeerGroup(group);
  config.snapshot = std::move(snapshot);
  FF_ASSIGN_OR_RETURN(image->generation, pager.OpenGeneration(std::move(config)));
  if (files != nullptr) {
    image->files = files->OpenGeneration(spec, image->descriptor, std::move(file_origin));
    image->files->UpdateGroup(group.servers(), group.receivers());
  }
  image->spec = std::move(spec);
  return image;
}

uint64_t CountImageBytes(const proto::ImageLayout& layout) {
  uint64_t page_count = 0;
  for (const auto& extent : layout.memory_extents()) page_count += extent.page_count();
  for (const auto& run : layout.zero_runs()) page_count -= std::min(page_count, run.page_count());
  return page_count * kPageSize;
}

proto::PageGroup GetPageGroup(const ForkState& state) {
  proto::PageGroup group;
  *group.mutable_servers() = state.record.memory_servers();
  for (size_t clone_id = 1; clone_id < state.members.size(); ++clone_id) {
    const proto::MemberRecord& clone = state.members[clone_id];
    if (clone.has_host() && !clone.has_exited()) *group.add_receivers() = clone.host();
  }
  return group;
}

PeerGroup ToPeerGroup(const proto::PageGroup& group) {
  const auto to_endpoints = [](const auto& hosts) {
    std::vector<Endpoint> endpoints;
    for (const proto::HostReference& host : hosts) {
      const Endpoint endpoint{ntohl(inet_addr(host.address().c_str())),
                              static_cast<uint16_t>(host.page_port())};
      if (std::ranges::count(endpoints, endpoint) == 0) endpoints.push_back(endpoint);
    }
    return endpoints;
  };
  return {.servers = to_endpoints(group.servers()), .receivers = to_endpoints(group.receivers())};
}

}  // namespace flockfork
