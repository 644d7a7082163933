#include "http/connection.h"

#include <algorithm>
#include <utility>

namespace vmesh::http {
namespace {

constexpr int kMaxStepsPerTurn = 16;
constexpr Duration kDrainTimeout = 2s;

// Unlike clear(), also frees the memory of an emptied buffer.
void assign_buffer(std::string& buffer, std::string_view content) {
  if (!buffer.empty() || !content.empty()) std::string(content).swap(buffer);
}

}  // namespace

Connection::Connection(ConnectionContext& context, WaiterId id, FileDescriptor descriptor)
    : context_(context),
      id_(id),
      socket_(std::move(descriptor)),
      deadline_(context.now + context.options.idle_timeout) {}

void Connection::set_response(ResponsePointer response) {
  response_ = std::move(response);
  state_ = State::kResponseReady;
}

Connection::Progress Connection::advance() {
  int step_count = 0;
  while (step_count < kMaxStepsPerTurn && run_step()) ++step_count;
  if (socket_.is_closed()) return Progress::kFinished;
  const bool is_runnable = step_count == kMaxStepsPerTurn;
  if (is_overdue() && state_ == State::kDraining) return Progress::kFinished;
  if (is_runnable) return Progress::kRunnable;
  if (!is_overdue()) return Progress::kBlocked;
  if (state_ != State::kReading || input_.empty()) return Progress::kFinished;
  reject_input(408, {"request_timeout", "request header is incomplete after {} s",
                     to_seconds(context_.options.request_timeout)});
  return Progress::kRunnable;
}

bool Connection::run_step() {
  switch (state_) {
    case State::kReading:
      return read_request();
    case State::kResponseReady:
      return start_response();
    case State::kWriting:
      return write_response(unsent_header_);
    case State::kDraining:
      return socket_.read_bytes(context_.read_buffer) > 0;
    default:
      return false;
  }
}

bool Connection::read_request() {
  std::string_view input = input_;
  if (input.empty() || !handle_input(input)) {
    const std::size_t size = socket_.read_bytes(context_.read_buffer);
    if (size == 0) return false;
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
  state_ = State::kAwaitingResponse;
  deadline_ = MonotonicTime::max();  // The coalescer enforces response_timeout.
  if (request_options_.method == Method::kOptions) return set_response(render_preflight_response());
  try {
    const Resource resource = parse_resource(request.target);
    if (auto response = context_.coalescer.submit_request(resource, id_, context_.now)) {
      set_response(std::move(response));
    }
  } catch (const RequestError& error) {
    set_response(render_error(error.get_status(), error));
  }
}

void Connection::reject_input(int status, const Error& error) {
  request_options_ = {};
  set_response(render_error(status, error));
}

bool Connection::start_response() {
  std::string& header = context_.header_buffer;
  const SelectedContent content =
      compose_header(*response_, request_options_, context_.date_field, header);
  WorkerCounters& counters = context_.counters;
  counters.bytes_total.fetch_add(header.size() + content.body.size(), std::memory_order_relaxed);
  counters.responses_total.at(content.status).fetch_add(1, std::memory_order_relaxed);
  unsent_body_ = content.body;
  state_ = State::kWriting;
  deadline_ = context_.now + context_.options.write_timeout;
  return write_response(header);
}

bool Connection::write_response(std::string_view header) {
  const std::size_t size = socket_.write_bytes(header, unsent_body_);
  const std::size_t header_size = std::min(size, header.size());
  assign_buffer(unsent_header_, header.substr(header_size));
  unsent_body_.remove_prefix(size - header_size);
  if (size == 0) return false;
  deadline_ = context_.now + context_.options.write_timeout;
  if (unsent_header_.empty() && unsent_body_.empty()) finish_response();
  return true;
}

void Connection::finish_response() {
  response_.reset();
  if (request_options_.keep_alive) {
    state_ = State::kReading;
    const ViewerServerOptions& options = context_.options;
    deadline_ = context_.now + (input_.empty() ? options.idle_timeout : options.request_timeout);
  } else {
    socket_.shut_down_output();
    state_ = State::kDraining;
    deadline_ = context_.now + kDrainTimeout;
  }
}

}  // namespace vmesh::http
