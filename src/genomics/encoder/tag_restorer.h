#pragma once

#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/status.h"
#include "genomics/alignments/encoding_request.h"
#include "genomics/encoder/sam_fields.h"

namespace flockfork {

struct ReadGroupRule {
  bool keeps_tags = false;            // The RG tags of the input stay.
  std::set<std::string> program_ids;  // Of the @RG lines that the program has written.
};

// Gives the SAM records of one task the tags that their reads had in a BAM input.
class TagRestorer {
 public:
  // `tagged_reads` is from TakeTaggedReads, and must outlive the object.
  explicit TagRestorer(std::string_view tagged_reads);

  // Returns the tags of `record` and then those of its read, each after a tab. Call it for the
  // records in their order. Fails if the record's read cannot be identified.
  absl::StatusOr<std::string> MergeTags(const SamFields& record, const ReadGroupRule& read_groups,
                                        EncodingRequest::TagConflict conflict_rule);

  bool HasReads() const { return !reads_by_name_.empty(); }

  // For a task whose output is not SAM. Fails if a read has a tag that SAM output would keep.
  // The error has `cause`, which ends with a remedy.
  absl::Status CheckHasNoTags(absl::string_view cause) const;

 private:
  struct Read {
    std::string_view tags;  // Separated by tabs.
    std::string_view bases;
    char mate_number = '\0';  // As a digit.
    bool has_primary_record = false;
  };

  absl::StatusOr<const Read*> FindRead(const SamFields& record);

  std::unordered_map<std::string_view, std::vector<Read>> reads_by_name_;  // Without /1 and /2.
  const Read* previous_read_ = nullptr;
};

}  // namespace flockfork
