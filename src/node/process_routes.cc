#include "node/process_routes.h"

namespace vmesh::node {

void add_process_routes(net::AdminServer& server, Process& process, const ProcessConfig& config,
                        std::function<bool()> is_ready,
                        std::function<void(const net::EmulatedFaults&)> set_faults) {
  using net::AdminRequest;
  using net::AdminResponder;
  static constexpr const char* kSuccessBody = R"({"status":"ok"})";

  server.add_route("GET", "/healthz", [](const AdminRequest&, const AdminResponder& respond) {
    respond({.body = kSuccessBody});
  });
  server.add_route(
      "GET", "/readyz",
      [is_ready = std::move(is_ready)](const AdminRequest&, const AdminResponder& respond) {
        respond(is_ready() ? net::AdminReply{.body = kSuccessBody}
                           : net::create_error_reply(503, "not_ready",
                                                     "the process has not joined the cluster"));
      });
  server.add_route("GET", "/metrics",
                   [&process](const AdminRequest&, const AdminResponder& respond) {
                     respond({.body = process.get_metrics().format_text(),
                              .content_type = "text/plain; version=0.0.4"});
                   });
  server.add_route(
      "POST", "/v1/faults",
      [&process, is_allowed = config.allow_fault_injection, set_faults = std::move(set_faults)](
          const AdminRequest& request, const AdminResponder& respond) {
        if (!is_allowed) {
          respond(net::create_error_reply(403, "fault_injection_disabled",
                                          "allow_fault_injection is false"));
          return;
        }
        set_faults(net::parse_faults(request.body));
        process.report_event(
            {.severity = Severity::kWarning, .name = "faults_set", .detail = request.body});
        respond({.body = kSuccessBody});
      });
}

}  // namespace vmesh::node
