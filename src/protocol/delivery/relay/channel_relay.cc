#include "delivery/relay/channel_relay.h"

#include <utility>

#include "core/channel.h"
#include "delivery/relay/messages.h"

namespace vmesh::delivery {
namespace {

constexpr std::size_t kMaxBarrierWaiterCount = 8192;

}  // namespace

ChannelRelay::ChannelRelay(const RelayResources& resources, const pb::ChannelConfig& config,
                           std::function<void()> request_update)
    : resources_(resources),
      channel_id_(config.id()),
      rendition_mask_(get_rendition_mask(get_log_count(config))),
      timer_(resources.context, std::move(request_update)),
      upstream_(resources.context, timer_, resources.budget, channel_id_, get_log_count(config)),
      barrier_(resources.context, timer_, upstream_, get_log_count(config)),
      subscribers_(resources.context, resources.sender, channel_id_, get_log_count(config),
                   std::bind_front(&ChannelRelay::get_view, this)) {}

void ChannelRelay::set_route(const Route& route) {
  upstream_.set_route(route);
  if (!streams_.empty()) timer_.request_update();
}

void ChannelRelay::close() {
  upstream_.set_route({});
  for (auto& [number, stream] : streams_) stream.close();
  streams_.clear();
  report_subscriptions(0);
}

Stream& ChannelRelay::get_stream(LogNumber number) {
  return streams_
      .try_emplace(number, resources_, timer_, upstream_, barrier_, subscribers_,
                   LogId{channel_id_, number})
      .first->second;
}

Stream* ChannelRelay::find_stream(LogNumber number) {
  const auto entry = streams_.find(number);
  return entry == streams_.end() ? nullptr : &entry->second;
}

void ChannelRelay::handle_message(const NodeId& source, pb::Message message) {
  pb::DeliveryMessage& body = *message.mutable_delivery();
  if (body.has_subscribe()) {
    handle_subscribe(source, body.subscribe());
  } else if (body.has_barrier_request()) {
    handle_barrier_request(source, std::move(*body.mutable_barrier_request()));
  } else if (body.has_barrier_reply()) {
    handle_barrier_reply(source, message);
  } else if (body.has_notice()) {
    if (!is_upstream(source, body.notice().token())) return;
    upstream_.handle_notice(body.notice());
    for (pb::RenditionNotice& notice : *body.mutable_notice()->mutable_renditions()) {
      Stream* stream = find_stream(notice.log_number());
      if (stream == nullptr) continue;
      stream->handle_notice(source, notice);
      if (notice.has_segment()) {
        stream->handle_inline_segment(source, body.notice().token(), std::move(notice));
      }
    }
  } else if (body.has_busy()) {
    if (is_upstream(source, body.busy().token())) upstream_.handle_busy(body.busy());
  } else if (Stream* stream = body.has_fetch_request() ? &get_stream(message.log_number())
                                                       : find_stream(message.log_number())) {
    if (body.has_chunk_push()) {
      return stream->handle_chunk_push(source, std::move(*body.mutable_chunk_push()));
    }
    stream->handle_message(source, body);
  }
  timer_.request_update();
}

void ChannelRelay::update(const Listener& listener) {
  update_demand();
  const bool has_new_source = upstream_.select_sources();
  for (auto& [number, stream] : streams_) stream.send_due_requests();
  barrier_.send_due_requests(has_new_source);
  upstream_.send_due_subscriptions();
  timer_.replace_schedule();

  subscribers_.set_connected(upstream_.is_connected());
  const LogMask changed_mask = barrier_.take_changed_mask();
  answer_barrier_waiters(changed_mask);
  for (auto& [number, stream] : streams_) {
    const std::vector<FetchResult> results = stream.take_results();
    if (stream.take_change() || contains_log(changed_mask, number) || !results.empty()) {
      listener(stream, results);
    }
  }
  subscribers_.send_notices();
}

void ChannelRelay::remove_expired() {
  subscribers_.remove_expired();
  bool has_changed = false;
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    auto& [number, stream] = *entry;
    has_changed |= upstream_.set_audience(number, stream.count_audience());
    if (stream.has_demand()) {
      ++entry;
    } else {
      stream.close();
      entry = streams_.erase(entry);
    }
  }
  const bool has_demand_changed = update_demand();
  if (has_changed || has_demand_changed) timer_.request_update();
}

bool ChannelRelay::is_upstream(const NodeId& source, std::uint64_t token) const {
  const Upstream::Link* link = upstream_.find_link(token);
  return link != nullptr && link->source.node_id == source;
}

