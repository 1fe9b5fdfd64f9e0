#include "reference_index.h"

#include <span>

namespace flockfork::align {

absl::StatusOr<ReferenceIndex> ReferenceIndex::Load(const std::string& path, int thread_count) {
  ReferenceIndex reference;
  mm_idxopt_t index_options;
  mm_verbose = 1;  // Errors only.
  mm_set_opt(nullptr, &index_options, &reference.options_);
  mm_set_opt("sr", &index_options, &reference.options_);
  reference.options_.flag |= MM_F_CIGAR | MM_F_OUT_SAM;

  const std::unique_ptr<mm_idx_reader_t, void (*)(mm_idx_reader_t*)> reader(
      mm_idx_reader_open(path.c_str(), &index_options, nullptr), mm_idx_reader_close);
  if (!reader) return MakeErrnoError("cannot open the reference %s", path);
  reference.index_.reset(mm_idx_reader_read(reader.get(), thread_count));
  if (!reference.index_ || reference.index_->n_seq == 0 || reference.index_->S == nullptr) {
    return absl::InvalidArgumentError(absl::StrCat("the reference ", path, " has no sequence"));
  }
  if (mm_idx_reader_eof(reader.get()) == 0) {
    return absl::InvalidArgumentError(absl::StrCat(
        "the index of ", path, " has several parts; build one part with `minimap2 -I 64G -d`"));
  }
  mm_mapopt_update(&reference.options_, reference.index_.get());
  return reference;
}

std::string ReferenceIndex::FormatSamHeader() const {
  std::string header;
  for (const mm_idx_seq_t& contig : std::span(index_->seq, index_->n_seq)) {
    absl::StrAppend(&header, "@SQ\tSN:", contig.name, "\tLN:", contig.len, "\n");
  }
  return header;
}

}  // namespace flockfork::align
