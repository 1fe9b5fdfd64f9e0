#pragma once

#include "base/page.h"
#include "paging/source_timeout.h"

namespace flockfork {

// Supplies the data pages that the host's image lacks. Thread-safe.
class PageProvider {
 public:
  virtual ~PageProvider() = default;

  // Asks the page source. The page arrives later, through FaultHandler::DeliverPages.
  virtual void RequestPage(PageIndex page) = 0;

  virtual SourceTimeout& GetSourceTimeout() = 0;
};

}  // namespace flockfork
