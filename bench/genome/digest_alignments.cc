// Reads SAM, BAM or CRAM from standard input, and prints a JSON object about its records. The sum
// of their hashes depends neither on their order or format, nor on the duplicate flag, MC, MQ and
// MD.
//
// Usage: digest_alignments [REFERENCE_FASTA]

#include <err.h>
#include <htslib/sam.h>

#include <array>
#include <cstdlib>
#include <iostream>
#include <string_view>
#include <thread>

namespace {

uint64_t HashBytes(const void* data, size_t size_bytes) {
  return std::hash<std::string_view>()({static_cast<const char*>(data), size_bytes});
}

size_t GetTagBytes(const uint8_t* tag) {
  constexpr size_t kPrefixBytes = 3;
  switch (tag[2]) {
    case 'A':
    case 'c':
    case 'C':
      return kPrefixBytes + 1;
    case 's':
    case 'S':
      return kPrefixBytes + 2;
    case 'i':
    case 'I':
    case 'f':
      return kPrefixBytes + 4;
    case 'Z':
      return std::string_view(reinterpret_cast<const char*>(tag)).size() + 1;
    default:
      errx(EXIT_FAILURE, "the tag type %c is not supported", tag[2]);
  }
}

uint64_t HashRecord(const bam1_t* record) {
  const bam1_core_t& core = record->core;
  std::array<int64_t, 10> fields = {core.tid,  core.pos,  core.qual, core.flag & ~BAM_FDUP,
                                    core.mtid, core.mpos, core.isize};
  const uint8_t* tag = bam_get_aux(record);
  const auto* const cigar = reinterpret_cast<const uint8_t*>(bam_get_cigar(record));
  fields[7] = static_cast<int64_t>(HashBytes(record->data, core.l_qname - core.l_extranul));
  fields[8] = static_cast<int64_t>(HashBytes(cigar, tag - cigar));
  uint64_t tag_sum = 0;
  for (; tag < record->data + record->l_data; tag += GetTagBytes(tag)) {
    const std::string_view name(reinterpret_cast<const char*>(tag), 2);
    if (name == "NM") {  // A reader of CRAM computes NM and MD, in a type of its own choice.
      tag_sum += bam_aux2i(tag + name.size());
    } else if (name != "MC" && name != "MQ" && name != "MD") {
      tag_sum += HashBytes(tag, GetTagBytes(tag));
    }
  }
  fields[9] = static_cast<int64_t>(tag_sum);
  return HashBytes(fields.data(), sizeof fields);
}

}  // namespace

int main(int argument_count, char** arguments) {
  samFile* const file = sam_open("-", "r");
  if (file == nullptr) err(EXIT_FAILURE, "cannot open standard input");
  if (argument_count > 1 && hts_set_fai_filename(file, arguments[1]) != 0) {
    errx(EXIT_FAILURE, "cannot use the reference %s", arguments[1]);
  }
  hts_set_threads(file, static_cast<int>(std::thread::hardware_concurrency()));
  sam_hdr_t* const header = sam_hdr_read(file);
  bam1_t* const record = bam_init1();
  uint64_t hash_sum = 0;
  uint64_t record_count = 0;
  uint64_t duplicate_count = 0;
  uint64_t inversion_count = 0;
  std::pair<uint32_t, int64_t> previous_key;
  int result = -2;
  while (header != nullptr && (result = sam_read1(file, header, record)) >= 0) {
    hash_sum += HashRecord(record);
    ++record_count;
    duplicate_count += (record->core.flag & BAM_FDUP) != 0 ? 1 : 0;
    const std::pair<uint32_t, int64_t> key(record->core.tid, record->core.pos);
    inversion_count += key < previous_key ? 1 : 0;
    previous_key = key;
  }
  if (result != -1) errx(EXIT_FAILURE, "cannot read record %lu", record_count);
  std::cout << R"({"hash_sum": )" << hash_sum << R"(, "record_count": )" << record_count
            << R"(, "duplicate_count": )" << duplicate_count << R"(, "inversion_count": )"
            << inversion_count << "}\n";
}
