// Builds read files for tests.
#pragma once

#include <archive.h>
#include <archive_entry.h>
#include <zlib.h>

#include <array>
#include <random>
#include <string>
#include <string_view>

#include "genomics/lanes/lane_file.h"

namespace flockfork::test_input {

// Every quality line starts with '@', like a header.
inline std::string GenerateFastq(size_t record_count, std::string_view name_suffix = "") {
  std::mt19937 random(record_count + name_suffix.size());
  std::string text;
  for (size_t index = 0; index < record_count; ++index) {
    std::string bases(50 + random() % 100, 'A');
    for (char& base : bases) base = "ACGT"[random() % 4];
    text += absl::StrCat("@read", index, std::string(name_suffix), "\n", bases, "\n+\n",
                         std::string(bases.size(), '@'), "\n");
  }
  return text;
}

struct DeflateOptions {
  int level = 1;
  int strategy = Z_DEFAULT_STRATEGY;
  size_t flush_interval_bytes = SIZE_MAX;
};

inline std::string CompressMember(std::string_view text, gz_header header = {},
                                  const DeflateOptions& options = {}) {
  constexpr int kGzipWindowBits = 31;
  z_stream stream{};
  FF_CHECK(deflateInit2(&stream, options.level, Z_DEFLATED, kGzipWindowBits, 8, options.strategy) ==
           Z_OK);
  deflateSetHeader(&stream, &header);
  std::string bytes(2 * deflateBound(&stream, text.size()), '\0');
  stream.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(text.data()));
  stream.next_out = reinterpret_cast<Bytef*>(bytes.data());
  stream.avail_out = bytes.size();
  while (text.size() - stream.total_in > options.flush_interval_bytes) {
    stream.avail_in = options.flush_interval_bytes;
    FF_CHECK(deflate(&stream, Z_SYNC_FLUSH) == Z_OK);
  }
  stream.avail_in = text.size() - stream.total_in;
  FF_CHECK(deflate(&stream, Z_FINISH) == Z_STREAM_END);
  bytes.resize(stream.total_out);
  deflateEnd(&stream);
  return bytes;
}

inline std::string CompressMembers(std::string_view text, size_t member_bytes,
                                   const gz_header& header = {}) {
  std::string bytes;
  for (size_t offset = 0; offset < text.size(); offset += member_bytes) {
    bytes += CompressMember(text.substr(offset, member_bytes), header);
  }
  return bytes;
}

// The block size in the extra field is left at 0, since the decoder does not use it.
inline std::string CompressBgzf(std::string_view text, bool has_end_marker = true) {
  std::array<Bytef, 6> extra_field = {'B', 'C', 2};
  const gz_header header{.extra = extra_field.data(), .extra_len = extra_field.size()};
  return CompressMembers(text, 65280, header) + (has_end_marker ? CompressMember("", header) : "");
}

// `filter_name` is "zstd", "bzip2" or "xz".
inline std::string CompressWithFilter(const char* filter_name, std::string_view text) {
  std::string bytes(2 * text.size() + 1024, '\0');
  size_t byte_count = 0;
  archive* const writer = archive_write_new();
  archive_write_add_filter_by_name(writer, filter_name);
  archive_write_set_options(writer, "compression-level=1");
  archive_write_set_format_raw(writer);
  archive_write_open_memory(writer, bytes.data(), bytes.size(), &byte_count);
  archive_entry* const entry = archive_entry_new();
  archive_entry_set_filetype(entry, AE_IFREG);
  archive_write_header(writer, entry);
  archive_entry_free(entry);
  FF_CHECK(archive_write_data(writer, text.data(), text.size()) == std::ssize(text));
  FF_CHECK(archive_write_free(writer) == ARCHIVE_OK);
  bytes.resize(byte_count);
  return bytes;
}

// A stream that is in memory.
class StringLane : public LaneFile {
 public:
  explicit StringLane(std::string_view bytes) : LaneFile("reads"), bytes_(bytes) {}

  std::optional<uint64_t> GetSize() const override { return std::nullopt; }

 private:
  absl::StatusOr<size_t> ReadBytes(std::span<char> buffer, const std::stop_token&) override {
    const size_t byte_count = bytes_.copy(buffer.data(), buffer.size());
    bytes_.remove_prefix(byte_count);
    return byte_count;
  }

  std::string_view bytes_;
};

}  // namespace flockfork::test_input
