#pragma once

#include <functional>

#include "delivery/overload/overload_manager.h"
#include "host/metrics.h"
#include "http/viewer_server.h"

namespace vmesh::node {

// `get_status` must be thread-safe, and `viewer_server` must outlive each Metrics::format_text.
void add_overload_metrics(Metrics& metrics,
                          const std::function<delivery::OverloadManager::Status()>& get_status,
                          const http::ViewerServer& viewer_server);

}  // namespace vmesh::node
