#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace flockfork {

// Replaces invalid UTF-8. A negative `indent` gives one line.
std::string FormatJson(const nlohmann::ordered_json& value, int indent = -1);

// Prints `rows`, an array of objects with equal keys, as JSON or as a table with one column per
// key.
void PrintListing(const nlohmann::ordered_json& rows, bool is_json);

// Replaces control characters and invalid UTF-8, so that another user's text can neither add lines
// to the output nor control the terminal.
std::string MakePrintable(const std::string& text);

}  // namespace flockfork
