#include "slice_aligner.h"

#include <mmpriv.h>

#include <future>
#include <span>
#include <vector>

namespace flockfork::align {
namespace {

// Clipping moves the start of a correct alignment by a few bases.
constexpr int32_t kMaxOriginDistance = 20;

// The buffers and the output of one thread.
class ReadAligner {
 public:
  explicit ReadAligner(const SliceAligner& settings) : settings_(settings) {}
  ReadAligner(const ReadAligner&) = delete;
  ReadAligner& operator=(const ReadAligner&) = delete;
  ~ReadAligner() {
    mm_tbuf_destroy(thread_buffer_);
    std::free(record_.s);
  }

  void AlignRead(Read read) {
    const mm_mapopt_t& options = settings_.reference.GetOptions();
    int hit_count = 0;
    mm_reg1_t* hits =
        mm_map(&settings_.reference.GetIndex(), static_cast<int>(read.bases.size()),
               read.bases.c_str(), &hit_count, thread_buffer_, &options, read.name.c_str());
    ++alignments_.totals.read_count;
    if (hit_count == 0) {
      AppendRecord(read, {}, /*hit_index=*/-1);
    } else {
      ++alignments_.totals.mapped_count;
      alignments_.totals.correct_count += IsAtOrigin(read, hits[0]) ? 1 : 0;
    }
    for (int hit_index = 0; hit_index < hit_count; ++hit_index) {
      const bool is_secondary = hits[hit_index].id != hits[hit_index].parent;
      if (!is_secondary) AppendRecord(read, std::span(hits, hit_count), hit_index);
    }
    for (const mm_reg1_t& hit : std::span(hits, hit_count)) std::free(hit.p);
    std::free(hits);
  }

  Alignments TakeAlignments() { return std::move(alignments_); }

 private:
  static bool IsAtOrigin(const Read& read, const mm_reg1_t& hit) {
    return read.origin && hit.rid == read.origin->contig_index &&
           std::abs(hit.rs - read.origin->position) <= kMaxOriginDistance;
  }

  void AppendRecord(Read& read, std::span<const mm_reg1_t> hits, int hit_index) {
    const mm_bseq1_t query{.l_seq = static_cast<int>(read.bases.size()),
                           .name = read.name.data(),
                           .seq = read.bases.data(),
                           .qual = read.qualities.empty() ? nullptr : read.qualities.data()};
    const int hit_count = static_cast<int>(hits.size());
    const mm_reg1_t* first_hit = hits.data();
    mm_write_sam2(&record_, &settings_.reference.GetIndex(), &query, /*seg_idx=*/0, hit_index,
                  /*n_seg=*/1, &hit_count, &first_hit, /*km=*/nullptr,
                  settings_.reference.GetOptions().flag);
    const std::string_view record(record_.s, record_.l);
    alignments_.totals.digest += std::hash<std::string_view>()(record);
    if (settings_.keep_sam_records) alignments_.sam_records.append(record).push_back('\n');
  }

  const SliceAligner& settings_;
  mm_tbuf_t* thread_buffer_ = mm_tbuf_init();
  kstring_t record_{};
  Alignments alignments_;
};

}  // namespace

AlignmentTotals& AlignmentTotals::operator+=(const AlignmentTotals& other) {
  read_count += other.read_count;
  mapped_count += other.mapped_count;
  correct_count += other.correct_count;
  digest += other.digest;
  return *this;
}

Alignments& Alignments::operator+=(const Alignments& later) {
  totals += later.totals;
  sam_records += later.sam_records;
  return *this;
}

Alignments SliceAligner::AlignSlice(Slice slice) const {
  const auto align_part = [this](Slice part) {
    ReadAligner aligner(*this);
    for (uint64_t index = part.begin; index < part.end; ++index) {
      aligner.AlignRead(reads.get_read(index));
    }
    return aligner.TakeAlignments();
  };
  std::vector<std::future<Alignments>> parts;
  parts.reserve(thread_count);
  for (int part_index = 0; part_index < thread_count; ++part_index) {
    parts.push_back(
        std::async(std::launch::async, align_part, slice.GetPart(part_index, thread_count)));
  }
  Alignments alignments;
  for (std::future<Alignments>& part : parts) alignments += part.get();
  return alignments;
}

}  // namespace flockfork::align
