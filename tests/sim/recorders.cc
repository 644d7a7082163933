#include "sim/recorders.h"

#include <algorithm>

#include "sim/recording_audit.h"

namespace vmesh::sim {
namespace {

using recording::RecorderInput;
using recording::StorageResponse;
using RequestKind = control::ControlRequest::Kind;

constexpr Duration kRequestTimeout = 5s;
// A recorder that works for this long within a segment's retention must record it.
constexpr Duration kWorkDuration = 12s;
constexpr Duration kCheckInterval = 1s;
// Includes the minute after which a recording without an end is closed.
constexpr Duration kCompletionTimeout = 120s;
constexpr double kFaultProbability = 0.015;  // In each tick.
constexpr double kLostResponseProbability = 0.005;

}  // namespace

void Recorders::start_recorders() {
  if (!cluster_.get_scenario().has_recorders) return;
  for (Host& host : hosts_) {
    host.start_time =
        environment_.get_time() + random_.draw_duration(0s, random_.draw_element({1s, 60s}));
  }
  environment_.schedule_periodically(recording::kRecorderTickInterval, [this] { handle_tick(); });
  environment_.schedule_periodically(kCheckInterval, [this] {
    const MonotonicTime now = environment_.get_time();
    if (!workload_.find_lagging_client().empty()) fault_times_.fill(now);
    if (std::ranges::min(fault_times_) < now - kWorkDuration) {
      add_required_segments(now - kWorkDuration, now);
    }
  });
}

void Recorders::handle_tick() {
  const MonotonicTime now = environment_.get_time();
  if (has_faults_ && random_.draw_bool(kFaultProbability)) inject_fault();
  for (std::size_t index = 0; index < hosts_.size(); ++index) {
    Host& host = hosts_.at(index);
    if (!host.core && (now >= host.start_time || !has_faults_)) {
      host.core.emplace("", random_.draw_bits());
    }
    if (!host.has_channel_list || now < std::max(host.lag_end_time, outage_end_time_)) {
      fault_times_.at(index) = now;
    }
    if (host.core) handle_input(host, Tick{});
  }
}

void Recorders::inject_fault() {
  const MonotonicTime end_time =
      environment_.get_time() + random_.draw_duration(0s, random_.draw_element({1s, 5s, 30s}));
  Host& host = hosts_.at(random_.draw_index(hosts_.size()));
  const std::size_t choice = random_.draw_index(5);
  environment_.trace(TraceLevel::kEvents, "RECORDER", "fault={} of recorder={} until {:.3f}",
                     choice, &host - hosts_.data(), to_seconds(end_time.time_since_epoch()));
  if (choice == 0) {
    outage_end_time_ = end_time;
  } else if (choice == 1) {
    host.lag_end_time = end_time;
  } else {
    host.core.reset();
    ++host.run_number;
    host.start_time = end_time;
    host.has_channel_list = false;
  }
}

void Recorders::handle_input(Host& host, const RecorderInput& input) {
  for (const recording::RecorderEffect& effect :
       host.core->handle(input, environment_.get_time())) {
    environment_.add_to_fingerprint(effect.index());
    std::visit([&](const auto& value) { execute_effect(host, value); }, effect);
  }
}

Recorders::Responder Recorders::create_responder(Host& host, RecorderInput timeout_response) {
  Responder respond = [this, &host, run_number = host.run_number,
                       is_answered = std::make_shared<bool>()](const RecorderInput& input) {
    if (std::exchange(*is_answered, true) || host.run_number != run_number) return;
    const auto* list = std::get_if<AdminResponse>(&input);
    host.has_channel_list |= list != nullptr && list->json.ends_with(R"("is_complete":true})");
    handle_input(host, input);
  };
  environment_.schedule(kRequestTimeout, std::bind_front(respond, std::move(timeout_response)));
  return respond;
}

void Recorders::execute_effect(Host& host, const recording::ChannelListRequest& request) {
  const Responder respond = create_responder(host, AdminResponse{request.request_id});
  for (int count = 0; count < 2; ++count) {
    random_.draw_element(cluster_.get_cabinets())
        .controller->send_request(
            {.kind = RequestKind::kListRecordedChannels}, [=](const AdminResponse& response) {
              respond(AdminResponse{request.request_id, response.status, response.json});
            });
  }
}

void Recorders::execute_effect(Host& host, const recording::MediaRequest& media) {
  const RequestId request_id = media.request.request_id;
  const Responder respond = create_responder(
      host, ViewerResponse{request_id, 0, std::make_shared<const std::string>("timeout")});
  const auto node =
      std::ranges::find(cluster_.get_nodes(), media.node.host,
                        [](const NodeHost* entry) { return entry->get_info().host(); });
  (*node)->send_viewer_request(media.request, [=, this](ViewerResponse response) {
    environment_.trace(TraceLevel::kClients, "recorder", "{} {}/{} sequence={}: status={} {}",
                       media.node.host, media.request.channel, media.request.rendition,
                       media.request.sequence.value_or(0), response.status,
                       response.etag.empty() ? *response.body : "");
    response.request_id = request_id;
    respond(std::move(response));
  });
}

// A delayed request takes effect even after its timeout, or the crash of its sender.
void Recorders::execute_effect(Host& host, const recording::StorageRequest& request) {
  const StorageResponse failure{request.request_id, StorageResponse::Status::kFailed, "simulated"};
  const Responder respond = create_responder(host, failure);
  const Duration lag = std::max<Duration>(host.lag_end_time - environment_.get_time(), 0s);
  environment_.schedule(lag + random_.draw_duration(1ms, 60ms), [=, this] {
    if (environment_.get_time() < outage_end_time_) return respond(failure);
    const StorageResponse response = destination_.execute_request(request);
    respond(has_faults_ && random_.draw_bool(kLostResponseProbability) ? failure : response);
  });
}

void Recorders::execute_effect(Host& host, const Event& event) {
  require(event.name != "progress_damaged", "P33", "{}", event.detail);
  ++cluster_.get_context().event_counts[event.name];
  environment_.trace(TraceLevel::kEvents, "RECORDER", "{} {} {}/{} sequence={}: {}",
                     &host - hosts_.data(), event.name, event.channel, event.rendition,
                     event.sequence.value_or(0), event.detail);
}

void Recorders::add_required_segments(MonotonicTime begin_time, MonotonicTime end_time) {
  for (const auto& [key, rendition] : history_.get_renditions()) {
    if (rendition.has_lost_suffix) continue;
    for (const auto& [sequence, segment] : rendition.segments) {
      if (segment.listing_time && *segment.listing_time <= begin_time &&
          segment.retention_deadline >= end_time) {
        required_segments_.emplace(key, sequence);
      }
    }
  }
}

void Recorders::check_recordings() {
  if (!cluster_.get_scenario().has_recorders) return;
  has_faults_ = false;
  outage_end_time_ = kDistantPast;
  for (Host& host : hosts_) host.lag_end_time = kDistantPast;
  const MonotonicTime start_time = environment_.get_time();
  // A request that lagged keeps its recorder waiting until the timeout.
  add_required_segments(start_time, start_time + kRequestTimeout + kWorkDuration);
  const auto ended_channels = std::make_shared<std::set<std::string>>();
  for (std::string problem = "no check"; !problem.empty();) {
    require(environment_.get_time() < start_time + kCompletionTimeout, "P33", "{}", problem);
    problem.clear();
    for (const ChannelClients& channel : workload_.get_channels()) {
      if (ended_channels->contains(channel.name)) continue;
      problem = "a broadcast has not ended";
      random_.draw_element(cluster_.get_cabinets())
          .controller->send_request({.kind = RequestKind::kEndBroadcast, .channel = channel.name},
                                    [=, name = channel.name](const AdminResponse& response) {
                                      if (response.status == 200) ended_channels->insert(name);
                                    });
    }
    environment_.run_for(kCheckInterval);
    if (problem.empty()) {
      problem = find_recording_problem(destination_.get_objects(), history_,
                                       cluster_.get_channels(), required_segments_);
    }
  }
  cluster_.get_context().event_counts["required_segment_recorded"] += required_segments_.size();
}

}  // namespace vmesh::sim
