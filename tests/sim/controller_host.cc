#include "sim/controller_host.h"

#include <memory>

#include "core/overloaded.h"
#include "sim/node_host.h"

namespace vmesh::sim {
namespace {

constexpr Duration kStoreTimeout = 1s;

}  // namespace

control::StoreWriteResult ConfigurationStore::execute(const control::StoreWrite& write) {
  control::StoreWriteResult result = store_.execute(write);
  pb::ChannelRecord record;
  if (result.revision != 0 && write.key.starts_with("channels/") &&
      record.ParseFromString(write.value)) {
    channels_[record.config().name()] = record.config();
  }
  if (result.revision == 0) return result;
  for (auto& [address, watch] : watches_) watch.send_result(store_.advance_watch(watch.request));
  return result;
}

void ConfigurationStore::start_watch(Address address, const control::StoreWatch& watch,
                                     std::function<void(control::StoreWatchResult)> send_result) {
  Watch& started = watches_[address] = {watch, std::move(send_result)};
  started.send_result(store_.advance_watch(started.request));
}

void ConfigurationStore::end_watches() {
  for (const auto& [address, watch] : std::exchange(watches_, {})) {
    watch.send_result({watch.request.request_id, "connection reset"});
  }
}

void ControllerHost::send_request(control::ControlRequest request, ResponseCallback callback) {
  request.request_id = ++last_request_id_;
  deliver([this, request = std::move(request), callback = std::move(callback)] {
    requests_[request.request_id] = callback;
    handle_input(request);
  });
}

void ControllerHost::handle_start() {
  settings_.self = get_info();
  core_.emplace(settings_, get_environment().get_random().draw_bits(), get_local_time());
  schedule_tick();
}

void ControllerHost::handle_stop() {
  core_.reset();
  ++watch_number_;
  requests_.clear();
}

void ControllerHost::schedule_tick() {
  get_environment().schedule(to_real_duration(control::kControllerTickInterval),
                             bind_to_run([this] {
                               const Duration age = get_environment().get_time().time_since_epoch();
                               handle_input(control::ControllerTick{kStartUnixTimeMs + age / 1ms});
                               schedule_tick();
                             }));
}

template <typename Request, typename Result>
void ControllerHost::call_store(Request request, Result timeout_result) {
  const auto bind_answer = [this, is_answered =
                                      std::make_shared<bool>()](std::shared_ptr<Result> result) {
    return bind_to_run([this, is_answered, result = std::move(result)] {
      if (!std::exchange(*is_answered, true)) handle_input(*result);
    });
  };
  get_environment().schedule(kStoreTimeout,
                             bind_answer(std::make_shared<Result>(std::move(timeout_result))));
  const auto result = std::make_shared<Result>();
  Network& network = get_context().network;
  Task call = [this, &network, request = std::move(request), result, answer = bind_answer(result)] {
    *result = store_.execute(request);
    network.send_packet(kStoreAddress, get_address(), answer);
  };
  if (network.apply_noise(get_address(), kStoreAddress, call)) {
    network.send_packet(get_address(), kStoreAddress, std::move(call));
  }
}

void ControllerHost::start_watch(const control::StoreWatch& watch) {
  next_result_index_ = 0;
  early_results_.clear();
  Network& network = get_context().network;
  const auto send_result = [this, &network, number = ++watch_number_,
                            count = std::make_shared<std::uint64_t>()](
                               const control::StoreWatchResult& result) {
    network.send_packet(kStoreAddress, get_address(), [this, number, index = (*count)++, result] {
      deliver([this, number, index, result] {
        if (number == watch_number_) receive_watch_result(index, result);
      });
    });
  };
  network.send_packet(get_address(), kStoreAddress, [this, watch, send_result] {
    store_.start_watch(get_address(), watch, send_result);
  });
}

void ControllerHost::receive_watch_result(std::uint64_t index, control::StoreWatchResult result) {
  early_results_.emplace(index, std::move(result));
  while (auto next = early_results_.extract(next_result_index_)) {
    ++next_result_index_;
    handle_input(std::move(next.mapped()));
  }
}

void ControllerHost::call_webhook(events::WebhookRequest request) {
  const auto is_answered = std::make_shared<bool>();
  const auto bind_answer = [&](std::shared_ptr<int> status) {
    return bind_to_run([this, is_answered, status = std::move(status), id = request.request_id] {
      if (std::exchange(*is_answered, true)) return;
      handle_input(events::WebhookResult{id, *status, *status == 0 ? "timeout" : ""});
    });
  };
  get_environment().schedule(to_real_duration(events::kWebhookTimeout),
                             bind_answer(std::make_shared<int>()));
  const auto status = std::make_shared<int>();
  const Task answer = bind_answer(status);
  Network& network = get_context().network;
  network.send_packet(get_address(), kStoreAddress, [this, &network, request, status, answer] {
    *status = receive_webhook_(request);
    if (*status != 0) network.send_packet(kStoreAddress, get_address(), answer);
  });
}

void ControllerHost::handle_input(control::ControllerInput input) {
  const auto execute_effect = Overloaded{
      [](UpdatePeer&) {},
      [&](events::WebhookRequest& request) { call_webhook(std::move(request)); },
      [&](control::StoreRead& read) {
        call_store(read, control::StoreReadResult{read.request_id, "timeout"});
      },
      [&](control::StoreWatch& watch) { start_watch(watch); },
      [&](control::StoreWrite& write) {
        call_store(write, control::StoreWriteResult{write.request_id});
      },
      [&](AdminResponse& response) { requests_.extract(response.request_id).mapped()(response); },
      [&](auto& effect) { this->execute(effect); }};
  for (control::ControllerEffect& effect : core_->handle(std::move(input), get_local_time())) {
    std::visit(execute_effect, effect);
  }
}

}  // namespace vmesh::sim
