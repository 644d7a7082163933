#include "http/http2_session.h"

#include <nghttp2/nghttp2.h>

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <new>
#include <utility>

#include "delivery/overload/progress_schedule.h"

namespace vmesh::http {
namespace {

// These bound one turn.
constexpr int kMaxReadCount = 4;
constexpr int kMaxRequestCount = 16;
constexpr int kMaxWriteCount = 16;

// Of all streams: the targets and conditions of requests, and the bodies outside the BodyBudget.
constexpr std::size_t kMaxRetainedFieldSize = 64 << 10;
constexpr std::size_t kMaxHeldTextSize = 4 << 20;

// A client may send this many frames, and more as time passes and as it receives responses.
constexpr double kInitialFrameCount = 1000;
constexpr double kFramesPerSecond = 100;
constexpr double kFramesPerResponse = 8;
constexpr double kBodySizePerFrame = 512;

// nghttp2 enforces these.
constexpr std::uint64_t kMaxResetBurstCount = 200;
constexpr std::uint64_t kResetsPerSecond = 20;
constexpr std::size_t kMaxUnsentAcknowledgementCount = 128;
constexpr std::size_t kMaxContinuationCount = 8;
constexpr std::size_t kMaxSettingCount = 32;
constexpr std::size_t kEncoderTableSize = 1024;  // Fits the constant fields of all responses.

constexpr std::size_t kFrameHeaderSize = 9;
constexpr std::size_t kFieldOverheadSize = 32;  // RFC 9113, section 6.5.2.
constexpr std::size_t kMinFrameSize = 1024;
constexpr std::size_t kMaxBatchedSize = 4096;

std::string_view to_text(const std::uint8_t* data, std::size_t size) {
  return {reinterpret_cast<const char*>(data), size};
}

nghttp2_nv create_field(std::string_view name, std::string_view value) {
  const auto to_bytes = [](std::string_view text) {
    return reinterpret_cast<std::uint8_t*>(const_cast<char*>(text.data()));
  };
  // Each second's date would displace a constant field from the HPACK table.
  const std::uint8_t flags = name == "Date" ? NGHTTP2_NV_FLAG_NO_INDEX : NGHTTP2_NV_FLAG_NONE;
  return {to_bytes(name), to_bytes(value), name.size(), value.size(), flags};
}

// Returns views of `header`, a result of compose_header. nghttp2 converts the names to lower case.
boost::container::small_vector<nghttp2_nv, 16> split_header(std::string_view header) {
  boost::container::small_vector<nghttp2_nv, 16> fields;
  fields.push_back(create_field(":status", header.substr(header.find(' ') + 1, 3)));
  header.remove_prefix(header.find('\n') + 1);
  while (!header.starts_with('\r')) {
    const std::string_view line = header.substr(0, header.find('\r'));
    header.remove_prefix(line.size() + 2);
    const std::string_view name = line.substr(0, line.find(':'));
    if (name != "Connection") fields.push_back(create_field(name, line.substr(name.size() + 2)));
  }
  return fields;
}

ResponsePointer render_request_error(const RequestError& error) {
  return render_error(error.get_status(), error);
}

// nghttp2's functions that create an object fail only without memory.
void check_allocation(int result) {
  if (result != 0) throw std::bad_alloc();
}

const nghttp2_option* create_options() {
  nghttp2_option* options = nullptr;
  check_allocation(nghttp2_option_new(&options));
  nghttp2_option_set_no_closed_streams(options, 1);
  nghttp2_option_set_stream_reset_rate_limit(options, kMaxResetBurstCount, kResetsPerSecond);
  nghttp2_option_set_max_outbound_ack(options, kMaxUnsentAcknowledgementCount);
  nghttp2_option_set_max_continuations(options, kMaxContinuationCount);
  nghttp2_option_set_max_settings(options, kMaxSettingCount);
  nghttp2_option_set_max_deflate_dynamic_table_size(options, kEncoderTableSize);
  return options;
}

}  // namespace

// What nghttp2 calls. `self` is the Http2Session. A stream's user data is null once it is closed.
struct Http2Session::Callbacks {
  static Http2Session& get_session(void* self) { return *static_cast<Http2Session*>(self); }

  static Stream* find_stream(nghttp2_session* session, std::int32_t stream_id) {
    return static_cast<Stream*>(nghttp2_session_get_stream_user_data(session, stream_id));
  }

