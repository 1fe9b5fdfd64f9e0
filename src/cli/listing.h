#pragma once

#include <nlohmann/json.hpp>

namespace flockfork {

// Prints `rows`, an array of objects with equal keys, as JSON or as a table with one column per
// key.
void PrintListing(const nlohmann::ordered_json& rows, bool is_json);

}  // namespace flockfork
