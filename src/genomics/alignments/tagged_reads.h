// The tags of a BAM input travel in its FASTQ headers, as SAM text after kTagMarker. The worker
// hides them from the program, and the encoder adds them to the program's records.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/status.h"

namespace flockfork {

// Has the form of a SAM tag. It distinguishes the tags from the comments of a FASTQ lane.
inline constexpr std::string_view kTagMarker = "\tff:Z:flockfork";

// {1} and {2} hold only pairs, so a read without a mate gets one of a single N, which no program
// aligns. These tags mark the two. The encoder drops that mate's records, and unpairs the read's.
inline constexpr std::string_view kPlaceholderTag = "ff:Z:placeholder";
inline constexpr std::string_view kLoneReadTag = "ff:Z:lone";

// Fails if `tagged_reads` has such a pair, which `obstacle` cannot take.
absl::Status CheckHasNoPlaceholder(std::string_view tagged_reads, const char* obstacle);

// Returns whether the SAM tag becomes invalid when its read is aligned again.
bool DescribesAlignment(std::string_view tag);

// Removes the tags from the normalized `texts` of a task. Returns the concatenation of the original
// texts, or an empty string if they have no tags.
std::string TakeTaggedReads(std::span<std::string> texts);

}  // namespace flockfork