  static Stream* find_receiving_stream(nghttp2_session* session, std::int32_t stream_id) {
    Stream* stream = find_stream(session, stream_id);
    return stream != nullptr && stream->phase == Stream::Phase::kReceiving ? stream : nullptr;
  }

  static bool ends_stream(const nghttp2_frame& frame) {
    return (frame.hd.type == NGHTTP2_HEADERS || frame.hd.type == NGHTTP2_DATA) &&
           (frame.hd.flags & NGHTTP2_FLAG_END_STREAM) != 0;
  }

  static int count_frame(nghttp2_session*, const nghttp2_frame_hd*, void* self) {
    --get_session(self).frame_balance_;
    return 0;
  }

  static int begin_header(nghttp2_session*, const nghttp2_frame* frame, void* self) {
    if (frame->headers.cat == NGHTTP2_HCAT_REQUEST) {
      get_session(self).open_stream(frame->hd.stream_id);
    }
    return 0;
  }

  static int receive_field(nghttp2_session* session, const nghttp2_frame* frame,
                           const std::uint8_t* name, std::size_t name_size,
                           const std::uint8_t* value, std::size_t value_size, std::uint8_t, void*) {
    Stream* stream = find_receiving_stream(session, frame->hd.stream_id);
    if (stream != nullptr && frame->headers.cat == NGHTTP2_HCAT_REQUEST) {
      Http2Session::receive_field(*stream, to_text(name, name_size), to_text(value, value_size));
    }
    return 0;
  }

  static int receive_body(nghttp2_session* session, std::uint8_t, std::int32_t stream_id,
                          const std::uint8_t*, std::size_t, void*) {
    Stream* stream = find_receiving_stream(session, stream_id);
    if (stream != nullptr && !stream->error) {
      stream->error = render_request_error(create_body_error());
    }
    return 0;
  }

  static int receive_frame(nghttp2_session* session, const nghttp2_frame* frame, void* self) {
    Stream* stream = find_receiving_stream(session, frame->hd.stream_id);
    if (stream == nullptr) return 0;
    // An error waits for the first DATA frame, which ends a short body. curl 7.88 discards a
    // response that precedes the end of its request.
    if (ends_stream(*frame) || (stream->error && frame->hd.type == NGHTTP2_DATA)) {
      stream->phase = Stream::Phase::kReceived;
    }
    if (frame->hd.type == NGHTTP2_HEADERS) get_session(self).finish_header(*stream);
    return 0;
  }

