// The tags of a BAM input travel in its FASTQ headers, as SAM text after kTagMarker. The worker
// hides them from the program, and the encoder adds them to the program's records.
#pragma once

#include <span>
#include <string>
#include <string_view>

namespace flockfork {

// Has the form of a SAM tag. It distinguishes the tags from the comments of a FASTQ lane.
inline constexpr std::string_view kTagMarker = "\tff:Z:flockfork";

// Removes the tags from the normalized `texts` of a task. Returns the concatenation of the original
// texts, or an empty string if they have no tags.
std::string TakeTaggedReads(std::span<std::string> texts);

}  // namespace flockfork
