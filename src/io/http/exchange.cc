#include "http/exchange.h"

#include <algorithm>

#include "delivery/overload/audience_limiter.h"
#include "delivery/overload/progress_schedule.h"
#include "http/player_page.h"

namespace vmesh::http {
namespace {

constexpr Duration kRefetchInterval = 500ms;
// Bodies up to these sizes never wait: initialization segments, and playlists and errors.
constexpr std::size_t kMaxUnpacedSegmentSize = 2048;
constexpr std::size_t kMaxUnpacedTextSize = 16384;

// Its client expects it to wait.
bool is_blocking(const Resource& resource) {
  return resource.part_index ||
         (resource.kind == ViewerRequest::Kind::kPlaylist && resource.sequence);
}

}  // namespace

ResponsePointer render_request_timeout(const ViewerServerOptions& options) {
  return render_error(408, {"request_timeout", "request header is incomplete after {} s",
                            to_seconds(options.request_timeout)});
}

void Exchange::handle_request(ViewerState& viewer, Request request) {
  options_ = std::move(request.options);
  state_ = State::kAwaitingResponse;
  if (options_.method == Method::kOptions) return set_response(render_preflight_response());
  if (auto page = find_player_response(request.target)) return set_response(std::move(page));
  request_resource(viewer, request.target, /*is_repeated=*/false);
}

void Exchange::reject_request(ResponsePointer response, RequestOptions options) {
  options_ = std::move(options);
  set_response(std::move(response));
}

void Exchange::set_response(ResponsePointer response) {
  response_ = std::move(response);
  state_ = State::kResponseReady;
  progress_time_ = MonotonicTime::max();
}

void Exchange::request_resource(ViewerState& viewer, std::string_view target, bool is_repeated) {
  try {
    Resource resource = parse_resource(target);
    if (is_repeated) {
      resource.is_authorized = true;
    } else if (auto refusal = access_.check_request(context_.access_gate, target, resource)) {
      return set_response(std::move(refusal));
    }
    resource.secure = viewer.secure;
    resource.is_playing = viewer.is_playing && resource.kind == ViewerRequest::Kind::kPlaylist;
    if (auto refusal = find_refusal(viewer, resource)) return set_response(std::move(refusal));
    if (const std::size_t offset = target.find('?');
        resource.kind == ViewerRequest::Kind::kPlaylist && offset != std::string_view::npos) {
      options_.query = target.substr(offset);
    }
    if (should_deflect(viewer, resource)) {
      return set_response(render_error(
          503, {"overloaded", "the node is saturated; join again, or repeat the request"}));
    }
    if (resource.kind == ViewerRequest::Kind::kSegment && !std::exchange(viewer.is_playing, true)) {
      ++context_.counters.start_total;
    }
    if (auto response = find_steering_response(resource)) return set_response(std::move(response));
    context_.coalescer.set_generation(context_.shared->cache_generation);
    if (auto response = context_.coalescer.submit_request(resource, id_, context_.now)) {
      set_response(std::move(response));
    } else if (context_.shared->sends_progress && !is_blocking(resource)) {
      schedule_progress(viewer);
    }
  } catch (const RequestError& error) {
    set_response(render_error(error.get_status(), error));
  }
}

ResponsePointer Exchange::find_steering_response(const Resource& resource) {
  const delivery::SteeringSnapshot* snapshot = context_.steering_snapshot.get();
  if (resource.kind != ViewerRequest::Kind::kSteering || snapshot == nullptr ||
      snapshot->deletion_count != context_.shared->cache_generation) {
    return nullptr;
  }
  const auto channel = snapshot->channels.find(resource.channel);
  if (channel == snapshot->channels.end() || !(channel->second.is_public || resource.is_authorized))
    return nullptr;
  const ViewerRequest request{.kind = resource.kind,
                              .channel = std::string(resource.channel),
                              .secure = resource.secure,
                              .query = std::string(resource.query)};
  return render_response(
      request,
      delivery::create_steering_response(*snapshot->nodes, *channel->second.plan, request,
                                         context_.random(), context_.shared->steering_interval),
      ContentKind::kSteering);
}

ResponsePointer Exchange::find_refusal(const ViewerState& viewer, const Resource& resource) {
  const bool is_shed = resource.order > context_.shared->max_viewer_order;
  if (resource.kind == ViewerRequest::Kind::kPlaylist) {
    context_.counters.viewer_orders.record_request(resource.order, !is_shed, viewer.is_playing);
  }
  if (is_shed) {
    ++context_.counters.shed_viewer_total;
    return render_response(
        {}, delivery::create_shed_response(context_.shared->shed_retry_delay, context_.random()),
        ContentKind::kPlaylist);
  }
  if (resource.kind != ViewerRequest::Kind::kJoin || !context_.shared->repeats_refusals)
    return nullptr;
  return context_.join_gate.find_refusal(resource, context_.now);
}

bool Exchange::should_deflect(ViewerState& viewer, const Resource& resource) const {
  const bool is_admitted_here =
      !resource.admitting_node.empty() && resource.admitting_node == context_.options.node_id;
  if (resource.kind == ViewerRequest::Kind::kJoin || is_admitted_here)
    viewer.has_requested_playlist = true;
  return resource.kind == ViewerRequest::Kind::kPlaylist &&
         !std::exchange(viewer.has_requested_playlist, true) && context_.shared->deflects_viewers &&
         options_.keep_alive && !resource.is_relative;
}

void Exchange::schedule_progress(const ViewerState& viewer) {
  progress_time_ =
      context_.now + delivery::get_progress_delay(!viewer.is_playing && progress_count_ == 0);
  context_.progress_queue.emplace(progress_time_, id_);
}

bool Exchange::is_progress_due() const {
  return context_.now >= progress_time_ && progress_count_ < delivery::kProgressBytes.size();
}

void Exchange::record_progress(const ViewerState& viewer) {
  ++progress_count_;
  schedule_progress(viewer);
}

bool Exchange::authorize_response(ViewerState& viewer) {
  response_ = access_.filter_response(context_.access_gate, std::move(response_));
  if (!response_) {
    state_ = State::kAwaitingResponse;
    request_resource(viewer, access_.get_target(), /*is_repeated=*/true);
    return false;
  }
  if (response_->ends_connection) options_.keep_alive = false;
  return true;
}

SelectedContent Exchange::start_response(ViewerState& viewer) {
  const SelectedContent content =
      compose_header(*response_, options_, context_.date_field, context_.header_buffer);
  context_.counters.responses_total.at(content.status).fetch_add(1, std::memory_order_relaxed);
  state_ = State::kSending;
  progress_count_ = 0;
  unsent_body_ = content.body;
  is_paced_ = unsent_body_.size() >
              (response_->accepts_ranges ? kMaxUnpacedSegmentSize : kMaxUnpacedTextSize);
  is_urgent_ = viewer.remaining_urgent_count > 0;
  if (is_paced_ && is_urgent_ && response_->accepts_ranges) --viewer.remaining_urgent_count;
  // These use no byte of a segment, which would stay in memory outside the BodyBudget.
  if (unsent_body_.empty() || content.status == 416) response_.reset();
  return content;
}

bool Exchange::resume_response() {
  if (response_->status == 503) {
    release_response();
    released_body_->retry_time = context_.now + kRefetchInterval;
    state_ = State::kBodyReleased;
    return true;
  }
  const std::unique_ptr<ReleasedBody> released = std::move(released_body_);
  if (response_->etag != released->etag) return false;
  unsent_body_ = std::string_view(*response_->body).substr(released->offset, released->size);
  state_ = State::kSending;
  return true;
}

std::string_view Exchange::select_body_part() {
  if (!is_paced_ || unsent_body_.empty()) return unsent_body_;
  if (granted_size_ == 0) {
    context_.scheduler.add_waiter(
        id_,
        {response_->body->data(), is_urgent_, response_->body->size(), response_->priority_rank},
        context_.now);
  }
  return unsent_body_.substr(0, granted_size_);
}

void Exchange::consume_body(std::size_t size) {
  unsent_body_.remove_prefix(size);
  granted_size_ -= std::min(granted_size_, size);
  if (unsent_body_.empty()) leave_scheduler();
}

void Exchange::suspend_body() {
  leave_scheduler();
  if (body_reservation_ || !response_ || !response_->segment_request || unsent_body_.empty())
    return;
  body_reservation_ = context_.shared->held_bodies.reserve_body(*response_->body);
  if (body_reservation_) return;
  released_body_ = std::make_unique<ReleasedBody>(
      ReleasedBody{*response_->segment_request, response_->etag,
                   static_cast<std::size_t>(unsent_body_.data() - response_->body->data()),
                   unsent_body_.size()});
  release_response();
  state_ = State::kBodyReleased;
}

bool Exchange::request_released_body() {
  if (context_.now < released_body_->retry_time) return false;
  state_ = State::kAwaitingResponse;
  const Resource resource = get_resource(released_body_->request);
  if (auto response = context_.coalescer.submit_request(resource, id_, context_.now)) {
    set_response(std::move(response));
  }
  return true;
}

void Exchange::finish_response() {
  leave_scheduler();
  release_response();
  released_body_.reset();
  progress_time_ = MonotonicTime::max();
  state_ = State::kIdle;
}

void Exchange::leave_scheduler() {
  granted_size_ = 0;
  if (is_paced_) context_.scheduler.remove_waiter(id_);
}

void Exchange::release_response() {
  body_reservation_.reset();
  unsent_body_ = {};
  response_.reset();
}

}  // namespace vmesh::http
