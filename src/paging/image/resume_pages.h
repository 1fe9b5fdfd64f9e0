// The few pages with which a clone reports from inside ff_fork. They travel with the call that
// restores it, so that the report waits for no page transfer. See journal/startup-pages.md.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <string>

#include "memory/page_source.h"
#include "paging/image_index.h"
#include "paging/page_runs.h"

namespace flockfork {

// Returns one zstd frame with the first data pages of the layout's resume runs.
absl::StatusOr<std::string> EncodeResumePages(const ImageIndex& image, PageSource& source);

// Passes the pages of `encoded` to `consume`, or none of them if it does not fit `image`.
absl::Status DecodeResumePages(const ImageIndex& image, const std::string& encoded,
                               absl::FunctionRef<void(ConstPageSpan)> consume);

}  // namespace flockfork