  static ssize_t select_data(nghttp2_session* session, std::int32_t stream_id, std::uint8_t*,
                             std::size_t max_size, std::uint32_t* flags, nghttp2_data_source*,
                             void* self) {
    const Stream* stream = find_stream(session, stream_id);
    if (stream == nullptr || stream->write_size == 0) return NGHTTP2_ERR_DEFERRED;
    const std::size_t size =
        std::min({max_size, stream->write_size, get_session(self).select_frame_size()});
    *flags |= NGHTTP2_DATA_FLAG_NO_COPY;
    if (size == stream->exchange.get_unsent_body().size()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(size);
  }

  static int write_data(nghttp2_session* session, nghttp2_frame* frame,
                        const std::uint8_t* frame_header, std::size_t size, nghttp2_data_source*,
                        void* self) {
    get_session(self).write_data(*find_stream(session, frame->hd.stream_id),
                                 to_text(frame_header, kFrameHeaderSize), size);
    return 0;
  }

  // RFC 9113, section 8.1: the client need not finish a request that has been answered.
  static int finish_frame(nghttp2_session* session, const nghttp2_frame* frame, void* self) {
    const std::int32_t stream_id = frame->hd.stream_id;
    Stream* stream = ends_stream(*frame) ? find_stream(session, stream_id) : nullptr;
    if (stream != nullptr && nghttp2_session_get_stream_remote_close(session, stream_id) == 0) {
      get_session(self).reset_stream(*stream, NGHTTP2_NO_ERROR);
    }
    return 0;
  }

  static int close_stream(nghttp2_session* session, std::int32_t stream_id, std::uint32_t,
                          void* self) {
    if (Stream* stream = find_stream(session, stream_id)) get_session(self).close_stream(*stream);
    return 0;
  }

  static const nghttp2_session_callbacks* create_table() {
    nghttp2_session_callbacks* table = nullptr;
    check_allocation(nghttp2_session_callbacks_new(&table));
    nghttp2_session_callbacks_set_on_begin_frame_callback(table, count_frame);
    nghttp2_session_callbacks_set_on_begin_headers_callback(table, begin_header);
    nghttp2_session_callbacks_set_on_header_callback(table, receive_field);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(table, receive_body);
    nghttp2_session_callbacks_set_on_frame_recv_callback(table, receive_frame);
    nghttp2_session_callbacks_set_send_data_callback(table, write_data);
    nghttp2_session_callbacks_set_on_frame_send_callback(table, finish_frame);
    nghttp2_session_callbacks_set_on_stream_close_callback(table, close_stream);
    return table;
  }
};

void Http2Session::SessionDeleter::operator()(nghttp2_session* session) const {
  nghttp2_session_del(session);
}

Http2Session::Http2Session(ConnectionContext& context, WaiterId connection_id, TlsSession& tls,
                           ResponsePointer refusal)
    : context_(context),
      connection_id_(connection_id),
      tls_(tls),
      refusal_(std::move(refusal)),
      start_time_(context.now),
      idle_deadline_(context.now +
                     (refusal_ ? context.options.request_timeout : context.options.idle_timeout)) {
  static const nghttp2_session_callbacks* const callbacks = Callbacks::create_table();
  static const nghttp2_option* const options = create_options();
  nghttp2_session* session = nullptr;
  check_allocation(nghttp2_session_server_new2(&session, callbacks, this, options));
  session_.reset(session);
  // The EgressScheduler orders the bodies, so nghttp2 need not keep a client's priority tree.
  const std::array<nghttp2_settings_entry, 3> settings{
      {{NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, kMaxStreamCount},
       {NGHTTP2_SETTINGS_MAX_HEADER_LIST_SIZE, kMaxHeaderSize},
       {NGHTTP2_SETTINGS_NO_RFC7540_PRIORITIES, 1}}};
  check_allocation(
      nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, settings.data(), settings.size()));
}

Http2Session::~Http2Session() {
  for (Stream& stream : streams_) stream.exchange.finish_response();
}

Http2Session::Stream* Http2Session::find_stream(WaiterId id) {
  const auto stream = std::ranges::find(
      streams_, id, [](const Stream& candidate) { return candidate.exchange.get_id(); });
  return stream != streams_.end() ? &*stream : nullptr;
}

bool Http2Session::set_response(WaiterId id, ResponsePointer response) {
  Stream* stream = find_stream(id);
  if (stream == nullptr) return false;
  if (stream->phase == Stream::Phase::kServing) {
    stream->exchange.set_response(std::move(response));
    return true;
  }
  stream->phase = Stream::Phase::kClosed;
  remove_closed_streams();
  return false;
}

// A header cannot be sent in part without stopping the other streams.
bool Http2Session::send_progress(WaiterId id) {
  Stream* stream = find_stream(id);
  if (stream == nullptr || !stream->exchange.is_progress_due()) return false;
  stream->exchange.record_progress(viewer_);
  if (context_.now < next_ping_time_) return false;
  next_ping_time_ = context_.now + delivery::get_progress_delay(/*is_first_of_connection=*/true);
  return nghttp2_submit_ping(session_.get(), NGHTTP2_FLAG_NONE, nullptr) == 0;
}

void Http2Session::grant_bytes(WaiterId id, std::size_t size) {
  find_stream(id)->exchange.grant_bytes(size);
}

Http2Session::Result Http2Session::process_io() {
  is_batched_ = false;
  tls_.send_queued_bytes();
  read_frames();
  if (has_ended()) return Result::kEnded;
  serve_streams();
  if (streams_.empty() && context_.now >= idle_deadline_) start_closing();
  has_pending_write_ = true;
  for (int count = 0; count < kMaxWriteCount && has_pending_write_; ++count) {
    has_pending_write_ = write_frames();
  }
  remove_closed_streams();
  const bool is_reading = update_deadlines();
  if (is_batched_) return Result::kBatched;
  if (!is_reading) return Result::kStalled;
  return has_ended() ? Result::kEnded : Result::kOpen;
}

bool Http2Session::is_writable() const {
  return tls_.is_flushed() && tls_.get_socket().is_writable();
}

bool Http2Session::has_ended() const {
  return has_failed_ || tls_.get_state() != TlsSession::State::kEstablished ||
         (nghttp2_session_want_read(session_.get()) == 0 &&
          nghttp2_session_want_write(session_.get()) == 0 && tls_.is_flushed());
}

bool Http2Session::has_waiting_request() const {
  return std::ranges::any_of(
      streams_, [](const Stream& stream) { return stream.phase == Stream::Phase::kReceived; });
}

bool Http2Session::has_unsent_body() const {
  return std::ranges::any_of(streams_, [](const Stream& stream) {
    return !stream.exchange.get_unsent_body().empty() || stream.exchange.has_released_body();
  });
}

bool Http2Session::has_work() const {
  const bool has_input =
      !is_input_exhausted_ && (tls_.get_socket().is_readable() || tls_.has_buffered_input());
  return has_pending_write_ || has_waiting_request() || (has_input && is_writable()) || has_ended();
}

MonotonicTime Http2Session::get_deadline() const {
  if (stall_deadline_ != MonotonicTime::max() && streams_.empty()) return stall_deadline_;
  MonotonicTime deadline = streams_.empty() ? idle_deadline_ : stall_deadline_;
  for (const Stream& stream : streams_) {
    // A released body, and the idle timeout after an abandoned stream, need the worker's ticks.
    const bool needs_ticks =
        stream.exchange.has_released_body() || stream.phase == Stream::Phase::kAbandoned;
    deadline = std::min(deadline, needs_ticks ? context_.now : stream.deadline);
  }
  return deadline;
}

// Input causes output, so none is read while the socket is full or requests wait for their turn.
void Http2Session::read_frames() {
  is_input_exhausted_ = false;
  for (int count = 0; count < kMaxReadCount && is_writable() && !has_waiting_request(); ++count) {
    const std::size_t size = tls_.read_bytes(context_.read_buffer);
    if (size == 0) {
      is_input_exhausted_ = !tls_.take_yielded();
      return;
    }
    const auto* data = reinterpret_cast<const std::uint8_t*>(context_.read_buffer.data());
    has_failed_ = nghttp2_session_mem_recv(session_.get(), data, size) < 0;
    if (has_failed_) return;
    remove_closed_streams();
    const double allowed_count =
        kInitialFrameCount + kFramesPerSecond * to_seconds(context_.now - start_time_);
    if (-frame_balance_ > allowed_count) {
      nghttp2_session_terminate_session(session_.get(), NGHTTP2_ENHANCE_YOUR_CALM);
      return;
    }
  }
}

void Http2Session::open_stream(std::int32_t stream_id) {
  const WaiterId id = context_.create_id(static_cast<std::uint32_t>(connection_id_));
  Stream& stream =
      streams_.emplace_back(Stream{.id = stream_id,
                                   .exchange = Exchange(context_, id, std::move(spare_access_)),
                                   .deadline = context_.now + context_.options.request_timeout});
  nghttp2_session_set_stream_user_data(session_.get(), stream_id, &stream);
  if (streams_.size() > 2 * kMaxStreamCount) reset_stream(stream, NGHTTP2_REFUSED_STREAM);
}

void Http2Session::receive_field(Stream& stream, std::string_view name, std::string_view value) {
  if (stream.error) return;
  stream.header_size += name.size() + value.size() + kFieldOverheadSize;
  try {
    if (stream.header_size > kMaxHeaderSize) throw create_header_size_error();
    if (name == ":path") stream.target = value;
    if (name == ":method") stream.options.method = parse_method(value);
    if (!name.starts_with(':')) parse_field(name, value, stream.options);
  } catch (const RequestError& error) {
    stream.error = render_request_error(error);
  }
}

void Http2Session::finish_header(Stream& stream) {
  stream.retained_size =
      stream.target.size() + stream.options.if_none_match.size() + stream.options.if_range.size();
  std::size_t total_size = 0;
  for (const Stream& other : streams_) total_size += other.retained_size;
  if (total_size > kMaxRetainedFieldSize) reset_stream(stream, NGHTTP2_REFUSED_STREAM);
}

void Http2Session::serve_streams() {
  int request_count = 0;
  for (Stream& stream : streams_) {
    Exchange& exchange = stream.exchange;
    if (stream.phase == Stream::Phase::kReceiving && context_.now >= stream.deadline) {
      stream.error = render_request_timeout(context_.options);
      stream.phase = Stream::Phase::kReceived;
    }
    if (stream.phase == Stream::Phase::kReceived && request_count++ < kMaxRequestCount) {
      start_request(stream);
    }
    if (stream.phase != Stream::Phase::kServing) continue;
    if (exchange.get_state() == Exchange::State::kBodyReleased && get_window_size(stream) > 0) {
      exchange.request_released_body();
    }
    while (exchange.get_state() == Exchange::State::kResponseReady) handle_response(stream);
    if (!exchange.keeps_connection()) start_closing();
    if (stream.phase != Stream::Phase::kServing) continue;
    // stall_deadline_ covers a stream that waits for the socket or the connection's window.
    if (!is_writable() ||
        nghttp2_session_get_stream_remote_window_size(session_.get(), stream.id) > 0) {
      stream.deadline = MonotonicTime::max();
    } else if (context_.now >= stream.deadline) {
      reset_stream(stream, NGHTTP2_CANCEL);
    }
  }
}

void Http2Session::start_request(Stream& stream) {
  if (is_closing_) return reset_stream(stream, NGHTTP2_REFUSED_STREAM);
  stream.phase = Stream::Phase::kServing;
  stream.deadline = MonotonicTime::max();
  if (const ResponsePointer& error = refusal_ ? refusal_ : stream.error) {
    // A bad request leaves the framing intact, but an incomplete header blocks all other frames.
    return stream.exchange.reject_request(
        error, {.method = stream.options.method, .keep_alive = !refusal_ && error->status != 408});
  }
  stream.options.keep_alive = !tls_.has_exhausted_keys();
  stream.exchange.handle_request(viewer_,
                                 {.target = stream.target, .options = std::move(stream.options)});
}

void Http2Session::handle_response(Stream& stream) {
  Exchange& exchange = stream.exchange;
  if (!exchange.authorize_response(viewer_)) return;
  if (exchange.has_released_body()) {
    if (!exchange.resume_response()) reset_stream(stream, NGHTTP2_CANCEL);
    return;
  }
  if (!may_hold_body(stream)) {
    exchange.set_response(render_error(
        503, {"overloaded", "the connection has over {} bytes of unsent playlists; read them first",
              kMaxHeldTextSize}));
  }
  exchange.start_response(viewer_);
  stream.unsent_header = context_.header_buffer;
  frame_balance_ += kFramesPerResponse;
}

bool Http2Session::may_hold_body(const Stream& stream) const {
  if (stream.exchange.get_response()->segment_request) return true;
  std::size_t held_size = 0;
  for (const Stream& other : streams_) {
    const ResponsePointer& response = other.exchange.get_response();
    if (other.exchange.get_state() == Exchange::State::kSending && response &&
        !response->segment_request) {
      held_size += response->body->size();
    }
  }
  return held_size <= kMaxHeldTextSize;
}

bool Http2Session::write_frames() {
  std::size_t allowed_size = 0;
  for (Stream& stream : streams_) {
    stream.write_size = prepare_write(stream);
    allowed_size += stream.write_size;
  }
  if (!is_writable()) return false;
  std::size_t capacity = tls_.query_write_size(allowed_size);
  if (!is_writable()) return true;
  for (const bool is_paced : {false, true}) {  // A playlist does not wait behind a segment.
    for (Stream& stream : streams_) {
      if (stream.exchange.is_paced() != is_paced) continue;
      stream.write_size = std::min(stream.write_size, capacity);
      capacity -= stream.write_size;
      if (stream.write_size > 0) nghttp2_session_resume_data(session_.get(), stream.id);
    }
  }

  written_size_ = 0;
  has_written_paced_body_ = false;
  const std::uint8_t* data = nullptr;
  ssize_t size = 0;
  while ((size = nghttp2_session_mem_send(session_.get(), &data)) > 0) {
    tls_.queue_bytes(to_text(data, size));
    written_size_ += size;
  }
  has_failed_ = size < 0;
  if (written_size_ == 0) return false;
  ClientSocket& socket = tls_.get_socket();
  context_.charge_write(socket, written_size_, has_written_paced_body_);
  // The scheduler could grant bytes of another body before the batch is sent.
  const bool has_more = has_unsent_body();
  is_batched_ = !has_more && written_size_ <= kMaxBatchedSize;
  if (is_batched_) {
    socket.start_batched_write(context_.send_batch, connection_id_, tls_.create_records({}));
  } else {
    tls_.send_queued_bytes();
  }
  return has_more && !has_failed_;
}

std::size_t Http2Session::prepare_write(Stream& stream) {
  Exchange& exchange = stream.exchange;
  if (exchange.get_state() != Exchange::State::kSending) return 0;
  const std::size_t window_size = get_window_size(stream);
  const std::size_t size = window_size > 0 ? exchange.select_body_part().size() : 0;
  const bool is_queued = window_size > 0 && size == 0 && !exchange.get_unsent_body().empty();
  if (!is_queued && !stream.unsent_header.empty()) submit_response(stream);
  if (window_size > 0) return std::min(size, window_size);
  exchange.suspend_body();
  if (stream.deadline == MonotonicTime::max()) {
    stream.deadline = context_.now + context_.options.write_timeout;
  }
  return 0;
}

void Http2Session::submit_response(Stream& stream) {
  const std::string header = std::exchange(stream.unsent_header, {});
  const auto fields = split_header(header);
  const nghttp2_data_provider provider{.read_callback = Callbacks::select_data};
  const bool has_body = !stream.exchange.get_unsent_body().empty();
  check_allocation(nghttp2_submit_response(session_.get(), stream.id, fields.data(), fields.size(),
                                           has_body ? &provider : nullptr));
}

std::size_t Http2Session::get_window_size(const Stream& stream) const {
  if (!is_writable()) return 0;
  return std::max(std::min(nghttp2_session_get_stream_remote_window_size(session_.get(), stream.id),
                           nghttp2_session_get_remote_window_size(session_.get())),
                  0);
}

// OpenSSL takes a record as one buffer, so a body that shares one with a frame header is copied.
// Such a frame therefore leaves capacity for the next frame's header, whose body then fills a
// record of its own without a copy. See journal/http2.md.
std::size_t Http2Session::select_frame_size() const {
  const std::size_t capacity = tls_.get_record_capacity();
  return capacity >= kMinFrameSize ? capacity - 2 * kFrameHeaderSize : kMaxRecordSize;
}

void Http2Session::write_data(Stream& stream, std::string_view frame_header, std::size_t size) {
  tls_.queue_bytes(frame_header);
  tls_.queue_bytes(stream.exchange.get_unsent_body().substr(0, size));
  stream.exchange.consume_body(size);
  stream.write_size -= size;
  stream.deadline = MonotonicTime::max();
  stall_deadline_ = MonotonicTime::max();
  written_size_ += frame_header.size() + size;
  has_written_paced_body_ |= stream.exchange.is_paced();
  frame_balance_ += static_cast<double>(size) / kBodySizePerFrame;
}

bool Http2Session::update_deadlines() {
  const Duration write_timeout = context_.options.write_timeout;
  if (is_writable() &&
      (nghttp2_session_get_remote_window_size(session_.get()) > 0 || !has_unsent_body())) {
    stall_deadline_ = MonotonicTime::max();
  } else if (stall_deadline_ == MonotonicTime::max()) {
    stall_deadline_ = context_.now + write_timeout;
  } else if (context_.now >= stall_deadline_) {
    stall_deadline_ = context_.now + tls_.get_socket().take_write_extension(write_timeout);
  }
  return context_.now < stall_deadline_;
}

void Http2Session::reset_stream(Stream& stream, std::uint32_t error_code) {
  check_allocation(
      nghttp2_submit_rst_stream(session_.get(), NGHTTP2_FLAG_NONE, stream.id, error_code));
  close_stream(stream);
}

void Http2Session::close_stream(Stream& stream) {
  nghttp2_session_set_stream_user_data(session_.get(), stream.id, nullptr);
  const bool is_waiter = stream.exchange.get_state() == Exchange::State::kAwaitingResponse;
  stream.phase = is_waiter ? Stream::Phase::kAbandoned : Stream::Phase::kClosed;
  stream.exchange.finish_response();
  spare_access_ = stream.exchange.take_access();
  idle_deadline_ = context_.now + context_.options.idle_timeout;
}

void Http2Session::remove_closed_streams() {
  streams_.remove_if([](const Stream& stream) { return stream.phase == Stream::Phase::kClosed; });
}

void Http2Session::start_closing() {
  if (std::exchange(is_closing_, true)) return;
  check_allocation(nghttp2_submit_goaway(session_.get(), NGHTTP2_FLAG_NONE,
                                         nghttp2_session_get_last_proc_stream_id(session_.get()),
                                         NGHTTP2_NO_ERROR, nullptr, 0));
}

}  // namespace vmesh::http
