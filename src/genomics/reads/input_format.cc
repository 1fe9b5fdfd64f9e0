#include "genomics/reads/input_format.h"

#include <absl/strings/str_cat.h>

#include <algorithm>

namespace flockfork {
namespace {

struct FormatSignature {
  std::string_view magic;
  const char* description;
  const char* converter;
  size_t offset = 0;
};

constexpr FormatSignature kSignatures[] = {
    {"BZh", "compressed with bzip2 and then again", "bzip2 -dc"},
    {"\x28\xb5\x2f\xfd", "compressed with zstd and then again", "zstd -dc"},
    {"\xfd\x37zXZ", "compressed with xz and then again", "xz -dc"},
    {"\x04\x22\x4d\x18", "compressed with lz4", "lz4 -dc"},
    {"\x1f\x9d", "compressed with compress(1)", "gzip -dc"},
    {"\x1f\x8b", "compressed with gzip and then again", "gzip -dc"},
    {"PK\3\4", "a zip archive", "unzip"},
    {"ustar", "a tar archive", "tar -xf", 257},
    {"BAM\1", "BAM in a stream or not in BGZF", "samtools fastq"},
    {"CRAM", "CRAM", "samtools fastq"},
    {"@HD\tVN:", "SAM", "samtools fastq"},
    {"@SQ\tSN:", "SAM", "samtools fastq"},
    {"NCBI.sra", "an SRA archive", "fasterq-dump"},
    {"\xff\xfe", "UTF-16 text", "iconv -f UTF-16 -t UTF-8"},
    {"\xfe\xff", "UTF-16 text", "iconv -f UTF-16 -t UTF-8"},
};

}  // namespace

std::optional<std::string> DescribeUnsupportedFormat(std::string_view first_line) {
  for (const auto& [magic, description, converter, offset] : kSignatures) {
    if (first_line.substr(std::min(offset, first_line.size())).starts_with(magic)) {
      return absl::StrCat("the file is ", description,
                          ", but the input must be FASTQ or FASTA, plain or in gzip, zstd, bzip2 "
                          "or xz; convert it with `",
                          converter, "`");
    }
  }
  return std::nullopt;
}

}  // namespace flockfork
