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
      cells.push_back(value.is_string() ? value.get<std::string>() : value.dump());
  }
  return lines;
}

}  // namespace

void PrintListing(const nlohmann::ordered_json& rows, bool is_json) {
  if (is_json) {
    std::cout << rows.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) << '\n';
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
