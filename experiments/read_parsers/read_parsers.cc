// Compares the record reader of `flockfork map` with kseq, htslib's FASTQ parser, on one file.
// Prints each variant's time and what it made of the file. See journal/map-read-parser.md.
//
// Usage: read_parsers FILE [isal|reader|fast-path|kseq-isal|kseq-zlib]

#include <kseq.h>
#include <zlib.h>

#include <iostream>

#include "base/time.h"
#include "genomics/lanes/lane_file.h"
#include "genomics/reads/lane_decoder.h"
#include "genomics/reads/record_parser.h"

namespace flockfork {
namespace {

using KseqSource = std::function<int(char* buffer, int size)>;

int ReadText(KseqSource* source, void* buffer, int size) {
  return (*source)(static_cast<char*>(buffer), size);
}

KSEQ_INIT(KseqSource*, ReadText)  // NOLINT

absl::StatusOr<uint64_t> CountWithKseq(KseqSource source) {
  kseq_t* parser = kseq_init(&source);
  uint64_t record_count = 0;
  int result = 0;
  while ((result = kseq_read(parser)) >= 0) ++record_count;
  kseq_destroy(parser);
  if (result == -1) return record_count;
  return absl::DataLossError(absl::StrFormat("record %d: error %d", record_count + 1, result));
}

absl::StatusOr<uint64_t> CountBytes(LaneFile& file) {
  LaneDecoder decoder(file);
  for (uint64_t byte_count = 0;;) {
    FF_ASSIGN_OR_RETURN(const std::string_view text, decoder.ReadText());
    if (text.empty()) return byte_count;
    byte_count += text.size();
  }
}

template <bool kUsesFastPath>
absl::StatusOr<uint64_t> CountWithRecordParser(LaneFile& file) {
  LaneDecoder decoder(file);
  RecordParser parser(file.GetPath(), decoder);
  while (true) {
    if (kUsesFastPath && parser.ReadNormalizedRecord(/*text=*/nullptr)) continue;
    FF_ASSIGN_OR_RETURN(const bool has_record, parser.FindRecord());
    if (!has_record) return parser.GetRecordIndex();
    FF_RETURN_IF_ERROR(parser.ReadRecord(/*text=*/nullptr));
  }
}

absl::StatusOr<uint64_t> CountWithKseqOverIsal(LaneFile& file) {
  LaneDecoder decoder(file);
  std::string_view text;
  return CountWithKseq([&](char* buffer, int size) {
    // kseq takes a short read for the end of the file.
    size_t total_bytes = 0;
    while (std::cmp_less(total_bytes, size)) {
      if (text.empty()) text = decoder.ReadText().value_or("");
      if (text.empty()) break;
      const size_t byte_count = text.copy(buffer + total_bytes, size - total_bytes);
      text.remove_prefix(byte_count);
      total_bytes += byte_count;
    }
    return static_cast<int>(total_bytes);
  });
}

absl::StatusOr<uint64_t> CountWithKseqOverZlib(LaneFile& file) {
  const std::unique_ptr<gzFile_s, int (*)(gzFile)> stream(gzopen(file.GetPath().c_str(), "r"),
                                                          gzclose);
  return CountWithKseq(
      [&](char* buffer, int size) { return std::max(gzread(stream.get(), buffer, size), 0); });
}

}  // namespace
}  // namespace flockfork

int main(int argument_count, char** arguments) {
  using flockfork::Clock;
  for (const auto& [name, count] : {std::pair{"isal", &flockfork::CountBytes},
                                    {"reader", &flockfork::CountWithRecordParser<false>},
                                    {"fast-path", &flockfork::CountWithRecordParser<true>},
                                    {"kseq-isal", &flockfork::CountWithKseqOverIsal},
                                    {"kseq-zlib", &flockfork::CountWithKseqOverZlib}}) {
    if (argument_count > 2 && std::string_view(name) != arguments[2]) continue;
    const auto file = flockfork::OpenRegularLane(argument_count > 1 ? arguments[1] : "");
    if (!file.ok()) {
      std::cerr << file.status() << '\n';
      return EXIT_FAILURE;
    }
    const auto start_time = Clock::now();
    const absl::StatusOr<uint64_t> result = count(**file);
    const std::chrono::duration<double> duration = Clock::now() - start_time;
    std::cout << absl::StrFormat("%6.3f s  %s: %s\n", duration.count(), name,
                                 result.ok() ? absl::StrCat(*result) : result.status().ToString());
  }
}
