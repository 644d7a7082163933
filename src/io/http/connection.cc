#include "http/connection.h"

#include <algorithm>
#include <utility>

#include "delivery/overload/audience_limiter.h"
#include "delivery/overload/progress_schedule.h"
#include "http/player_page.h"

namespace vmesh::http {
namespace {

constexpr int kMaxStepsPerTurn = 16;
constexpr Duration kDrainTimeout = 2s;
constexpr Duration kRefetchInterval = 500ms;
// Bodies up to these sizes never wait: initialization segments, and playlists and errors.
constexpr std::size_t kMaxUnpacedSegmentSize = 2048;
constexpr std::size_t kMaxUnpacedTextSize = 16384;
// A body up to this size is appended to its header, since one buffer is cheaper to send than two.
constexpr std::size_t kMaxCopiedBodySize = 2048;
// A client must read this many bytes per write_timeout, of which it may have several in advance.
constexpr double kMinReadSize = 32 << 10;
constexpr double kMaxWriteTimeoutCount = 4;

// Unlike clear(), also frees the memory of an emptied buffer.
void assign_buffer(std::string& buffer, std::string_view content) {
  if (!buffer.empty() || !content.empty()) std::string(content).swap(buffer);
}

// Its client expects it to wait.
bool is_blocking(const Resource& resource) {
  return resource.part_index ||
         (resource.kind == ViewerRequest::Kind::kPlaylist && resource.sequence);
}

}  // namespace

Connection::Connection(ConnectionContext& context, WaiterId id, FileDescriptor descriptor,
                       bool secure)
    : context_(context),
      id_(id),
      socket_(std::move(descriptor)),
      needs_tls_session_(secure),
      deadline_(context.now +
                (secure ? context.options.handshake_timeout : context.options.idle_timeout)) {}

void Connection::set_response(ResponsePointer response) {
  response_ = std::move(response);
  state_ = State::kResponseReady;
  progress_time_ = MonotonicTime::max();
}

void Connection::schedule_progress() {
  progress_time_ = context_.now + delivery::get_progress_delay(!is_playing_ && progress_size_ == 0);
  context_.progress_queue.emplace(progress_time_, id_);
}

void Connection::send_progress() {
  if (context_.now < progress_time_ || progress_size_ == delivery::kProgressBytes.size()) return;
  if (tls_) tls_->set_socket(socket_);
  const std::size_t size = write_bytes(delivery::kProgressBytes.substr(progress_size_, 1), {});
  if (size == 0) return;
  charge_write(size);
  progress_size_ += size;
  schedule_progress();
}

bool Connection::awaits_hello() const {
  return needs_tls_session_ || (tls_ && tls_->awaits_hello());
}

bool Connection::needs_key_exchange() const {
  return awaits_hello() && socket_.is_readable() && !socket_.has_input_ended() && !is_overdue();
}

Connection::Progress Connection::process_io() {
  // Such a handshake cannot complete in time, so the key exchange would be wasted.
  if (awaits_hello() && (socket_.has_input_ended() || socket_.is_closed() || is_overdue())) {
    return Progress::kFinished;
  }
  // Under overload most clients time out before their turn, so they get no session until then.
  if (needs_tls_session_) {
    if (!socket_.is_readable()) return Progress::kBlocked;
    needs_tls_session_ = false;
    auto session = context_.shared->tls_context->create_session();
    // A ticket saves CPU only if its viewer returns to this node.
    if (context_.shared->is_short_of_cpu) SSL_set_num_tickets(session.get(), 0);
    tls_ = std::make_unique<TlsSession>(std::move(session), socket_, context_.tls_buffers,
                                        context_.options.tls.key_usage_limit);
  }
  if (tls_) tls_->set_socket(socket_);
  int step_count = 0;
  while (step_count < kMaxStepsPerTurn && run_step()) {
    // Reading a batch of requests before composing its responses saves about 4% of the CPU time.
    if (state_ == State::kResponseReady) return Progress::kRunnable;
    ++step_count;
  }
  if (state_ == State::kBatched) return Progress::kBlocked;
  if (socket_.is_closed()) return Progress::kFinished;
  if (is_overdue() && (state_ == State::kWriting || state_ == State::kBodyReleased)) {
    extend_write_deadline();
  }
  const bool is_runnable =
      step_count == kMaxStepsPerTurn || (tls_ && tls_->take_yielded() && !is_overdue());
  if (is_overdue() && state_ == State::kDraining) return Progress::kFinished;
  if (is_runnable) return Progress::kRunnable;
  if (!is_overdue()) return Progress::kBlocked;
  if (state_ != State::kReading || input_.empty()) return Progress::kFinished;
  reject_input(408, {"request_timeout", "request header is incomplete after {} s",
                     to_seconds(context_.options.request_timeout)});
  return Progress::kRunnable;
}

bool Connection::run_step() {
  if (tls_ && tls_->get_state() != TlsSession::State::kEstablished) return establish_tls();
  switch (state_) {
    case State::kReading:
      return read_request();
    case State::kResponseReady:
      return handle_response();
    case State::kWriting:
      return write_response(unsent_header_);
    case State::kBodyReleased:
      return request_released_body();
    case State::kDraining:
      return socket_.read_bytes(context_.read_buffer) > 0;
    default:
      return false;
  }
}

bool Connection::establish_tls() {
  if (tls_->get_state() == TlsSession::State::kHandshaking) tls_->continue_handshake();
  switch (tls_->get_state()) {
    case TlsSession::State::kHandshaking:
      return false;
    case TlsSession::State::kEstablished:
      deadline_ = context_.now + context_.options.idle_timeout;
      return true;
    case TlsSession::State::kPlainHttp:
      tls_.reset();
      reject_input(400, {"https_required", "this port expects https://, but got plain HTTP"});
      return true;
    default:
      start_draining();
      return true;
  }
}

bool Connection::read_request() {
  std::string_view input = input_;
  if (input.empty() || !handle_input(input)) {
    const std::size_t size =
        tls_ ? tls_->read_bytes(context_.read_buffer) : socket_.read_bytes(context_.read_buffer);
    if (size == 0) return tls_ && tls_->get_state() == TlsSession::State::kEnded;
    input = {context_.read_buffer.data(), size};
    if (!input_.empty()) {
      input_ += input;  // The next step parses it.
      return true;
    }
    deadline_ = context_.now + context_.options.request_timeout;
    handle_input(input);
  }
  assign_buffer(input_, input);
  return true;
}

// Handles the first request of `input` and removes it, unless it is incomplete.
bool Connection::handle_input(std::string_view& input) {
  try {
    std::optional<Request> request = parse_request(input);
    if (!request) return false;
    input.remove_prefix(request->size);
    handle_request(std::move(*request));
  } catch (const RequestError& error) {
    input = {};
    reject_input(error.get_status(), error);
  }
  return true;
}

void Connection::handle_request(Request request) {
  request_options_ = std::move(request.options);
  if (tls_ && tls_->has_exhausted_keys()) request_options_.keep_alive = false;
  state_ = State::kAwaitingResponse;
  deadline_ = MonotonicTime::max();  // The coalescer enforces response_timeout.
  if (request_options_.method == Method::kOptions) return set_response(render_preflight_response());
  if (auto page = find_player_response(request.target)) return set_response(std::move(page));
  request_resource(request.target, /*is_repeated=*/false);
}

void Connection::request_resource(std::string_view target, bool is_repeated) {
  try {
    Resource resource = parse_resource(target);
    if (is_repeated) {
      resource.is_authorized = true;
    } else if (auto refusal = access_.check_request(context_.access_gate, target, resource)) {
      return set_response(std::move(refusal));
    }
    resource.secure = tls_ != nullptr;
    resource.is_playing = is_playing_ && resource.kind == ViewerRequest::Kind::kPlaylist;
    if (auto refusal = find_refusal(resource)) return set_response(std::move(refusal));
    if (const std::size_t offset = target.find('?');
        resource.kind == ViewerRequest::Kind::kPlaylist && offset != std::string_view::npos) {
      request_options_.query = target.substr(offset);
    }
    if (should_deflect(resource)) {
      return set_response(render_error(
          503, {"overloaded", "the node is saturated; join again, or repeat the request"}));
    }
    if (resource.kind == ViewerRequest::Kind::kSegment && !std::exchange(is_playing_, true)) {
      ++context_.counters.start_total;
    }
    if (auto response = find_steering_response(resource)) return set_response(std::move(response));
    context_.coalescer.set_generation(context_.shared->cache_generation);
    if (auto response = context_.coalescer.submit_request(resource, id_, context_.now)) {
      set_response(std::move(response));
    } else if (context_.shared->sends_progress && !is_blocking(resource)) {
      schedule_progress();
    }
  } catch (const RequestError& error) {
    set_response(render_error(error.get_status(), error));
  }
}

ResponsePointer Connection::find_steering_response(const Resource& resource) {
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

ResponsePointer Connection::find_refusal(const Resource& resource) {
  const bool is_shed = resource.order > context_.shared->max_viewer_order;
  if (resource.kind == ViewerRequest::Kind::kPlaylist) {
    context_.counters.viewer_orders.record_request(resource.order, !is_shed, is_playing_);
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

bool Connection::should_deflect(const Resource& resource) {
  const bool is_admitted_here =
      !resource.admitting_node.empty() && resource.admitting_node == context_.options.node_id;
  if (resource.kind == ViewerRequest::Kind::kJoin || is_admitted_here)
    has_requested_playlist_ = true;
  return resource.kind == ViewerRequest::Kind::kPlaylist &&
         !std::exchange(has_requested_playlist_, true) && context_.shared->deflects_viewers &&
         request_options_.keep_alive && !resource.is_relative;
}

void Connection::reject_input(int status, const Error& error) {
  request_options_ = {};
  set_response(render_error(status, error));
}

bool Connection::handle_response() {
  response_ = access_.filter_response(context_.access_gate, std::move(response_));
  if (!response_) {
    state_ = State::kAwaitingResponse;
    request_resource(access_.get_target(), /*is_repeated=*/true);
    return true;
  }
  if (response_->ends_connection) request_options_.keep_alive = false;
  return released_body_ ? resume_response() : start_response();
}

bool Connection::start_response() {
  std::string& header = context_.header_buffer;
  const SelectedContent content =
      compose_header(*response_, request_options_, context_.date_field, header);
  header.erase(0, std::exchange(progress_size_, 0));
  context_.counters.responses_total.at(content.status).fetch_add(1, std::memory_order_relaxed);
  unsent_body_ = content.body;
  if (unsent_body_.size() <= kMaxCopiedBodySize) header += std::exchange(unsent_body_, {});
  if (!tls_ && content.status < 300 && !unsent_body_.empty()) {
    const auto& body = content.is_compressed ? response_->gzip_body : response_->body;
    body_file_ = context_.shared->body_files.locate_body(body, context_.now);
    body_file_.offset += static_cast<std::size_t>(unsent_body_.data() - body->data());
  }
  is_paced_ = unsent_body_.size() >
              (response_->accepts_ranges ? kMaxUnpacedSegmentSize : kMaxUnpacedTextSize);
  state_ = State::kWriting;
  deadline_ = context_.now + context_.options.write_timeout;
  const bool is_batchable =
      unsent_body_.empty() && socket_.is_writable() && (!tls_ || tls_->is_flushed());
  return is_batchable ? start_batched_write(header) : write_response(header);
}

bool Connection::start_batched_write(std::string_view response) {
  charge_write(response.size());
  if (tls_) response = tls_->create_records(response);
  if (tls_ && tls_->get_state() == TlsSession::State::kEnded) return true;
  socket_.start_batched_write(context_.send_batch, id_, response);
  state_ = State::kBatched;
  return false;
}

bool Connection::finish_batched_write(const SendBatch::Entry& entry) {
  const std::string_view remainder =
      std::string_view(entry.data).substr(socket_.finish_batched_write(entry));
  state_ = State::kWriting;
  if (tls_) {
    tls_->set_socket(socket_);
    tls_->set_unsent_records(remainder);
  } else {
    assign_buffer(unsent_header_, remainder);
  }
  if (remainder.empty()) finish_response();
  return state_ != State::kReading || !input_.empty() || socket_.is_readable() ||
         socket_.is_closed() || (tls_ && tls_->has_buffered_input());
}

bool Connection::write_response(std::string_view header) {
  const std::string_view body = select_body_part();
  const bool is_queued = body.empty() && !unsent_body_.empty();
  const std::size_t size = is_queued ? 0 : write_bytes(header, body);
  const std::size_t header_size = std::min(size, header.size());
  assign_buffer(unsent_header_, header.substr(header_size));
  unsent_body_.remove_prefix(size - header_size);
  body_file_.offset += size - header_size;
  granted_size_ -= std::min(granted_size_, size - header_size);
  if (size > 0) charge_write(size);
  if (size > 0 && is_paced_) {
    context_.counters.unacknowledged_bytes.fetch_add(size, std::memory_order_relaxed);
    context_.backlog.record_write(get_descriptor(), context_.now);
  }
  // A full socket gives up its position, and asks again after its next event.
  if (!is_queued && (size == 0 || unsent_body_.empty())) leave_scheduler();
  if (unsent_header_.empty() && unsent_body_.empty() && (!tls_ || tls_->is_flushed())) {
    finish_response();
    return true;
  }
  if (size > 0) deadline_ = context_.now + context_.options.write_timeout;
  if (size == 0 && !is_queued) hold_or_release_body();
  return size > 0;
}

void Connection::hold_or_release_body() {
  if (body_reservation_ || !response_->segment_request || unsent_body_.empty()) return;
  body_reservation_ = context_.shared->held_bodies.reserve_body(*response_->body);
  if (body_reservation_) return;
  released_body_ = std::make_unique<ReleasedBody>(
      ReleasedBody{*response_->segment_request, response_->etag,
                   static_cast<std::size_t>(unsent_body_.data() - response_->body->data()),
                   unsent_body_.size()});
  release_response();
  state_ = State::kBodyReleased;
}

bool Connection::request_released_body() {
  if (!socket_.is_writable() || context_.now < released_body_->retry_time) return false;
  state_ = State::kAwaitingResponse;
  const Resource resource = get_resource(released_body_->request);
  if (auto response = context_.coalescer.submit_request(resource, id_, context_.now)) {
    set_response(std::move(response));
  }
  return true;
}

bool Connection::resume_response() {
  if (response_->status == 503) {
    release_response();
    released_body_->retry_time = context_.now + kRefetchInterval;
    state_ = State::kBodyReleased;
    return false;
  }
  const std::unique_ptr<ReleasedBody> released = std::move(released_body_);
  if (response_->etag == released->etag) {
    unsent_body_ = std::string_view(*response_->body).substr(released->offset, released->size);
    state_ = State::kWriting;
  } else {  // The segment has expired. Content-Length shows the client that its body is incomplete.
    start_draining();
  }
  return true;
}

void Connection::release_response() {
  body_reservation_.reset();
  unsent_body_ = {};
  body_file_ = {};
  response_.reset();
}

std::string_view Connection::select_body_part() {
  if (!is_paced_ || unsent_body_.empty()) return unsent_body_;
  if (granted_size_ == 0) {
    context_.scheduler.add_waiter(id_,
                                  {response_->body->data(), remaining_urgent_count_ > 0,
                                   response_->body->size(), response_->priority_rank},
                                  context_.now);
  }
  return unsent_body_.substr(0, granted_size_);
}

std::size_t Connection::write_bytes(std::string_view header, std::string_view body) {
  if (tls_) return tls_->write_bytes(header, body);
  if (!body_file_.file) return socket_.write_bytes(header, body);
  return socket_.write_file(header, body_file_.file->get_value(), body_file_.offset, body.size());
}

// A socket becomes writable only after much of its buffer is sent, and a client reopens its receive
// window only after reading much of it. Until then, a slow client looks like one that has stopped.
void Connection::extend_write_deadline() {
  const std::uint64_t total = socket_.query_acknowledged_total();
  const auto size = static_cast<double>(total - std::exchange(acknowledged_total_, total));
  deadline_ = context_.now + from_seconds(to_seconds(context_.options.write_timeout) *
                                          std::min(size / kMinReadSize, kMaxWriteTimeoutCount));
}

void Connection::charge_write(std::size_t size) {
  context_.counters.bytes_total.fetch_add(size, std::memory_order_relaxed);
  context_.scheduler.charge_write(size, context_.now);
}

void Connection::leave_scheduler() {
  granted_size_ = 0;
  context_.scheduler.remove_waiter(id_);
}

void Connection::finish_response() {
  if (is_paced_ && response_->accepts_ranges && remaining_urgent_count_ > 0) {
    --remaining_urgent_count_;
  }
  release_response();
  if (request_options_.keep_alive) {
    state_ = State::kReading;
    const ViewerServerOptions& options = context_.options;
    deadline_ = context_.now + (input_.empty() ? options.idle_timeout : options.request_timeout);
  } else {
    if (tls_) tls_->send_close_notify();
    start_draining();
  }
}

void Connection::start_draining() {
  leave_scheduler();
  release_response();
  tls_.reset();
  socket_.shut_down_output();
  state_ = State::kDraining;
  deadline_ = context_.now + kDrainTimeout;
}

}  // namespace vmesh::http
