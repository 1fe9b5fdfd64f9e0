#include "output/output_format.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace flockfork {
namespace {

struct BinaryFormat {
  std::string_view extension;
  const char* name;
  const char* encoder;     // A command that reads standard input. The path follows it.
  std::string_view magic;  // Empty if no merged output can have the format.
};

constexpr std::string_view kGzipMagic = "\x1f\x8b";
constexpr std::string_view kCramMagic = "CRAM";
constexpr BinaryFormat kBinaryFormats[] = {
    {".bam", "BAM", "samtools view -b -o", kGzipMagic},
    {".ubam", "BAM", "samtools view -b -o"},
    {".cram", "CRAM", "samtools view -C -T REFERENCE -o", kCramMagic},
    {".bcf", "BCF", "bcftools view -Ob -o"},
    {".zip", "zip", "zip >"},
    {".gz", "gzip", "bgzip >", kGzipMagic},
    {".gzip", "gzip", "bgzip >", kGzipMagic},
    {".bgz", "BGZF", "bgzip >", kGzipMagic},
    {".bgzf", "BGZF", "bgzip >", kGzipMagic},
    {".bz2", "bzip2", "bzip2 >", "BZh"},
    {".xz", "xz", "xz >", "\xfd\x37zXZ"},
    {".zst", "zstd", "zstd >", "\x28\xb5\x2f\xfd"},
    {".zstd", "zstd", "zstd >", "\x28\xb5\x2f\xfd"},
    {".lz4", "lz4", "lz4 >", "\x04\x22\x4d\x18"},
};

}  // namespace

absl::StatusOr<OutputFormatCheck> OutputFormatCheck::Create(const std::filesystem::path& path,
                                                            bool is_encoded) {
  const std::string extension = absl::AsciiStrToLower(path.extension().native());
  const BinaryFormat* format =
      std::ranges::find(kBinaryFormats, extension, &BinaryFormat::extension);
  OutputFormatCheck check;
  if (format == std::end(kBinaryFormats)) return check;
  check.unmatched_magic_ = format->magic;
  check.mismatch_error_ = absl::InvalidArgumentError(absl::StrFormat(
      "--output %s names a %s file, but flockfork map does not convert to that format; "
      "choose another extension, or use --output - and pipe it into `%s %s`",
      path.string(), format->name, format->encoder, path.string()));
  const bool needs_encoder = format->magic == kGzipMagic || format->magic == kCramMagic;
  if (format->magic.empty() || (needs_encoder && !is_encoded)) {
    return check.mismatch_error_;
  }
  return check;
}

absl::Status OutputFormatCheck::CheckText(std::string_view text) {
  text = text.substr(0, unmatched_magic_.size());
  if (!unmatched_magic_.starts_with(text)) return mismatch_error_;
  unmatched_magic_.remove_prefix(text.size());
  return absl::OkStatus();
}

absl::Status OutputFormatCheck::CheckEnd() const {
  return unmatched_magic_.empty() ? absl::OkStatus() : mismatch_error_;
}

}  // namespace flockfork
