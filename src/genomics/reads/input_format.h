#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace flockfork {

// Recognizes a file that is neither FASTQ nor FASTA by its first line after decompression. Returns
// a message with its format and how to convert it, or std::nullopt for any other line.
std::optional<std::string> DescribeUnsupportedFormat(std::string_view first_line);

}  // namespace flockfork
