#include "node/delivery_core.h"

#include <algorithm>
#include <set>

#include "core/overloaded.h"
#include "delivery/delivery_service.h"
#include "node/config_exchange.h"
#include "node/lookup_forwarder.h"
#include "node/port_monitor.h"
#include "node/replica_mirror.h"

namespace vmesh::node {
namespace {

constexpr Duration kMinTickInterval = 1ms;
constexpr Duration kMaxBacklogTickInterval = 250ms;
// An input this long after a tick brings the next one, so that timers with slack need no wakeup.
constexpr Duration kSharedTickInterval = 50ms;
constexpr Duration kExpiryInterval = 250ms;
constexpr Duration kStoppingTickInterval = 10ms;
// Longer than the interval of the resource samples, on which an idle core ticks.
constexpr Duration kIdleTickInterval = 1500ms;
constexpr Duration kStatusInterval = 200ms;
constexpr Duration kDirectoryReleaseInterval = 5s;
constexpr Duration kConfigForwardInterval = 40ms;
constexpr std::size_t kMaxWaitingConfigCount = 256;

bool is_channel_message(const Effect& effect) {
  const auto* send = std::get_if<SendMessage>(&effect);
  return send != nullptr && send->message.channel_id() != 0;
}

}  // namespace

// Owns the state machines, and routes each input to the one that it concerns.
class DeliveryCore::Services {
 public:
  Services(Settings settings, std::uint64_t seed, MonotonicTime now)
      : context_(std::move(settings), seed, now) {}

  std::vector<Effect> handle(Input input, MonotonicTime now) {
    context_.set_time(now);
    std::visit(
        Overloaded{[&](Tick&) { handle_tick(); },
                   [&](PeerMessage& peer) {
                     context_.update_saturation();
                     port_monitor_.handle_message(peer.source, peer.message);
                     handle_message(peer.source, std::move(peer.message));
                   },
                   [&](PeerHandshakeStarted& start) { context_.record_handshake(start.peer); },
                   [&](ViewerRequest& request) {
                     client_time_ = now;
                     delivery_.record_request(request);
                     delivery_.handle_request(request);
                   },
                   [&](ResourceSample& sample) {
                     context_.set_unix_time_ms(sample.unix_time_ms);
                     delivery_.handle_resource_sample(sample);
                     handle_tick();
                   },
                   [](auto&) {}},
        input);
    share_tick();
    return finish_input();
  }

  std::vector<Effect> handle(std::vector<LogUpdate> updates, MonotonicTime now) {
    context_.set_time(now);
    // An idle core first records how long the previous state has lasted.
    share_tick();
    const bool was_stopping = context_.is_stopping();
    for (LogUpdate& update : updates) {
      if (!std::holds_alternative<DirectoryUpdate>(update)) apply_directory_changes();
      apply_update(std::move(update));
    }
    apply_directory_changes();
    mirror_.finish_batch();
    delivery_.finish_batch();
    if (context_.is_stopping() != was_stopping) handle_tick();
    return finish_input();
  }

  std::vector<Effect> handle_thumbnail(delivery::ThumbnailResult result, MonotonicTime now) {
    context_.set_time(now);
    delivery_.get_thumbnails().handle_result(std::move(result));
    return finish_input();
  }
  auto take_thumbnail_job() { return delivery_.get_thumbnails().take_job(); }

  [[nodiscard]] MonotonicTime get_next_tick_time() const {
    const Duration interval = context_.is_stopping() ? kStoppingTickInterval : kIdleTickInterval;
    return std::max({std::min(context_.get_wakeup_time(), tick_time_ + interval),
                     tick_time_ + min_tick_interval_, context_.get_time()});
  }

  void set_link_source(LinkEstimateSource source) { context_.set_link_source(std::move(source)); }
  [[nodiscard]] DeliveryRequests take_requests() { return requests_.take_batch(); }
  [[nodiscard]] const delivery::DeliveryService& get_delivery() const { return delivery_; }

 private:
  std::vector<Effect> finish_input() {
    std::vector<Effect> effects = context_.drain_effects([this](pb::Message message) {
      handle_message(context_.get_node_id(), std::move(message));
    });
    delivery_.filter_responses(effects);
    delivery_.handle_effects(effects);
    if (std::ranges::any_of(effects, is_channel_message)) port_monitor_.record_send();
    if (status_throttle_.try_acquire(context_.get_time(), kStatusInterval)) {
      DeliveryStatus status{.client_time = client_time_,
                            .is_port_silent = port_monitor_.is_silent(),
                            .is_dominant = delivery_.get_overload_manager().is_delivery_dominant()};
      mirror_.fill_status(status);
      delivery_.fill_report(status.report);
      requests_.push_status(std::move(status));
    }
    return effects;
  }

  void apply_update(LogUpdate update) {
    std::visit(
        Overloaded{[&](DirectoryUpdate& entry) { context_.get_directory().apply_update(entry); },
                   [&](LookupResponse& response) { lookups_.handle_response(response); },
                   [&](HeartbeatObserved& heartbeat) {
                     delivery_.handle_heartbeat(heartbeat.source, heartbeat.time,
                                                heartbeat.has_release);
                   },
                   [&](ProtocolLevelRaised& raised) {
                     context_.get_directory().raise_protocol_level(raised.level);
                   },
                   [&](LogDelayChanged& change) { delivery_.set_log_delay(change.queue_delay); },
                   [&](StopBegun&) { context_.begin_stop(); },
                   [&](SendMessage& send) { context_.emit(std::move(send)); },
                   [&](auto& change) { mirror_.apply_update(std::move(change)); }},
        update);
  }

