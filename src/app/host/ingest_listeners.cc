#include "host/ingest_listeners.h"

#include "ingest/hello.h"
#include "net/tls_translator.h"
#include "rtmp/translator.h"
#include "system/system.h"

namespace vmesh::node {
namespace {

constexpr unsigned kServerIndexShift = 60;  // In a ConnectionId.
// Handshakes run on the core thread, so this many of them must not delay a lease renewal.
constexpr std::size_t kMaxTlsOpeningCount = 64;

net::IngestServerOptions create_native_options(Process& process, std::uint32_t port) {
  return {.port = static_cast<std::uint16_t>(port), .on_refusal = [&process](const Error& error) {
            process.report_event({.name = "ingest_refused", .detail = error.what()});
          }};
}

net::IngestServerOptions create_rtmp_options(Process& process, std::uint32_t port) {
  const auto create_translator = [] {
    return std::make_unique<rtmp::Translator>(ingest::derive_session_id(generate_seed()));
  };
  return {.port = static_cast<std::uint16_t>(port),
          .hello_timeout = 10s,
          .defers_replies = true,
          .create_translator = create_translator,
          .on_refusal = [&process](const Error& error) {
            process.report_event({.name = "rtmp_refused", .detail = error.what()});
          }};
}

net::IngestServerOptions add_tls(net::IngestServerOptions options,
                                 const http::TlsContext& context) {
  options.max_opening_count = kMaxTlsOpeningCount;
  options.create_translator = [&context, create_inner = options.create_translator] {
    return std::make_unique<net::TlsTranslator>(context.create_session(http::TlsProfile::kIngest),
                                                create_inner());
  };
  return options;
}

}  // namespace

IngestListeners::IngestListeners(Process& process, const NodeConfig& config,
                                 const http::TlsContext* tls_context,
                                 const net::IngestServer::InputHandler& input_handler)
    : native_host_(config.requires_encrypted_ingest ? "127.0.0.1" : config.process.bind_host) {
  const auto add_server = [&](net::IngestServerOptions options) {
    options.host = servers_.empty() ? native_host_ : config.process.bind_host;
    options.first_connection_id = (ConnectionId{servers_.size()} << kServerIndexShift) + 1;
    servers_.push_back(
        std::make_unique<net::IngestServer>(process.get_io_context(), options, input_handler));
  };
  const pb::NodeInfo& self = config.settings.self;
  add_server(create_native_options(process, self.ingest_port()));
  if (!config.requires_encrypted_ingest) add_server(create_rtmp_options(process, self.rtmp_port()));
  if (tls_context == nullptr) return;
  add_server(add_tls(create_native_options(process, self.ingest_tls_port()), *tls_context));
  add_server(add_tls(create_rtmp_options(process, self.rtmps_port()), *tls_context));
}

net::IngestServer& IngestListeners::get_server(ConnectionId connection_id) {
  return *servers_.at(connection_id >> kServerIndexShift);
}

std::size_t IngestListeners::get_connection_count() const {
  std::size_t count = 0;
  for (const auto& server : servers_) count += server->get_connection_count();
  return count;
}

void IngestListeners::set_frozen(bool frozen) {
  for (const auto& server : servers_) server->set_frozen(frozen);
}

}  // namespace vmesh::node
