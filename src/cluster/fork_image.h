#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "paging/generation.h"
#include "proto/control.pb.h"
#include "proto/descriptor.pb.h"
#include "store/fork_state.h"

namespace flockfork {

class FileService;
class GenerationFiles;
class Pager;
class FileOrigin;

// One fork's generation, opened on this host.
struct ForkImage {
  proto::GenerationSpec spec;
  proto::Descriptor descriptor;
  std::shared_ptr<Generation> generation;
  std::shared_ptr<GenerationFiles> files;  // Null if ClusterContext::files is.
  std::function<bool()> has_snapshot_exited = [] { return false; };  // Only on the parent's host.
};

// Validates `spec` and joins `group`. `snapshot` and `file_origin` are null except on the parent's
// host.
absl::StatusOr<std::shared_ptr<const ForkImage>> OpenForkImage(
    Pager& pager, FileService* files, proto::GenerationSpec spec, const proto::PageGroup& group,
    std::shared_ptr<PageSource> snapshot, std::shared_ptr<FileOrigin> file_origin = nullptr,
    std::function<bool()> has_snapshot_exited = [] { return false; });

// Returns the size of the pages in `layout` that hold data.
uint64_t CountImageBytes(const proto::ImageLayout& layout);

// Returns the memory servers and the hosts of the clones that have not exited.
proto::PageGroup GetPageGroup(const ForkState& state);

PeerGroup ToPeerGroup(const proto::PageGroup& group);

}  // namespace flockfork
