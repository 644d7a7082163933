#include "host/process_routes.h"

#include <nlohmann/json.hpp>

namespace vmesh::node {
namespace {

void add_revocation_routes(net::AdminServer& server, RevocationStore& store) {
  const auto create_reply = [&store] {
    return net::AdminReply{.body =
                               nlohmann::json{{"revoked_ids", store.get_list().get_ids()}}.dump()};
  };
  server.add_route("GET", "/v1/revocations",
                   [create_reply](const net::AdminRequest&, const net::AdminResponder& respond) {
                     respond(create_reply());
                   });
  server.add_route(
      "PUT", "/v1/revocations/*",
      [&store, create_reply](const net::AdminRequest& request, const net::AdminResponder& respond) {
        store.get_list().add_id(request.parameter);
        store.save_list([respond, create_reply](const std::string& error) {
          respond(error.empty() ? create_reply()
                                : net::create_error_reply(503, "not_saved", error));
        });
      });
}

}  // namespace

void add_process_routes(net::AdminServer& server, Process& process, const ProcessConfig& config,
                        std::function<std::optional<Error>()> find_readiness_error,
                        std::function<void(const net::EmulatedFaults&)> set_faults) {
  using net::AdminRequest;
  using net::AdminResponder;
  static constexpr const char* kSuccessBody = R"({"status":"ok"})";

  add_revocation_routes(server, process.get_revocations());
  server.add_public_route(
      "GET", "/healthz",
      [](const AdminRequest&, const AdminResponder& respond) { respond({.body = kSuccessBody}); });
  server.add_public_route(
      "GET", "/readyz",
      [find_error = std::move(find_readiness_error)](const AdminRequest&,
                                                     const AdminResponder& respond) {
        const std::optional<Error> error = find_error();
        respond(error ? net::create_error_reply(503, error->get_code(), error->get_message())
                      : net::AdminReply{.body = kSuccessBody});
      });
  server.add_public_route("GET", "/metrics",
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
