// A *template* is a sequence of consecutive records with one name. Pairs, or single reads, with an
// equal SetKey form a *set*, and the templates of all but its best member are duplicates. A
// *signature* describes the members of one set in one run. See journal/duplicate-marking.md.
#pragma once

#include "genomics/alignments/sort_format.h"
#include "genomics/duplicates/optical_duplicates.h"

namespace flockfork {

// The unclipped 5' end of an alignment.
struct ReadEnd {
  int32_t reference_id = 0;
  int32_t position = 0;  // Can be negative.
  bool is_reverse = false;

  auto operator<=>(const ReadEnd&) const = default;

  // The result has the layout of a SortKey, so that it differs little from its record's.
  uint64_t PackFields() const {
    return static_cast<uint64_t>(reference_id) << 33 |
           uint64_t{static_cast<uint32_t>(position)} << 1 | (is_reverse ? 1 : 0);
  }
};

struct SetKey {
  static constexpr uint64_t kNoEnd = UINT64_MAX;

  // Results of ReadEnd::PackFields.
  uint64_t first_end = 0;
  uint64_t second_end = kNoEnd;
  uint32_t library_index = 0;

  auto operator<=>(const SetKey&) const = default;

  bool IsPair() const { return second_end != kNoEnd; }

  // The key in a run of signatures. Its low bits spread the sets that share their first end.
  SortKey ComputeSortKey() const {
    constexpr int kHashBits = 12;
    constexpr uint64_t kHashMultiplier = 0x9e3779b97f4a7c15;
    return (first_end << kHashBits | second_end * kHashMultiplier >> (64 - kHashBits)) & INT64_MAX;
  }

  template <typename State>
  friend State AbslHashValue(State state, const SetKey& key) {
    return State::combine(std::move(state), key.first_end, key.second_end, key.library_index);
  }
};

// The index of a task in the high 32 bits, and the template's ordinal within it in the low ones.
using TemplateId = uint64_t;

inline TemplateId MakeTemplateId(const RunSlice& slice, uint64_t template_ordinal) {
  return slice.rank >> 32 << 32 | template_ordinal;
}

struct SetMember {
  TemplateId template_id = 0;  // In a run, only the ordinal.
  Cluster cluster;
  int16_t score = 0;

  bool IsBetterThan(const SetMember& other) const {
    return std::tie(other.score, cluster.location, template_id) <
           std::tie(score, other.cluster.location, other.template_id);
  }
};

struct Signature {
  SetKey key;
  // A pair has an end at this key of single reads, which are therefore all duplicates. The later
  // fields are then unused.
  bool is_end_of_pair = false;
  SetMember best_member;
  std::vector<SortKey> record_keys;     // Of the template of best_member.
  std::vector<Cluster> other_clusters;  // Of the other pairs, whose records are already marked.
};

void AppendSignature(const Signature& signature, std::string& bytes);
// Removes one result of AppendSignature from the start of `bytes`.
void TakeSignature(std::string_view& bytes, Signature& signature);

}  // namespace flockfork
