// Builds read files for tests.
#pragma once

#include <sys/mman.h>
#include <zlib.h>

#include <array>
#include <random>
#include <string>
#include <string_view>

#include "base/file_io.h"
#include "map/input/input_decoder.h"
#include "map/input/input_file.h"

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

inline std::string CompressMember(std::string_view text, gz_header header = {}) {
  constexpr int kGzipWindowBits = 31;
  z_stream stream{};
  FF_CHECK(deflateInit2(&stream, 1, Z_DEFLATED, kGzipWindowBits, 8, Z_DEFAULT_STRATEGY) == Z_OK);
  deflateSetHeader(&stream, &header);
  std::string bytes(deflateBound(&stream, text.size()), '\0');
  stream.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(text.data()));
  stream.avail_in = text.size();
  stream.next_out = reinterpret_cast<Bytef*>(bytes.data());
  stream.avail_out = bytes.size();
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

inline RawReader CreateStringReader(std::string bytes) {
  return [bytes = std::move(bytes)](uint64_t offset, std::span<char> buffer) {
    return bytes.copy(buffer.data(), buffer.size(), offset);
  };
}

inline InputFile CreateInputFile(std::string_view bytes) {
  const UniqueFd fd(memfd_create("reads", 0));
  FF_CHECK(WriteFully(fd.Get(), std::as_bytes(std::span(bytes))).ok());
  return InputFile::Open(absl::StrCat("/proc/self/fd/", fd.Get())).value();
}

}  // namespace flockfork::test_input
