#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "map/input/input_file.h"
#include "map/slice.h"

namespace flockfork {

// Receives the next clone's slices, one for each input file.
using SliceConsumer = std::function<void(std::vector<Slice>)>;

// Files up to this size take a fraction of a second to count.
inline constexpr uint64_t kMaxCountedFileBytes = uint64_t{32} << 20;

// Validates one file or two mate files in a single pass, and cuts them into `slice_count` slices.
// Calls `publish` for each slice as soon as its end is known, so clones start during the pass.
//
// Slices hold about equal shares of the first file's stored bytes. If that file has at most
// `max_counted_file_bytes`, they hold about equal numbers of records instead, so that they do not
// depend on compression or line ends. Mates always share a slice. The first slice is empty only if
// the input is.
absl::Status PlanSlices(std::span<const InputFile> inputs, uint32_t slice_count,
                        const SliceConsumer& publish,
                        uint64_t max_counted_file_bytes = kMaxCountedFileBytes);

}  // namespace flockfork
