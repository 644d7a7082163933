#include "recorder/recorder_host.h"

#include <fmt/core.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <csignal>

#include "core/host.h"
#include "core/overloaded.h"
#include "delivery/serving/playlist.h"
#include "destination/destination.h"
#include "host/event_log.h"
#include "host/metrics.h"
#include "net/admin_server.h"
#include "net/curl_client.h"
#include "recording/recorder.h"
#include "system/system.h"

namespace vmesh::recorder {
namespace {

using recording::ChannelRecorder;
using recording::MediaRequest;
using Kind = ViewerRequest::Kind;

constexpr Duration kConnectTimeout = 2s;
constexpr Duration kMediaTimeout = 60s;
constexpr std::chrono::seconds kStallTimeout = 5s;  // A node waits up to 4 s for a segment.
constexpr std::size_t kMaxMediaSize = std::size_t{256} << 20;

std::string format_media_url(const MediaRequest& media) {
  const ViewerRequest& request = media.request;
  std::string path = "catalog.json";
  if (request.kind == Kind::kInitialization) path = request.rendition + '/' + request.query;
  if (request.kind == Kind::kSegment) {
    path = fmt::format("{}/{}.{}", request.rendition, request.sequence.value_or(0),
                       delivery::get_segment_extension(
                           request.fragmented_mp4 ? pb::CODEC_H264 : pb::CODEC_SYNTHETIC));
  }
  const bool is_secure = media.node.https_port != 0;
  return fmt::format("{}://{}:{}/live/{}/{}?recorder={}{}", is_secure ? "https" : "http",
                     format_url_host(media.node.host),
                     is_secure ? media.node.https_port : media.node.http_port, request.channel,
                     path, request.recorder_token,
                     request.kind == Kind::kCatalog ? "&known=" + request.query : "");
}

class RecorderHost {
 public:
  RecorderHost(const RecorderConfig& config, const client::AdminClient& admin)
      : config_(config),
        admin_(admin),
        log_(admin.get_identity().id, {}, Severity::kInfo),
        core_(config.channel_prefix, generate_seed()),
        destination_(
            destination::open_destination(io_context_, config.destination, config.s3_endpoint)) {
    if (config.metrics_address) serve_metrics(*config.metrics_address);
  }

  void run_until_signal() {
    boost::asio::signal_set signals(io_context_, SIGINT, SIGTERM);
    signals.async_wait([this](const auto&, int) { io_context_.stop(); });
    handle_tick();
    io_context_.run();
  }

 private:
  void handle_tick() {
    timer_.expires_after(recording::kRecorderTickInterval);
    timer_.async_wait([this](const auto&) { handle_tick(); });
    handle_input(Tick{});
  }

  void handle_input(const recording::RecorderInput& input) {
    for (recording::RecorderEffect& effect : core_.handle(input, MonotonicClock::now())) {
      std::visit([this](auto& value) { execute_effect(std::move(value)); }, effect);
    }
  }

  void execute_effect(const Event& event) {
    metrics_.count_event(event.name);
    log_.write_event(event);
  }

  void execute_effect(recording::ChannelListRequest request) {
    boost::asio::post(admin_thread_, [this, request] {
      const net::ClientResponse response = admin_.fetch_recorded_channels(config_.channel_prefix);
      AdminResponse result{request.request_id, response.status,
                           response.status != 0 ? response.body : response.error};
      boost::asio::post(io_context_, [this, result = std::move(result)] { handle_input(result); });
    });
  }

  void execute_effect(const MediaRequest& media) {
    mesh_client_.send_request(
        {.url = format_media_url(media),
         .timeout = kMediaTimeout,
         .connect_timeout = kConnectTimeout,
         .stall_timeout = kStallTimeout,
         .max_response_size = kMaxMediaSize,
         .ca_file = config_.https_ca_file},
        [this, request_id = media.request.request_id](net::CurlResponse response) {
          handle_input(ViewerResponse{
              .request_id = request_id,
              .status = response.status,
              .body = std::make_shared<const std::string>(
                  std::move(response.status != 0 ? response.body : response.error)),
              .etag = boost::trim_copy_if(response.headers["etag"], boost::is_any_of("\""))});
        });
  }

  void execute_effect(recording::StorageRequest request) {
    const RequestId request_id = request.request_id;
    destination_->execute_request(std::move(request),
                                  [this, request_id](recording::StorageResponse response) {
                                    response.request_id = request_id;
                                    handle_input(std::move(response));
                                  });
  }

  void serve_metrics(const net::HttpAddress& address) {
    for (const char* name : {"recording_gap", "progress_damaged", "destination_failed",
                             "node_failed", "controller_failed"}) {
      metrics_.declare_event(name);
    }
    metrics_.add_counter("process_cpu_seconds_total", "User and system CPU time.",
                         [] { return to_seconds(read_cpu_time(CLOCK_PROCESS_CPUTIME_ID)); });
    metrics_.add_counter("vmesh_recorder_segments_total", "Segments that this process has copied.",
                         [this] { return core_.get_statistics().segment_count; });
    metrics_.add_counter("vmesh_recorder_bytes_total", "Their bytes.",
                         [this] { return core_.get_statistics().byte_count; });
    add_channel_gauge("vmesh_recorder_pending_segments", "Listed segments that are not recorded.",
                      &ChannelRecorder::count_pending_segments);
    add_channel_gauge(
        "vmesh_recorder_catalog_age_seconds", "Time since a node listed the channel's segments.",
        [](const ChannelRecorder& channel) { return to_seconds(channel.get_catalog_age()); });
    metrics_server_.emplace(io_context_, net::AdminServerOptions{address.host, address.port});
    metrics_server_->add_public_route(
        "GET", "/metrics", [this](const net::AdminRequest&, const net::AdminResponder& respond) {
          respond({.body = metrics_.format_text(), .content_type = "text/plain; version=0.0.4"});
        });
  }

  void add_channel_gauge(std::string name, std::string help,
                         const std::function<double(const ChannelRecorder&)>& read_value) {
    metrics_.add_gauge_family(std::move(name), std::move(help), {"channel"}, [this, read_value] {
      node::Metrics::Family values;
      for (const auto& [channel, recorder] : core_.get_channels()) {
        values[{channel}] = read_value(recorder);
      }
      return values;
    });
  }

  const RecorderConfig& config_;
  const client::AdminClient& admin_;
  boost::asio::io_context io_context_;
  boost::asio::steady_timer timer_{io_context_};
  node::EventLog log_;
  node::Metrics metrics_;
  recording::Recorder core_;
  std::unique_ptr<destination::Destination> destination_;
  net::CurlClient mesh_client_{io_context_};
  std::optional<net::AdminServer> metrics_server_;
  boost::asio::thread_pool admin_thread_{1};  // AdminClient blocks.
};

}  // namespace

void run_recorder(const RecorderConfig& config, const client::AdminClient& admin) {
  raise_descriptor_limit();
  retain_freed_memory();
  static_cast<void>(std::signal(SIGXFSZ, SIG_IGN));
  RecorderHost(config, admin).run_until_signal();
}

}  // namespace vmesh::recorder
