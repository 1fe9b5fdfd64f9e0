#include "map/filters/shell_command.h"

#include <optional>
#include <utility>

namespace flockfork {
namespace {

bool IsAnyOf(char character, std::string_view characters) {
  return characters.find(character) != std::string_view::npos;
}

class ShellParser {
 public:
  explicit ShellParser(std::string_view text) : text_(text), text_bytes_(text.size()) {
    command_.programs.emplace_back();
  }

  ShellCommand ParseText() {
    while (!text_.empty()) {
      ParseCharacter(TakeCharacter());
      offset_ = text_bytes_ - text_.size();
    }
    FinishWord();
    const auto is_empty = [](const auto& words) { return words.empty(); };
    if (std::erase_if(command_.programs, is_empty) > 0) command_.is_plain_pipeline = false;
    return std::move(command_);
  }

 private:
  char TakeCharacter() { return std::exchange(text_, text_.substr(1)).front(); }
  std::string& GetWord() { return word_.has_value() ? *word_ : word_.emplace(); }

  void FinishWord() {
    if (!word_.has_value()) return;
    if (!std::exchange(is_redirection_target_, false)) {
      if (command_.programs.back().empty()) command_.name_end_offsets.push_back(offset_);
      command_.programs.back().push_back(*word_);
    }
    word_.reset();
  }

  void ParseCharacter(char character) {
    if (IsAnyOf(character, " \t")) {
      FinishWord();
    } else if (IsAnyOf(character, "|;&()\n")) {
      FinishWord();
      command_.programs.emplace_back();
      command_.is_plain_pipeline &= character == '|';
    } else if (IsAnyOf(character, "<>")) {
      const bool is_error_stream = character == '>' && word_ == "2";
      command_.is_plain_pipeline &= is_error_stream;
      is_error_stream ? word_.reset() : FinishWord();
      is_redirection_target_ = true;
    } else if (IsAnyOf(character, "'\"")) {
      ParseQuotedText(character);
    } else if (character == '\\' && !text_.empty()) {
      if (const char next = TakeCharacter(); next != '\n') GetWord() += next;
    } else {
      command_.is_plain_pipeline &= !IsAnyOf(character, "$`*?[{#");
      GetWord() += character;
    }
  }

  void ParseQuotedText(char quote) {
    std::string& word = GetWord();
    while (!text_.empty()) {
      char character = TakeCharacter();
      if (character == quote) return;
      if (quote == '"') {
        command_.is_plain_pipeline &= !IsAnyOf(character, "$`");
        if (character == '\\' && !text_.empty() && IsAnyOf(text_.front(), "$`\"\\")) {
          character = TakeCharacter();
        }
      }
      word += character;
    }
    command_.is_plain_pipeline = false;
  }

  std::string_view text_;  // What remains.
  const size_t text_bytes_;
  size_t offset_ = 0;  // Of the character that is being parsed.
  ShellCommand command_;
  std::optional<std::string> word_;
  bool is_redirection_target_ = false;
};

}  // namespace

ShellCommand ParseShellCommand(std::string_view text) { return ShellParser(text).ParseText(); }

}  // namespace flockfork
