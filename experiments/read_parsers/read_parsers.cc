// Compares the record reader of `flockfork map` with kseq, htslib's FASTQ parser, on one file.
// Prints each variant's time and what it made of the file. See journal/map-read-parser.md.
//
// Usage: read_parsers FILE [isal|reader|kseq-isal|kseq-zlib]

#include <kseq.h>
#include <zlib.h>

#include <iostream>

#include "base/time.h"
#include "map/input/input_file.h"
#include "map/input/record_reader.h"

namespace flockfork {
namespace {

using TextSource = std::function<int(char* buffer, int size)>;

int ReadText(TextSource* source, void* buffer, int size) {
  return (*source)(static_cast<char*>(buffer), size);
}

KSEQ_INIT(TextSource*, ReadText)  // NOLINT

absl::StatusOr<uint64_t> CountWithKseq(TextSource source) {
  kseq_t* parser = kseq_init(&source);
  uint64_t record_count = 0;
  int result = 0;
  while ((result = kseq_read(parser)) >= 0) ++record_count;
  kseq_destroy(parser);
  if (result == -1) return record_count;
  return absl::DataLossError(absl::StrFormat("record %d: error %d", record_count + 1, result));
}

absl::StatusOr<uint64_t> CountBytes(const InputFile& file) {
  InputDecoder decoder(std::bind_front(&InputFile::ReadAt, &file), {});
  while (true) {
    FF_ASSIGN_OR_RETURN(const InputDecoder::Block block, decoder.ReadBlock());
    if (block.text.empty()) return block.start->decoded_offset;
  }
}

absl::StatusOr<uint64_t> CountWithRecordReader(const InputFile& file) {
  RecordReader reader(file.GetPath(), std::bind_front(&InputFile::ReadAt, &file));
  while (true) {
    FF_ASSIGN_OR_RETURN(const bool has_record, reader.FindRecord());
    if (!has_record) return reader.GetRecordIndex();
    FF_RETURN_IF_ERROR(reader.ReadRecord(/*text=*/nullptr));
  }
}

absl::StatusOr<uint64_t> CountWithKseqOverIsal(const InputFile& file) {
  InputDecoder decoder(std::bind_front(&InputFile::ReadAt, &file), {});
  std::string_view text;
  return CountWithKseq([&](char* buffer, int size) {
    // kseq takes a short read for the end of the file.
    size_t total_bytes = 0;
    while (std::cmp_less(total_bytes, size)) {
      if (text.empty()) text = decoder.ReadBlock().value_or(InputDecoder::Block{}).text;
      if (text.empty()) break;
      const size_t byte_count = text.copy(buffer + total_bytes, size - total_bytes);
      text.remove_prefix(byte_count);
      total_bytes += byte_count;
    }
    return static_cast<int>(total_bytes);
  });
}

absl::StatusOr<uint64_t> CountWithKseqOverZlib(const InputFile& file) {
  const std::unique_ptr<gzFile_s, int (*)(gzFile)> stream(gzopen(file.GetPath().c_str(), "r"),
                                                          gzclose);
  return CountWithKseq(
      [&](char* buffer, int size) { return std::max(gzread(stream.get(), buffer, size), 0); });
}

}  // namespace
}  // namespace flockfork

int main(int argument_count, char** arguments) {
  using flockfork::Clock;
  const auto file = flockfork::InputFile::Open(argument_count > 1 ? arguments[1] : "");
  if (!file.ok()) {
    std::cerr << file.status() << '\n';
    return EXIT_FAILURE;
  }
  for (const auto& [name, count] : {std::pair{"isal", &flockfork::CountBytes},
                                    {"reader", &flockfork::CountWithRecordReader},
                                    {"kseq-isal", &flockfork::CountWithKseqOverIsal},
                                    {"kseq-zlib", &flockfork::CountWithKseqOverZlib}}) {
    if (argument_count > 2 && std::string_view(name) != arguments[2]) continue;
    const auto start_time = Clock::now();
    const absl::StatusOr<uint64_t> result = count(*file);
    const std::chrono::duration<double> duration = Clock::now() - start_time;
    std::cout << absl::StrFormat("%6.3f s  %s: %s\n", duration.count(), name,
                                 result.ok() ? absl::StrCat(*result) : result.status().ToString());
  }
}