RenditionView ChannelRelay::get_view(LogNumber number) {
  const Stream* stream = find_stream(number);
  if (stream == nullptr) return {};
  return {stream->find_live_edge(), stream->get_retention_floor()};
}

void ChannelRelay::handle_subscribe(const NodeId& source, const pb::Subscribe& request) {
  for (const LogNumber number : LogNumbers(request.notice_mask() & rendition_mask_)) {
    std::ignore = get_stream(number);
  }
  subscribers_.handle_subscribe(source, request);
}

void ChannelRelay::handle_barrier_request(const NodeId& source, pb::BarrierRequest request) {
  handle_subscribe(source, request.subscription());
  request.set_mask(request.mask() & rendition_mask_);
  if (request.mask() == 0 || barrier_waiters_.size() >= kMaxBarrierWaiterCount) return;
  for (const pb::RenditionState& state : request.subscription().renditions()) {
    if (!contains_log(request.mask(), state.log_number())) continue;
    get_stream(state.log_number()).raise_retention_floor(state.retention_floor());
  }
  ReadBarrier::Ticket ticket = 0;
  for (const LogNumber number : LogNumbers(request.mask())) {
    Stream& stream = get_stream(number);
    stream.demand_live_edge();
    ticket = request.is_early() ? stream.issue_early_ticket()
                                : barrier_.issue_ticket(number, ReadBarrier::Requester::kPeer,
                                                        request.is_routine());
  }
  barrier_waiters_.push_back({source, std::move(request), ticket, resources_.context.get_time()});
}

void ChannelRelay::handle_barrier_reply(const NodeId& source, const pb::Message& message) {
  const pb::BarrierReply& reply = message.delivery().barrier_reply();
  if (!is_upstream(source, reply.subscription_token())) return;
  upstream_.handle_barrier_reply(reply);
  LogMask applied_mask = 0;
  for (const pb::RenditionNotice& notice : reply.renditions()) {
    Stream* stream = find_stream(notice.log_number());
    if (stream != nullptr && stream->handle_notice(source, notice)) {
      applied_mask |= get_log_bit(notice.log_number());
    }
  }
  barrier_.handle_reply(source, message, reply.confirmed_mask() & applied_mask);
}

void ChannelRelay::answer_barrier_waiters(LogMask changed_mask) {
  const MonotonicTime now = resources_.context.get_time();
  while (!barrier_waiters_.empty() &&
         now - barrier_waiters_.front().arrival_time >= ReadBarrier::kTimeout) {
    barrier_waiters_.pop_front();
  }
  if (changed_mask == 0) return;
  std::erase_if(barrier_waiters_, [&](BarrierWaiter& waiter) {
    LogMask confirmed_mask = 0;
    for (const LogNumber number : LogNumbers(waiter.request.mask() & changed_mask)) {
      if (barrier_.is_confirmed(number, waiter.ticket)) confirmed_mask |= get_log_bit(number);
    }
    if (confirmed_mask == 0) return false;
    pb::DeliveryMessage reply = create_barrier_reply(waiter.request);
    for (const LogNumber number : LogNumbers(waiter.request.mask())) {
      add_reply_rendition(waiter.request, number, get_view(number),
                          contains_log(confirmed_mask, number), *reply.mutable_barrier_reply());
    }
    send_message(resources_.context, waiter.node_id, {channel_id_, kSourceLog}, std::move(reply));
    waiter.request.set_mask(waiter.request.mask() & ~confirmed_mask);
    return waiter.request.mask() == 0;
  });
}

bool ChannelRelay::update_demand() {
  Upstream::Demand demand;
  for (const auto& [number, stream] : streams_) {
    if (stream.needs_notices()) demand.notice_mask |= get_log_bit(number);
    if (stream.needs_segments()) demand.push_mask |= get_log_bit(number);
    // The relay reassigns the leaves of a feeder whose viewers have left.
    demand.accepts_feeder |= stream.has_viewers();
  }
  report_subscriptions(demand.notice_mask);
  return upstream_.set_demand(demand);
}

void ChannelRelay::report_subscriptions(LogMask notice_mask) {
  for (const LogNumber number :
       LogNumbers(std::exchange(reported_mask_, notice_mask) ^ notice_mask)) {
    resources_.context.report(
        {.severity = Severity::kDebug,
         .name = contains_log(notice_mask, number) ? "stream_opened" : "stream_closed",
         .log_id = {channel_id_, number}});
  }
}

}  // namespace vmesh::delivery
