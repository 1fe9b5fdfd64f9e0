#include "genomics/profiles/profile_file.h"

#include <algorithm>

#include "base/text_file.h"
#include "config/table_reader.h"

namespace flockfork {

extern const char* const kBuiltInProfileText;  // Generated from built_in_profiles.toml.

namespace {

// toml::table iterates in alphabetical order. Returns no key if `node` is not a table.
std::vector<std::string> ListKeysInFileOrder(toml::node_view<const toml::node> node) {
  std::vector<std::string> keys;
  if (!node.is_table()) return keys;
  for (const auto& entry : *node.as_table()) keys.emplace_back(entry.first.str());
  std::ranges::stable_sort(
      keys, {}, [node](const std::string& key) { return node[key].node()->source().begin.line; });
  return keys;
}

void ReadRequiredString(TableReader& reader, const std::string& key, std::string& value) {
  reader.ReadString(key, value);
  if (value.empty()) reader.RejectValue(key, "a non-empty string");
}

ProcessPolicy ReadPolicy(TableReader& reader, const std::string& name) {
  ProcessPolicy policy;
  reader.ReadChoice<InputPolicy>(name + ".input", policy.input_policy,
                                 {{"fork-at-open", InputPolicy::kForkAtOpen},
                                  {"fork-at-read", InputPolicy::kForkAtRead},
                                  {"empty-file", InputPolicy::kProvideEmptyFile},
                                  {"refuse", InputPolicy::kRefuse}});
  reader.ReadString(name + ".refusal_reason", policy.refusal_reason);
  if (policy.refusal_reason.empty() == (policy.input_policy == InputPolicy::kRefuse)) {
    reader.RejectValue(name + ".refusal_reason", "set if and only if input is \"refuse\"");
  }
  reader.ReadStrings(name + ".log_files", policy.log_file_patterns);
  reader.ReadStrings(name + ".collected_log_files", policy.collected_log_patterns);
  reader.ReadString(name + ".stdout_advice", policy.stdout_advice);
  reader.ReadInteger(name + ".no_match_exit_status", policy.no_match_exit_status, 0, UINT8_MAX);
  return policy;
}

std::vector<ConditionalRule> ReadRules(TableReader& reader, const std::string& name,
                                       const std::string& key, bool has_globs = true) {
  std::vector<ConditionalRule> rules;
  for (const std::string& label : ListKeysInFileOrder(reader.GetTable()[name][key])) {
    const std::string prefix = absl::StrCat(name, ".", key, ".", label, ".");
    ConditionalRule& rule = rules.emplace_back();
    if (has_globs) ReadRequiredString(reader, prefix + "glob", rule.glob);
    reader.ReadString(prefix + "unless_option", rule.exempting_option);
    ReadRequiredString(reader, prefix + "reason", rule.reason);
  }
  return rules;
}

ProgramProfile ReadProfile(TableReader& reader, const std::string& name) {
  ProgramProfile profile;
  ReadRequiredString(reader, name + ".process", profile.process_pattern);
  profile.policy = ReadPolicy(reader, name);
  reader.ReadStrings(name + ".options", profile.options);
  reader.ReadStrings(name + ".required_options", profile.required_options);
  reader.ReadStrings(name + ".vouched_commands", profile.split_safe_commands);
  reader.ReadStrings(name + ".read_limit_options", profile.read_limit_options);
  reader.ReadStrings(name + ".dependent_options", profile.dependent_options);
  reader.ReadString(name + ".parameter_file_option", profile.parameter_file_option);
  reader.ReadStrings(name + ".child_processes", profile.child_process_names);
  reader.ReadStrings(name + ".decompression_options", profile.decompression_options);
  reader.ReadBoolean(name + ".ignores_gzip_suffix", profile.ignores_gzip_suffix);
  int operand_count = -1;
  reader.ReadInteger(name + ".reference_operand_count", operand_count, 0);
  if (operand_count >= 0) profile.reference_operand_count = operand_count;
  for (const std::string& label : ListKeysInFileOrder(reader.GetTable()[name]["refused"])) {
    RefusedOption& option = profile.refused_options.emplace_back();
    ReadRequiredString(reader, absl::StrCat(name, ".refused.", label, ".option"), option.pattern);
    ReadRequiredString(reader, absl::StrCat(name, ".refused.", label, ".reason"), option.reason);
  }
  profile.refused_files = ReadRules(reader, name, "refused_files");
  profile.first_name_rules = ReadRules(reader, name, "first_name");
  profile.refused_headers = ReadRules(reader, name, "refused_headers");
  profile.split_check_causes = ReadRules(reader, name, "split_check_causes", /*has_globs=*/false);
  return profile;
}

}  // namespace

absl::StatusOr<std::vector<ProgramProfile>> ParseProfiles(std::string_view text,
                                                          const std::string& path) {
  FF_ASSIGN_OR_RETURN(toml::table table, ParseToml(text, path));
  TableReader reader(std::move(table), path, "docs/profiles.md");
  std::vector<ProgramProfile> profiles;
  for (const std::string& name :
       ListKeysInFileOrder(toml::node_view<const toml::node>(reader.GetTable()))) {
    profiles.push_back(ReadProfile(reader, name));
  }
  FF_RETURN_IF_ERROR(reader.GetStatus());
  if (profiles.empty()) return absl::InvalidArgumentError(path + ": the file has no profile");
  return profiles;
}

absl::StatusOr<std::vector<ProgramProfile>> ReadProfileFile(const std::string& path) {
  FF_ASSIGN_OR_RETURN(const std::string text, ReadTextFile(path));
  return ParseProfiles(text, path);
}

const std::vector<ProgramProfile>& GetBuiltInProfiles() {
  // Never destroyed, because the job's threads may run while the command exits.
  static const auto* const profiles = new std::vector<ProgramProfile>(
      ParseProfiles(kBuiltInProfileText, "built_in_profiles.toml").value());
  return *profiles;
}

}  // namespace flockfork
