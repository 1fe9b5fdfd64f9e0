#include "genomics/alignments/output_decoder.h"

#include <archive.h>

#include <array>
#include <memory>

namespace flockfork {

std::string DecompressOutput(const std::string& output) {
  const std::unique_ptr<archive, decltype(&archive_read_free)> reader(archive_read_new(),
                                                                      archive_read_free);
  // Not archive_read_support_filter_all, which runs external programs.
  for (const auto enable_format :
       {archive_read_support_filter_gzip, archive_read_support_filter_bzip2,
        archive_read_support_filter_xz, archive_read_support_filter_zstd,
        archive_read_support_filter_lz4, archive_read_support_format_empty,
        archive_read_support_format_raw}) {
    enable_format(reader.get());
  }
  if (archive_read_open_memory(reader.get(), output.data(), output.size()) != ARCHIVE_OK) {
    return output;
  }
  archive_entry* entry = nullptr;
  if (const int result = archive_read_next_header(reader.get(), &entry); result != ARCHIVE_OK) {
    return result == ARCHIVE_EOF ? "" : output;
  }
  std::string text;
  std::array<char, size_t{64} << 10> buffer{};
  while (const la_ssize_t size = archive_read_data(reader.get(), buffer.data(), buffer.size())) {
    if (size < 0) return output;
    text.append(buffer.data(), size);
  }
  return text;
}

}  // namespace flockfork
