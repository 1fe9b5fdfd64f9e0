#include "map/profiles/program_profile.h"

namespace flockfork {

constexpr char kUptoOption[] = "@(-u*([0-9])|--?(q)upto?(=*))";

// journal/map-fork-points.md has the system call traces behind the fork points.
std::span<const ProgramProfile> GetBuiltInProfiles() {
  // Never destroyed, because the job's threads may run while the command exits.
  static const auto* const profiles = new std::vector<ProgramProfile>{
      {.process_pattern = "bwa?(-mem2*)",
       .policy = {.stdout_advice = "remove -o"},
       .options = {"-+([15aCjMpPqSuVY])", "-*([15aCjMpPqSuVY])[ABcdDEGhHIkKLmNOQrRsTtUvwWxXyz] *",
                   "-*([15aCjMpPqSuVY])[ABcdDEGhHIkKLmNOQrRsTtUvwWxXyz]?*",
                   "-[fo] /dev/@(stdout|fd/1)", "--"},
       .vouched_commands = {"mem PATH {1}", "mem PATH {[12]} {[12]}"},
       .reference_operand_count = 2},

      {.process_pattern = "minimap2",
       .policy = {.stdout_advice = "remove -o and --split-prefix"},
       .options = {"-+([2acDHLPQXyY])", "-*([2acDHLPQXyY])[ABCEfFgGIkKmMnNOprRstuUvwxz] *",
                   "-*([2acDHLPQXyY])[ABCEfFgGIkKmMnNOprRstuUvwxz]?*",
                   "--@(cs?(=*)|MD|eqx|sam-hit-only|paf-no-hit|for-only|rev-only)",
                   "--@(secondary|frag|seed|end-bonus|junc-bed|junc-bonus)=*",
                   "--@(secondary|frag|seed|end-bonus|junc-bed|junc-bonus) *"},
       .vouched_commands = {"PATH {1}", "PATH {[12]} {[12]}"},
       .reference_operand_count = 1},

      {.process_pattern = "kraken2", .policy = {.input_policy = InputPolicy::kProvideEmptyFile}},

      {.process_pattern = "classify",
       .policy = {.stdout_advice =
                      "remove --output, --report, --classified-out and --unclassified-out"},
       .options = {"-[qPnM]", "-[pTQg] *"},
       .vouched_commands = {"-H PATH -t PATH -o PATH {1}", "-H PATH -t PATH -o PATH {[12]} {[12]}"},
       .reference_operand_count = 0},

      {.process_pattern = "bowtie2-align-*",
       .policy = {.input_policy = InputPolicy::kForkAtRead,
                  .stdout_advice = "remove -S, --met-file, --un*, --al* and --bam; for --no-unal, "
                                   "run bowtie2-align-s --wrapper basic-0 in place of bowtie2"},
       .options = {"-[afqt]", "-[35DiIkLNpRxX] *", "-[35DiIkLNpRxX]?*",
                   "--?(very-)@(fast|sensitive)?(-local)",
                   "--@(all|local|end-to-end|reorder|mm|quiet|time|xeq|phred33|phred64|fr|rf|ff)",
                   "--@(nofw|norc|dovetail|ignore-quals|omit-sec-seq|non-deterministic)",
                   "--no-@(unal|head|sq|mixed|discordant|contain|overlap|1mm-upfront)",
                   "--@(wrapper|index|threads|seed|rg|rg-id|trim5|trim3|trim-to|minins|maxins) *",
                   "--@(ma|mp|np|rdg|rfg|score-min|n-ceil|dpad|gbar) *", "--@(index|threads)=*"},
       .vouched_commands = {"-U {1}", "{1}", "--interleaved {1}", "-[12] {[12]} -[12] {[12]}"},
       .reference_operand_count = 0,
       .read_limit_options = {kUptoOption}},

      {.process_pattern = "@(bowtie|hisat2)-align-*", .read_limit_options = {kUptoOption}},

      {.process_pattern = "seqtk", .read_limit_options = {"sample"}},

      {.process_pattern = "STAR*",
       .policy = {.input_policy = InputPolicy::kForkAtRead,
                  .log_file_patterns = {"*Log.out", "*Log.*.out", "*SJ.out.tab",
                                        "SJ.start_gap.tsv"},
                  .stdout_advice = "use --outStd SAM, without options that write further files"},
       .options = {"--outStd SAM", "--outSAMtype SAM", "--runMode alignReads",
                   "--@(runThreadN|runRNGseed|genomeDir|genomeLoad|outFileNamePrefix|outTmpDir) *",
                   "--@(align|clip|limit|peOverlap|score|seed|sjdb|win)* ...",
                   "--outFilter@(Multimap|Mismatch|Score|Match|Intron)* ...",
                   "--outSAM@(attr|flag|header|mapq|mode|mult|primary|strand|tlen|unmapped)* ...",
                   "--@(genomeFastaFiles|outMultimapperOrder) ..."},
       .vouched_commands = {"--readFilesIn {1}", "--readFilesIn {[12]} {[12]}"},
       .reference_operand_count = 0,
       .refused_options = {{"--twopassMode Basic",
                            "the second pass needs the junctions of all reads; remove "
                            "--twopassMode, and pass known junctions with --sjdbFileChrStartEnd"},
                           {"--outFilterType BySJout",
                            "that filter needs the junctions of all reads; remove --outFilterType"},
                           {"--readFilesIn *,*",
                            "STAR reads a comma-separated list in a child process; separate mate "
                            "files with a space, and concatenate lanes into one --input"}},
       .read_limit_options = {"--readMapNumber [0-9]*"}},

      {.process_pattern = "cat", .vouched_commands = {"{1}"}},

      {.process_pattern = "grep", .policy = {.no_match_exit_status = 1}},

      {.process_pattern = "@(sh|dash|bash|zsh)",
       .policy = {.input_policy = InputPolicy::kRefuse,
                  .refusal_reason = "a shell redirects the input before the program has loaded its "
                                    "index; pass {} to the program as an argument"}},

      {.process_pattern = "@(gzip|pigz|bzip2)",
       .policy = {.input_policy = InputPolicy::kRefuse,
                  .refusal_reason =
                      "the command decompresses the input, but tasks are plain text; remove zcat, "
                      "--readFilesCommand or --gzip-compressed, or, if a wrapper script decides by "
                      "the file name, run the program behind it, such as hisat2-align-s"}},
  };
  return *profiles;
}

}  // namespace flockfork
