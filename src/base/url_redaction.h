#pragma once

#include <string>

namespace flockfork {

// Returns `text` without the user and password of each URL in it, and without everything from the
// first query or fragment on. If `text` is an S3 URL, it has no query or fragment. A word whose
// scheme is missing or mistyped counts as a URL if it has the form NAME?PARAMETER= or
// USER:PASSWORD@DOMAIN/. Any other path is unchanged.
std::string RedactUrl(const std::string& text);

}  // namespace flockfork
