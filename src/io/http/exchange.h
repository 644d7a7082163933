#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "http/connection_context.h"
#include "http/viewer_access.h"

namespace vmesh::http {

// What the requests of one connection share.
struct ViewerState {
  bool secure = false;
  bool is_playing = false;              // True once the client has requested a segment.
  bool has_requested_playlist = false;  // A join counts.
  // A viewer that has just joined or changed node has little to play until it has these segments.
  std::uint8_t remaining_urgent_count = 2;
};

// Takes one request at a time from its parsed header to the last byte of its response: access
// control, shedding, the core request, conditions and ranges, pacing, and the budget for bodies.
// An HTTP/1.1 connection has one, and so has each HTTP/2 stream. Performs no I/O. Movable. Not
// thread-safe.
class Exchange {
 public:
  enum class State : std::uint8_t {
    kIdle,
    kAwaitingResponse,  // The coalescer has get_id() as a waiter, and enforces response_timeout.
    kResponseReady,     // Call authorize_response.
    kSending,
    kBodyReleased,  // Call request_released_body when the client has capacity for more.
  };

  // `access` may be that of an earlier exchange, whose session then needs no second check.
  Exchange(ConnectionContext& context, WaiterId id, ViewerAccess access = {})
      : context_(context), id_(id), access_(std::move(access)) {}

  [[nodiscard]] WaiterId get_id() const { return id_; }
  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] bool keeps_connection() const { return options_.keep_alive; }
  [[nodiscard]] bool is_paced() const { return is_paced_; }
  [[nodiscard]] bool has_released_body() const { return released_body_ != nullptr; }
  // May be null once the body needs no part of it.
  [[nodiscard]] const ResponsePointer& get_response() const { return response_; }
  [[nodiscard]] std::string_view get_unsent_body() const { return unsent_body_; }
  [[nodiscard]] ViewerAccess take_access() { return std::move(access_); }

  void handle_request(ViewerState& viewer, Request request);
  // Answers a request that cannot be served. With the default `options`, the connection ends.
  void reject_request(ResponsePointer response, RequestOptions options = {});
  void set_response(ResponsePointer response);

  // True if the response is late, and the client should get a byte. Then call record_progress.
  [[nodiscard]] bool is_progress_due() const;
  void record_progress(const ViewerState& viewer);
  [[nodiscard]] std::size_t get_progress_count() const { return progress_count_; }

  // Returns false if the viewer has passed a challenge, and the request has been repeated.
  // Otherwise call resume_response if has_released_body(), and start_response if not.
  [[nodiscard]] bool authorize_response(ViewerState& viewer);
  // Replaces ConnectionContext::header_buffer with the header, in the syntax of HTTP/1.1.
  SelectedContent start_response(ViewerState& viewer);
  // Returns false if the segment has expired, so that its body cannot be completed.
  [[nodiscard]] bool resume_response();

  // Returns the part of the unsent body that may be sent now. Without a grant, that is empty, and
  // the exchange waits in the scheduler.
  [[nodiscard]] std::string_view select_body_part();
  void grant_bytes(std::size_t size) { granted_size_ = size; }
  void consume_body(std::size_t size);
  // For a client without capacity. Gives up the position in the scheduler, and releases a segment
  // that does not fit the BodyBudget.
  void suspend_body();
  // Returns false if it is too early.
  bool request_released_body();

  // Frees the response, whether or not it is complete, and returns to kIdle.
  void finish_response();

 private:
  // The unsent part of a segment that did not fit the BodyBudget.
  struct ReleasedBody {
    ViewerRequest request;
    std::string etag;
    std::size_t offset = 0;
    std::size_t size = 0;
    MonotonicTime retry_time = kDistantPast;
  };

  // A request that `is_repeated` has passed a challenge of the core.
  void request_resource(ViewerState& viewer, std::string_view target, bool is_repeated);
  // Returns null unless `resource` is a steering request that needs no core request.
  [[nodiscard]] ResponsePointer find_steering_response(const Resource& resource);
  // Returns null unless the viewer is shed, or the JoinGate answers the request.
  [[nodiscard]] ResponsePointer find_refusal(const ViewerState& viewer, const Resource& resource);
  [[nodiscard]] bool should_deflect(ViewerState& viewer, const Resource& resource) const;
  void schedule_progress(const ViewerState& viewer);
  void leave_scheduler();
  void release_response();

  ConnectionContext& context_;
  WaiterId id_;
  RequestOptions options_;
  ViewerAccess access_;
  ResponsePointer response_;
  BodyBudget::Reservation body_reservation_;
  std::unique_ptr<ReleasedBody> released_body_;
  std::string_view unsent_body_;  // Points into response_, or is a constant.
  std::size_t granted_size_ = 0;
  MonotonicTime progress_time_ = MonotonicTime::max();
  std::uint8_t progress_count_ = 0;  // Calls of record_progress for the next response.
  State state_ = State::kIdle;
  bool is_paced_ = false;
  bool is_urgent_ = false;
};

// The 408 for a request that is incomplete after options.request_timeout.
[[nodiscard]] ResponsePointer render_request_timeout(const ViewerServerOptions& options);

}  // namespace vmesh::http
