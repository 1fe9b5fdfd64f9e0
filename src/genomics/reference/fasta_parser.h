#pragma once

#include <functional>
#include <string>
#include <string_view>

namespace flockfork {

// Separates the bases of FASTA text from its header lines. As for the M5 field of SAM, the bases
// are the printable characters, in upper case.
class FastaParser {
 public:
  // Takes a header line without its '>'.
  using HeaderHandler = std::function<void(std::string_view)>;

  explicit FastaParser(bool is_in_header = false) : is_in_header_(is_in_header) {}

  // Takes the text in pieces of any size, and appends to `bases`.
  void ParseText(std::string_view text, std::string& bases, const HeaderHandler& on_header = {});

  bool IsInHeader() const { return is_in_header_; }

 private:
  bool is_in_header_;
  std::string header_line_;
};

}  // namespace flockfork
