#pragma once

#include <absl/functional/function_ref.h>

#include "base/page.h"
#include "paging/page_runs.h"
#include "paging/source_timeout.h"

namespace flockfork {

// Supplies the data pages that a fault handler needs. Thread-safe.
class PageProvider {
 public:
  virtual ~PageProvider() = default;

  // Returns whether `page` has arrived on this host at some time.
  virtual bool HasReceived(PageIndex page) const = 0;

  // Passes verified local copies of `batch`, at most kBatchPageCount received pages, to `consume`.
  // Pages without such a copy can be requested again afterwards.
  virtual void LoadPages(PageRange batch, absl::FunctionRef<void(ConstPageSpan)> consume) = 0;

  // Asks the page source. The page arrives later, through FaultHandler::DeliverPages.
  virtual void RequestPage(PageIndex page) = 0;

  virtual SourceTimeout& GetSourceTimeout() = 0;
};

}  // namespace flockfork
