#pragma once

#include "cluster/guest_process.h"
#include "daemon/guest_connection.h"

namespace flockfork {

struct GuestCall {
  const GuestProcess& guest;
  const guest_protocol::Request& request;
  GuestConnection& connection;
};

}  // namespace flockfork
