#include "cli/listing.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <iomanip>
#include <iostream>
#include <string>
#include <vector>

namespace flockfork {
namespace {

constexpr int kColumnGap = 2;

std::vector<std::vector<std::string>> FormatCells(const nlohmann::ordered_json& rows) {
  std::vector<std::vector<std::string>> lines(1);
  for (const auto& column : rows.front().items()) {
    lines[0].push_back(absl::AsciiStrToUpper(column.key()));
  }
  for (const nlohmann::ordered_json& row : rows) {
    std::vector<std::string>& cells = lines.emplace_back();
    for (const auto& value : row)
      cells.push_back(
          MakePrintable(value.is_string() ? value.get<std::string>() : FormatJson(value)));
  }
  return lines;
}

}  // namespace

std::string FormatJson(const nlohmann::ordered_json& value, int indent) {
  return value.dump(indent, ' ', /*ensure_ascii=*/true, nlohmann::json::error_handler_t::replace);
}

std::string MakePrintable(const std::string& text) {
  std::string result;
  for (const char byte : nlohmann::json::parse(FormatJson(text)).get<std::string>()) {
    // U+0080 to U+009F are control characters too.
    if (result.ends_with('\xC2') && static_cast<uint8_t>(byte) < 0xA0) {
      result.back() = '?';
    } else {
      result += absl::ascii_iscntrl(byte) ? '?' : byte;
    }
  }
  return result;
}

void PrintListing(const nlohmann::ordered_json& rows, bool is_json) {
  if (is_json) {
    std::cout << FormatJson(rows, /*indent=*/2) << '\n';
    return;
  }
  if (rows.empty()) return;
  const std::vector<std::vector<std::string>> lines = FormatCells(rows);
  std::vector<int> widths(lines[0].size());
  for (const auto& cells : lines) {
    for (size_t column = 0; column + 1 < cells.size(); ++column) {
      widths[column] =
          std::max(widths[column], static_cast<int>(cells[column].size()) + kColumnGap);
    }
  }
  for (const auto& cells : lines) {
    for (size_t column = 0; column < cells.size(); ++column) {
      std::cout << std::left << std::setw(widths[column]) << cells[column];
    }
    std::cout << '\n';
  }
}

}  // namespace flockfork