  void apply_directory_changes() {
    context_.apply_directory_changes(
        [this](ChannelId channel_id) { delivery_.handle_channel_change(channel_id); });
  }

  void handle_message(const NodeId& source, pb::Message message) {
    if (message.has_config()) return forward_config(std::move(message));
    if (message.has_policy_entries()) return forward_policy(std::move(message));
    if (message.channel_id() == 0 || !config_exchange_.handle_message(source, message)) return;
    if (message.has_policy_request()) return delivery_.handle_policy_request(source, message);
    if (!message.has_delivery()) return;
    const ChannelId channel_id = message.channel_id();
    client_time_ = context_.get_time();
    if (!message.delivery().to_origin())
      return delivery_.handle_message(source, std::move(message));
    if (mirror_.use_channel(channel_id)) {
      return mirror_.observe_request(channel_id,
                                     [&] { delivery_.handle_message(source, std::move(message)); });
    }
    mirror_.start_mirror(channel_id, [this, source, message = std::move(message)] {
      handle_message(source, message);
    });
  }

  void forward_config(pb::Message message) {
    const pb::ChannelConfig& config = message.config();
    const pb::ChannelConfig* known = context_.get_directory().find_channel(config.id());
    if (config_throttle_.try_acquire(context_.get_time(), kConfigForwardInterval)) {
      forwarded_configs_.clear();
    }
    if ((known != nullptr && config.version() <= known->version()) ||
        requests_.get_request_count() >= kMaxWaitingConfigCount ||
        !forwarded_configs_.emplace(config.id(), config.version()).second) {
      return;
    }
    requests_.push_request(ConfigReceived{std::move(message)});
  }

  void forward_policy(pb::Message message) {
    if (requests_.get_request_count() >= kMaxWaitingConfigCount) return;
    requests_.push_request(ConfigReceived{std::move(message)});
  }

  void share_tick() {
    if (context_.get_time() - tick_time_ >= std::max(kSharedTickInterval, min_tick_interval_)) {
      handle_tick();
    }
  }

  void handle_tick() {
    const MonotonicTime now = tick_time_ = context_.get_time();
    // Ticks overtake waiting messages, so a backlog makes them rarer.
    min_tick_interval_ = std::clamp(context_.get_link(context_.get_node_id()).processing_delay / 4,
                                    kMinTickInterval, kMaxBacklogTickInterval);
    if (release_throttle_.try_acquire(now, kDirectoryReleaseInterval)) {
      context_.get_directory().release_unused_entries();
    }
    context_.update_saturation();
    context_.get_timers().run_due_timers(now);
    delivery_.handle_tick();
    if (expiry_throttle_.try_acquire(now, kExpiryInterval)) mirror_.remove_expired();
  }

  Context context_;
  RequestQueue requests_{context_};
  ReplicaMirror mirror_{context_, requests_};
  LookupForwarder lookups_{context_, requests_};
  delivery::DeliveryService delivery_{context_, lookups_, mirror_};
  PortMonitor port_monitor_{context_};
  ConfigExchange config_exchange_{context_};
  std::set<std::pair<ChannelId, std::uint64_t>> forwarded_configs_;  // With their versions.
  MonotonicTime client_time_ = kDistantPast;
  MonotonicTime tick_time_ = kDistantPast;
  Duration min_tick_interval_ = kMinTickInterval;
  Throttle status_throttle_;
  Throttle config_throttle_;
  Throttle release_throttle_;
  Throttle expiry_throttle_;
};

DeliveryCore::DeliveryCore(Settings settings, std::uint64_t seed, MonotonicTime now)
    : services_(std::make_unique<Services>(std::move(settings), seed, now)) {}

DeliveryCore::~DeliveryCore() = default;

void DeliveryCore::set_link_source(LinkEstimateSource source) {
  services_->set_link_source(std::move(source));
}

std::vector<Effect> DeliveryCore::handle(Input input, MonotonicTime now) {
  return services_->handle(std::move(input), now);
}

std::vector<Effect> DeliveryCore::handle(std::vector<LogUpdate> updates, MonotonicTime now) {
  return services_->handle(std::move(updates), now);
}

DeliveryRequests DeliveryCore::take_requests() { return services_->take_requests(); }

std::optional<delivery::ThumbnailJob> DeliveryCore::take_thumbnail_job() {
  return services_->take_thumbnail_job();
}

std::vector<Effect> DeliveryCore::handle_thumbnail(delivery::ThumbnailResult result,
                                                   MonotonicTime now) {
  return services_->handle_thumbnail(std::move(result), now);
}

MonotonicTime DeliveryCore::get_next_tick_time() const { return services_->get_next_tick_time(); }

delivery::SteeringSnapshotPointer DeliveryCore::find_steering_snapshot() const {
  return services_->get_delivery().find_steering_snapshot();
}

std::size_t DeliveryCore::count_subscribed_renditions() const {
  return services_->get_delivery().count_subscribed_renditions();
}

const delivery::OverloadManager& DeliveryCore::get_overload_manager() const {
  return services_->get_delivery().get_overload_manager();
}

}  // namespace vmesh::node
