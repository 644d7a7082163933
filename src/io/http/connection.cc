#include "http/connection.h"

#include <algorithm>
#include <utility>

#include "delivery/overload/progress_schedule.h"

namespace vmesh::http {
namespace {

constexpr int kMaxStepsPerTurn = 16;
constexpr Duration kDrainTimeout = 2s;
// A body up to this size is appended to its header, since one buffer is cheaper to send than two.
constexpr std::size_t kMaxCopiedBodySize = 2048;

// Unlike clear(), also frees the memory of an emptied buffer.
void assign_buffer(std::string& buffer, std::string_view content) {
  if (!buffer.empty() || !content.empty()) std::string(content).swap(buffer);
}

}  // namespace

Connection::Connection(ConnectionContext& context, WaiterId id, FileDescriptor descriptor,
                       bool secure)
    : context_(context),
      socket_(std::move(descriptor)),
      deadline_(context.now +
                (secure ? context.options.handshake_timeout : context.options.idle_timeout)),
      needs_tls_session_(secure),
      viewer_{.secure = secure},
      exchange_(context, id) {}

void Connection::refuse_requests(ResponsePointer response) {
  exchange_.reject_request(std::move(response));
}

bool Connection::set_response(WaiterId id, ResponsePointer response) {
  if (http2_) return http2_->set_response(id, std::move(response));
  if (id != get_id() || state_ == State::kDraining) return false;
  exchange_.set_response(std::move(response));
  return true;
}

bool Connection::send_progress(WaiterId id) {
  if (http2_) return http2_->send_progress(id);
  if (id != get_id() || !exchange_.is_progress_due()) return false;
  if (tls_) tls_->set_socket(socket_);
  if (write_bytes(delivery::kProgressBytes.substr(exchange_.get_progress_count(), 1), {}) > 0) {
    context_.charge_write(socket_, 1, /*is_paced=*/false);
    exchange_.record_progress(viewer_);
  }
  return false;
}

void Connection::grant_bytes(WaiterId id, std::size_t size) {
  http2_ ? http2_->grant_bytes(id, size) : exchange_.grant_bytes(size);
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
  while (step_count < kMaxStepsPerTurn && !http2_ && run_step()) {
    // Reading a batch of requests before composing its responses saves about 4% of the CPU time.
    if (exchange_.get_state() == Exchange::State::kResponseReady) return Progress::kRunnable;
    ++step_count;
  }
  if (state_ == State::kBatched) return Progress::kBlocked;
  if (http2_) return process_http2();
  if (socket_.is_closed()) return Progress::kFinished;
  if (is_overdue() && is_sending()) {
    deadline_ = context_.now + socket_.take_write_extension(context_.options.write_timeout);
  }
  const bool is_runnable =
      step_count == kMaxStepsPerTurn || (tls_ && tls_->take_yielded() && !is_overdue());
  if (is_overdue() && state_ == State::kDraining) return Progress::kFinished;
  if (is_runnable) return Progress::kRunnable;
  if (!is_overdue()) return Progress::kBlocked;
  if (exchange_.get_state() != Exchange::State::kIdle || input_.empty()) return Progress::kFinished;
  exchange_.reject_request(render_request_timeout(context_.options));
  return Progress::kRunnable;
}

bool Connection::is_sending() const {
  // An HTTP/2 client sends WINDOW_UPDATE as it reads. A closed socket would answer with a reset.
  if (has_used_http2_) return query_unacknowledged_size(get_descriptor()) > 0;
  return exchange_.get_state() == Exchange::State::kSending ||
         exchange_.get_state() == Exchange::State::kBodyReleased;
}

Connection::Progress Connection::process_http2() {
  const Http2Session::Result result = http2_->process_io();
  deadline_ = http2_->get_deadline();
  if (result == Http2Session::Result::kBatched) {
    state_ = State::kBatched;
    return Progress::kBlocked;
  }
  if (socket_.is_closed() || result == Http2Session::Result::kStalled) return Progress::kFinished;
  if (result == Http2Session::Result::kEnded) {
    if (tls_->get_state() == TlsSession::State::kEstablished) tls_->send_close_notify();
    start_draining();
    return Progress::kRunnable;
  }
  return http2_->has_work() ? Progress::kRunnable : Progress::kBlocked;
}

bool Connection::run_step() {
  if (tls_ && tls_->get_state() != TlsSession::State::kEstablished) return establish_tls();
  if (state_ == State::kBatched) return false;
  if (state_ == State::kDraining) return socket_.read_bytes(context_.read_buffer) > 0;
  switch (exchange_.get_state()) {
    case Exchange::State::kIdle:
      return read_request();
    case Exchange::State::kResponseReady:
      return handle_response();
    case Exchange::State::kSending:
      return write_response(unsent_header_);
    case Exchange::State::kBodyReleased:
      return socket_.is_writable() && exchange_.request_released_body();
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
      if (tls_->has_selected_http2()) {
        http2_ =
            std::make_unique<Http2Session>(context_, get_id(), *tls_, exchange_.get_response());
        has_used_http2_ = true;
        exchange_.finish_response();
      }
      return true;
    case TlsSession::State::kPlainHttp:
      tls_.reset();
      exchange_.reject_request(
          render_error(400, {"https_required", "this port expects https://, but got plain HTTP"}));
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
    if (tls_ && tls_->has_exhausted_keys()) request->options.keep_alive = false;
    deadline_ = MonotonicTime::max();  // The coalescer enforces response_timeout.
    exchange_.handle_request(viewer_, std::move(*request));
  } catch (const RequestError& error) {
    input = {};
    exchange_.reject_request(render_error(error.get_status(), error));
  }
  return true;
}

bool Connection::handle_response() {
  if (!exchange_.authorize_response(viewer_)) return true;
  if (!exchange_.has_released_body()) return start_response();
  // Content-Length shows the client that its body is incomplete.
  if (!exchange_.resume_response()) start_draining();
  return true;
}

bool Connection::start_response() {
  const std::size_t progress_size = exchange_.get_progress_count();
  const SelectedContent content = exchange_.start_response(viewer_);
  std::string& header = context_.header_buffer;
  header.erase(0, progress_size);
  deadline_ = context_.now + context_.options.write_timeout;
  if (content.body.size() <= kMaxCopiedBodySize) {
    header += content.body;
    exchange_.consume_body(content.body.size());
    if (socket_.is_writable() && (!tls_ || tls_->is_flushed())) return start_batched_write(header);
  } else if (!tls_ && content.status < 300) {
    const SharedResponse& response = *exchange_.get_response();
    const auto& body = content.is_compressed ? response.gzip_body : response.body;
    body_file_ = context_.shared->body_files.locate_body(body, context_.now);
    body_file_.offset += static_cast<std::size_t>(content.body.data() - body->data());
  }
  return write_response(header);
}

bool Connection::start_batched_write(std::string_view response) {
  context_.charge_write(socket_, response.size(), /*is_paced=*/false);
  if (tls_) response = tls_->create_records(response);
  if (tls_ && tls_->get_state() == TlsSession::State::kEnded) return true;
  socket_.start_batched_write(context_.send_batch, get_id(), response);
  state_ = State::kBatched;
  return false;
}

bool Connection::finish_batched_write(const SendBatch::Entry& entry) {
  const std::string_view remainder =
      std::string_view(entry.data).substr(socket_.finish_batched_write(entry));
  state_ = State::kOpen;
  if (tls_) {
    tls_->set_socket(socket_);
    tls_->set_unsent_records(remainder);
  } else {
    assign_buffer(unsent_header_, remainder);
  }
  if (!remainder.empty()) return true;
  if (http2_) return http2_->has_work();
  finish_response();
  return state_ != State::kOpen || !input_.empty() || socket_.is_readable() ||
         socket_.is_closed() || (tls_ && tls_->has_buffered_input());
}

bool Connection::write_response(std::string_view header) {
  const std::string_view body = exchange_.select_body_part();
  const bool is_queued = body.empty() && !exchange_.get_unsent_body().empty();
  const std::size_t size = is_queued ? 0 : write_bytes(header, body);
  const std::size_t header_size = std::min(size, header.size());
  assign_buffer(unsent_header_, header.substr(header_size));
  exchange_.consume_body(size - header_size);
  body_file_.offset += size - header_size;
  if (size > 0) context_.charge_write(socket_, size, exchange_.is_paced());
  if (unsent_header_.empty() && exchange_.get_unsent_body().empty() &&
      (!tls_ || tls_->is_flushed())) {
    finish_response();
    return true;
  }
  if (size > 0) deadline_ = context_.now + context_.options.write_timeout;
  // A full socket gives up its position, and asks again after its next event.
  if (size == 0 && !is_queued) exchange_.suspend_body();
  if (exchange_.has_released_body()) body_file_ = {};
  return size > 0;
}

std::size_t Connection::write_bytes(std::string_view header, std::string_view body) {
  if (tls_) return tls_->write_bytes(header, body);
  if (!body_file_.file) return socket_.write_bytes(header, body);
  return socket_.write_file(header, body_file_.file->get_value(), body_file_.offset, body.size());
}

void Connection::finish_response() {
  exchange_.finish_response();
  body_file_ = {};
  if (exchange_.keeps_connection()) {
    const ViewerServerOptions& options = context_.options;
    deadline_ = context_.now + (input_.empty() ? options.idle_timeout : options.request_timeout);
  } else {
    if (tls_) tls_->send_close_notify();
    start_draining();
  }
}

void Connection::start_draining() {
  exchange_.finish_response();
  body_file_ = {};
  http2_.reset();
  tls_.reset();
  socket_.shut_down_output();
  state_ = State::kDraining;
  deadline_ = context_.now + kDrainTimeout;
}

}  // namespace vmesh::http
