#include "sim/node_host.h"

#include "core/overloaded.h"
#include "delivery/admission/admission_token.h"
#include "delivery/overload/overload_manager.h"
#include "delivery/overload/progress_schedule.h"
#include "encoding/encoder_factory.h"
#include "runtime/encoder_results.h"

namespace vmesh::sim {
namespace {

constexpr Duration kResourceSampleInterval = 1s;
constexpr Duration kBusySampleInterval = 250ms;
constexpr Duration kIngestRetransmissionTimeout = 5s;
constexpr Duration kHungEncoderPollInterval = 100ms;
constexpr Duration kMaxSlowFrameCost = 1200ms;
constexpr Duration kMaxWakeupDelay = 200us;
constexpr Duration kMaxLateWakeupDelay = 20ms;
constexpr double kLateWakeupProbability = 0.02;
constexpr std::size_t kConnectionOperationCount = 2;
constexpr std::size_t kClosingPacketCount = 3;

std::string_view get_input_name(const Input& input) {
  return std::visit(
      Overloaded{[](const Tick&) { return "timer"; }, [](const WalSynced&) { return "sync"; },
                 [](const SegmentStored&) { return "segment_file"; },
                 [](const SegmentLoaded&) { return "segment_file"; },
                 [](const EncoderFinished&) { return "encoder"; },
                 [](const IngestMessage&) { return "publisher"; },
                 [](const auto&) { return "other"; }},
      input);
}

ViewerResponse create_refusal(const delivery::AccessError& error) {
  return {.status = error.get_status(), .body = std::make_shared<const std::string>(error.what())};
}

}  // namespace

NodeHost::NodeHost(ProcessContext& context, const Settings& settings, NodeObserver& observer)
    : Process(context, settings.self),
      settings_(settings),
      observer_(observer),
      disk_(context.environment, context.scenario.disk_latency,
            {[this](Input input) {
               deliver([this, input = std::move(input)] { handle_input(input); });
             },
             [this](const std::string& entry) { observer_.observe_durable_entry(*this, entry); }}) {
}

void NodeHost::send_viewer_request(ViewerRequest request, ResponseCallback callback,
                                   std::optional<delivery::ViewerCredentials> credentials,
                                   Task on_progress) {
  request.request_id = ++last_id_;
  if (!credentials && get_context().create_session) {
    credentials = {.session = get_context().create_session(request.channel)};
  }
  const bool has_token = credentials && credentials->token;
  Task receive = [this, on_progress = std::move(on_progress),
                  sent =
                      ViewerCall{std::move(request), std::move(callback),
                                 credentials.value_or(delivery::ViewerCredentials()), has_token}] {
    ViewerCall call = sent;
    try {
      call.request.is_authorized =
          call.request.recorder_token.empty() &&
          access_gate_.check_request(call.request.channel, call.credentials, 0);
    } catch (const delivery::AccessError& error) {
      return answer_call(std::move(call), create_refusal(error));
    }
    const ViewerOrder order = delivery::parse_viewer_order(call.request.query);
    const auto status = delivery_core_->get_overload_manager().get_status();
    const bool is_shed = order > status.max_viewer_order;
    if (call.request.kind == ViewerRequest::Kind::kPlaylist) {
      viewer_orders_.record_request(order, !is_shed, call.request.is_playing);
    }
    if (is_shed) {
      return answer_call(std::move(call),
                         delivery::create_shed_response(
                             status.shed_retry_delay, get_environment().get_random().draw_bits()));
    }
    if (on_progress && status.sends_progress) {
      schedule_progress(
          call.request.request_id,
          call.request.kind != ViewerRequest::Kind::kSegment && !call.request.is_playing,
          on_progress);
    }
    submit_call(std::move(call));
  };
  get_context().network.send_packet(kClientAddress, get_address(),
                                    bind_to_run(std::move(receive), Thread::kDelivery));
}

void NodeHost::open_viewer_connection(Task on_open) {
  // The kernel answers the first packet without the node's threads.
  get_context().network.send_packet(
      kClientAddress, get_address(), [this, on_open = std::move(on_open)] {
        if (!is_running()) return;
        const double share = delivery_core_->get_overload_manager().get_status().connection_share;
        if (share < 1 && !get_environment().get_random().draw_bool(share)) {
          ++dropped_syn_count_;
          return;
        }
        add_cpu_work(Thread::kDelivery, kConnectionOperationCount);
        get_context().network.send_packet(get_address(), kClientAddress, on_open);
      });
}

void NodeHost::close_viewer_connection() {
  get_context().network.add_leading_packets(get_address(), kClosingPacketCount);
}

void NodeHost::schedule_progress(RequestId request_id, bool is_first, Task on_progress) {
  Task send_byte = [this, request_id, on_progress = std::move(on_progress)] {
    if (!viewer_requests_.contains(request_id)) return;
    add_cpu_work(Thread::kDelivery);
    get_context().network.send_packet(get_address(), kClientAddress, on_progress);
    schedule_progress(request_id, /*is_first=*/false, on_progress);
  };
  get_environment().schedule(delivery::get_progress_delay(is_first),
                             bind_to_run(std::move(send_byte), Thread::kDelivery));
}

void NodeHost::submit_call(ViewerCall call) {
  ViewerRequest request = call.request;
  viewer_requests_[request.request_id] = std::move(call);
  handle_delivery_input(std::move(request));
}

void NodeHost::answer_call(ViewerCall call, ViewerResponse response) {
  response.policy = nullptr;
  const std::size_t packet_count =
      response.etag.empty() ? 1 : get_context().scenario.segment_packet_count;
  add_cpu_work(Thread::kDelivery, packet_count);
  get_context().network.add_leading_packets(get_address(), packet_count - 1);
  if (call.has_token && call.credentials.session) {
    response.body = std::make_shared<const std::string>(delivery::add_session_to_absolute_urls(
        *response.body, call.request.channel, *call.credentials.session));
  }
  get_context().network.send_packet(get_address(), kClientAddress,
                                    [callback = std::move(call.callback),
                                     response = std::move(response)] { callback(response); });
}

std::shared_ptr<IngestConnection> NodeHost::open_ingest() {
  const auto create_stream = [](Address source, Address destination) {
    return std::make_shared<Stream>(Stream{source, destination, kIngestRetransmissionTimeout});
  };
  return std::make_shared<IngestConnection>(
      IngestConnection{.id = ++last_id_,
                       .to_node = create_stream(kClientAddress, get_address()),
                       .to_client = create_stream(get_address(), kClientAddress)});
}

void NodeHost::send_ingest(const std::shared_ptr<IngestConnection>& connection, std::uint8_t type,
                           std::string body) {
  Task receive = [this, connection,
                  message = IngestMessage{connection->id, type, std::move(body)}] {
    const bool is_first = !std::exchange(connection->was_accepted, true);
    if (is_first) connections_[connection->id] = connection;
    if (connections_.contains(connection->id)) handle_input(message);
  };
  get_context().network.send_on_stream(connection->to_node, bind_to_run(std::move(receive)));
}

void NodeHost::close_ingest(const std::shared_ptr<IngestConnection>& connection) {
  get_context().network.send_on_stream(connection->to_node,
                                       bind_to_run([this, id = connection->id] {
                                         if (connections_.erase(id) > 0)
                                           handle_input(IngestClosed{id});
                                       }));
}

pb::NodeReport NodeHost::create_report() const {
  return core_ ? core_->create_report() : pb::NodeReport();
}

void NodeHost::handle_start() {
  settings_.self = get_info();
  core_.emplace(settings_, disk_.recover_state(), get_environment().get_random().draw_bits(),
                get_local_time());
  core_->set_link_source([this](const NodeId& peer) { return get_link(peer); });
  delivery_core_.emplace(settings_, get_environment().get_random().draw_bits(), get_local_time());
  delivery_core_->set_link_source(
      [this](const NodeId& peer) { return get_link(peer, Thread::kDelivery); });
  execute_log_effects({});
  for (const Thread thread : {Thread::kMain, Thread::kDelivery}) {
    get_environment().schedule(0s,
                               bind_to_run([this, thread] { sample_resources(thread); }, thread));
  }
}

void NodeHost::handle_stop() {
  disk_.cut_power();
  core_.reset();
  delivery_core_.reset();
  updates_.clear();
  requests_.clear();
  tick_times_.clear();
  encoders_.clear();
  for (const auto& [id, connection] : connections_) connection->to_node->is_paused = false;
  connections_.clear();
  viewer_requests_.clear();
  access_gate_ = {};
}

void NodeHost::handle_peer_message(PeerMessage message, Thread thread) {
  if (thread == Thread::kDelivery) return handle_delivery_input(std::move(message));
  handle_input(std::move(message));
}

void NodeHost::handle_input(Input input) {
  count_operation();
  report_activity(get_input_name(input));
  handle_requests();
  execute_log_effects(core_->handle(std::move(input), get_local_time()));
}

void NodeHost::handle_requests() {
  if (requests_.empty()) return;
  execute_log_effects(core_->handle(std::exchange(requests_, {}), get_local_time()));
}

void NodeHost::execute_log_effects(std::vector<Effect> effects) {
  const auto execute_effect =
      Overloaded{[](UpdatePeer&) {},
                 [](AdminResponse&) {},
                 [](ViewerResponse&) {},
                 [](PassphraseResponse&) {},
                 [](MeasureEncoderCpu&) {},
                 [&](AppendWal& effect) { disk_.submit_wal_operation(std::move(effect)); },
                 [&](RotateWal& effect) { disk_.submit_wal_operation(effect); },
                 [&](TrimWal& effect) { disk_.submit_wal_operation(effect); },
                 [&](SaveEvidence& effect) { disk_.get_evidence() = effect.evidence; },
                 [&](StoreSegment& effect) { disk_.submit_file_operation(std::move(effect)); },
                 [&](LoadSegment& effect) { disk_.submit_file_operation(effect); },
                 [&](DeleteSegment& effect) { disk_.submit_file_operation(effect); },
                 [&](SaveDirectory& effect) { disk_.submit_file_operation(std::move(effect)); },
                 [&](StopEncoder& effect) { encoders_.erase(effect.encoder_id); },
                 [&](auto& effect) { this->execute(effect); }};
  for (Effect& effect : effects) {
    get_environment().add_to_fingerprint(effect.index());
    observer_.observe_effect(*this, effect);
    std::visit(execute_effect, effect);
  }
  post_batch(core_->take_updates(), updates_, Thread::kDelivery, [this] { handle_updates(); });
  schedule_tick(Thread::kMain, core_->get_next_tick_time());
}

void NodeHost::handle_delivery_input(Input input) {
  count_operation(Thread::kDelivery);
  handle_updates();
  execute_delivery_effects(delivery_core_->handle(std::move(input), get_local_time()));
}

void NodeHost::handle_updates() {
  if (updates_.empty()) return;
  execute_delivery_effects(delivery_core_->handle(std::exchange(updates_, {}), get_local_time()));
}

void NodeHost::execute_delivery_effects(std::vector<Effect> effects) {
  const auto execute_effect = Overloaded{
      [](UpdatePeer&) {}, [&](SendMessage& send) { execute(send, Thread::kDelivery); },
      [&](ViewerResponse& response) { execute(response); }, [&](Event& event) { execute(event); },
      [&](auto&) {
        throw Error("interface", "node={}: the delivery core has an effect of the log core",
                    get_id());
      }};
  for (Effect& effect : effects) {
    get_environment().add_to_fingerprint(effect.index());
    observer_.observe_effect(*this, effect);
    std::visit(execute_effect, effect);
  }
  post_batch(delivery_core_->take_requests(), requests_, Thread::kMain,
             [this] { handle_requests(); });
  schedule_tick(Thread::kDelivery, delivery_core_->get_next_tick_time());
}

template <typename Message>
void NodeHost::post_batch(node::CoreBatch<Message> batch, std::vector<Message>& mailbox,
                          Thread thread, Task on_wakeup) {
  std::ranges::move(batch.messages, std::back_inserter(mailbox));
  if (!batch.is_urgent) return;
  Random& random = get_environment().get_random();
  const Duration max_delay =
      random.draw_bool(kLateWakeupProbability) ? kMaxLateWakeupDelay : kMaxWakeupDelay;
  get_environment().schedule(random.draw_duration(0s, max_delay),
                             bind_to_run(std::move(on_wakeup), thread));
}

void NodeHost::schedule_tick(Thread thread, MonotonicTime time) {
  const MonotonicTime now = get_local_time();
  time = std::max(time, now);
  const auto [scheduled, is_new] = tick_times_.try_emplace(thread, time);
  if (!is_new && (scheduled->second == time || scheduled->second <= now)) return;
  scheduled->second = time;
  Task tick = [this, thread, time] {
    const auto entry = tick_times_.find(thread);
    if (entry == tick_times_.end() || entry->second != time) return;
    tick_times_.erase(entry);
    thread == Thread::kMain ? handle_input(Tick{}) : handle_delivery_input(Tick{});
  };
  get_environment().schedule(to_real_duration(time - now), bind_to_run(std::move(tick), thread));
}

void NodeHost::sample_resources(Thread thread) {
  ResourceSample sample{
      .disk_free_bytes = disk_.get_free_bytes(),
      .viewer_bytes_total = viewer_byte_count_,
      .viewer_connection_count = static_cast<std::uint64_t>(viewer_connection_count_),
      .viewer_start_total = viewer_start_count_,
      .dropped_syn_total = dropped_syn_count_,
      .unix_time_ms = kStartUnixTimeMs + get_environment().get_time().time_since_epoch() / 1ms};
  viewer_orders_.add_to(sample.viewer_orders);
  thread == Thread::kMain ? handle_input(sample) : handle_delivery_input(sample);
  get_environment().schedule(thread == Thread::kDelivery && viewer_connection_count_ > 0
                                 ? kBusySampleInterval
                                 : kResourceSampleInterval,
                             bind_to_run([this, thread] { sample_resources(thread); }, thread));
}

void NodeHost::execute(const StartEncoder& effect) {
  encoders_[effect.encoder_id] = {codec::create_encoder(effect.parameters),
                                  std::chrono::microseconds(effect.parameters.cpu_us_per_frame)};
}

void NodeHost::execute(RunEncoder& effect) {
  const auto entry = encoders_.find(effect.encoder_id);
  if (entry == encoders_.end()) return;  // An earlier job failed.
  auto& jobs = entry->second.jobs;
  const bool is_idle = jobs.empty();
  for (codec::EncoderJob& job : effect.jobs) jobs.emplace_back(std::move(job), false);
  jobs.back().second = true;
  if (!is_idle) return;
  entry->second.result_start_time = get_environment().get_time();
  schedule_encoder_job(effect.encoder_id);
}

void NodeHost::schedule_encoder_job(EncoderId encoder_id) {
  Duration cost = encoders_.at(encoder_id).frame_cost;
  if (encoder_faults_.hung_count > 0) {
    cost = kHungEncoderPollInterval;
  } else if (encoder_faults_.slow_count > 0 && cost > 0s) {
    cost = get_environment().get_random().draw_duration(cost, kMaxSlowFrameCost);
  }
  get_environment().schedule(
      cost, bind_to_run([this, encoder_id, cost] { finish_encoder_job(encoder_id, cost); }));
}

void NodeHost::finish_encoder_job(EncoderId encoder_id, Duration run_time) {
  const auto entry = encoders_.find(encoder_id);
  if (entry == encoders_.end()) return;
  if (encoder_faults_.hung_count > 0) return schedule_encoder_job(encoder_id);
  RunningEncoder& running = entry->second;
  running.result.encoder_id = encoder_id;
  if (encoder_faults_.failing_count > 0) {
    running.result.error = "injected failure";
    return handle_input(std::move(encoders_.extract(entry).mapped().result));
  }
  running.result.outputs.push_back(running.encoder->encode(running.jobs.front().first));
  running.result.run_time += run_time;
  const auto [job, ends_batch] = std::move(running.jobs.front());
  running.jobs.pop_front();
  NextJob next_job = NextJob::kNone;
  if (!running.jobs.empty()) {
    next_job = ends_batch ? NextJob::kNextBatch : NextJob::kSameBatch;
    schedule_encoder_job(encoder_id);
  }
  if (is_result_due(job, next_job, get_environment().get_time() - running.result_start_time)) {
    running.result_start_time = get_environment().get_time();
    handle_input(std::exchange(running.result, {}));
  }
}

void NodeHost::execute(SendIngest& effect) {
  const auto entry = connections_.find(effect.connection_id);
  if (entry == connections_.end()) return;
  get_context().network.send_on_stream(
      entry->second->to_client, [handle_message = entry->second->handle_message, type = effect.type,
                                 body = std::move(effect.body)] { handle_message(type, body); });
}

void NodeHost::execute(const CloseIngest& effect) {
  const auto entry = connections_.find(effect.connection_id);
  if (entry == connections_.end()) return;
  entry->second->to_node->is_paused = false;
  get_context().network.send_on_stream(entry->second->to_client, entry->second->handle_close);
  connections_.erase(entry);
}

void NodeHost::execute(const PauseIngest& effect) {
  const auto entry = connections_.find(effect.connection_id);
  if (entry != connections_.end()) entry->second->to_node->is_paused = effect.paused;
}

void NodeHost::execute(ViewerResponse& response) {
  auto request = viewer_requests_.extract(response.request_id);
  require(!request.empty(), "interface", "node={} answered request_id={} twice", get_id(),
          response.request_id);
  ViewerCall& call = request.mapped();
  try {
    if (response.policy) access_gate_.check_response(response.policy, call.credentials, 0);
  } catch (const delivery::AccessError& error) {
    return answer_call(std::move(call), create_refusal(error));
  }
  if (response.status != delivery::kStatusUnauthorized) {
    return answer_call(std::move(call), std::move(response));
  }
  call.request.is_authorized = true;
  get_environment().schedule(
      0s, bind_to_run([this, call = std::move(call)] { submit_call(call); }, Thread::kDelivery));
}

}  // namespace vmesh::sim
