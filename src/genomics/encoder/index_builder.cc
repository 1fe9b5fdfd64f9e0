#include "genomics/encoder/index_builder.h"

#include <htslib/bgzf.h>
#include <htslib/sam.h>
#include <sys/mman.h>

#include <cstdio>
#include <memory>

#include "base/file_io.h"
#include "genomics/alignments/sort_format.h"

namespace flockfork {
namespace {

using SamHeader = std::unique_ptr<sam_hdr_t, decltype(&sam_hdr_destroy)>;

absl::StatusOr<SamHeader> ReadHeader(uint64_t header_bytes) {
  std::vector<std::byte> blocks(header_bytes);
  blocks.resize(std::fread(blocks.data(), 1, blocks.size(), stdin));
  const int fd = memfd_create("bam-header", MFD_CLOEXEC);
  FF_RETURN_IF_ERROR(WriteFullyAt(fd, 0, blocks));
  const std::unique_ptr<BGZF, decltype(&bgzf_close)> file(bgzf_dopen(fd, "r"), bgzf_close);
  SamHeader header(file == nullptr ? nullptr : bam_hdr_read(file.get()), sam_hdr_destroy);
  if (header == nullptr) return absl::DataLossError("cannot read the BAM header for the index");
  return header;
}

// Selects the level count as `samtools index` does.
hts_idx_t* CreateIndex(const sam_hdr_t* header, uint64_t first_record_offset) {
  constexpr int kBaiLevelCount = 5;
  constexpr hts_pos_t kOverhangPositionCount = 256;
  const auto count_positions = [](int level_count) {
    return hts_pos_t{1} << (kIndexWindowShift + 3 * level_count);
  };
  hts_pos_t max_length = 0;
  for (int reference_id = 0; reference_id < sam_hdr_nref(header); ++reference_id) {
    max_length = std::max(max_length, sam_hdr_tid2len(header, reference_id));
  }
  int level_count = kBaiLevelCount;
  const bool is_csi = max_length > count_positions(kBaiLevelCount);
  while (is_csi && max_length + kOverhangPositionCount > count_positions(level_count)) {
    ++level_count;
  }
  return hts_idx_init(sam_hdr_nref(header), is_csi ? HTS_FMT_CSI : HTS_FMT_BAI, first_record_offset,
                      kIndexWindowShift, level_count);
}

}  // namespace

absl::Status BuildIndex() {
  uint64_t header_bytes = 0;
  if (std::fread(&header_bytes, sizeof header_bytes, 1, stdin) != 1) {
    return absl::DataLossError("the input of the index is empty");
  }
  FF_ASSIGN_OR_RETURN(const SamHeader header, ReadHeader(header_bytes));
  IndexEntry entry{.end_offset = header_bytes << kVirtualOffsetShift};
  const std::unique_ptr<hts_idx_t, decltype(&hts_idx_destroy)> index(
      CreateIndex(header.get(), entry.end_offset), hts_idx_destroy);
  if (index == nullptr) return MakeErrnoError("hts_idx_init failed");
  while (std::fread(&entry, sizeof entry, 1, stdin) == 1) {
    // The index counts records by calls. Only the first call for an entry changes anything else.
    for (uint32_t count = 0; count < entry.mapped_count + entry.unmapped_count; ++count) {
      if (hts_idx_push(index.get(), static_cast<int>(entry.reference_id), entry.begin_position,
                       entry.end_position, entry.end_offset,
                       /*is_mapped=*/count < entry.mapped_count ? 1 : 0) != 0) {
        return absl::InvalidArgumentError(
            absl::StrFormat("cannot index the record at %s:%d",
                            sam_hdr_tid2name(header.get(), static_cast<int>(entry.reference_id)),
                            entry.begin_position + 1));
      }
    }
  }
  if (hts_idx_finish(index.get(), entry.end_offset) != 0 ||
      hts_idx_save_as(index.get(), "-", "-", hts_idx_fmt(index.get())) != 0) {
    return MakeErrnoError("cannot save the index");
  }
  return absl::OkStatus();
}

}  // namespace flockfork
