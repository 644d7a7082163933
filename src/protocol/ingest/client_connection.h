#pragma once

#include <optional>
#include <string>

#include "core/error.h"
#include "core/ingest_protocol.h"
#include "runtime/context.h"

namespace vmesh::ingest {

// True if the client may succeed with another connection.
[[nodiscard]] bool is_retryable(const Error& error);

// The node's side of one native ingest connection. Its methods do nothing once it is closed.
class ClientConnection {
 public:
  ClientConnection(Context& context, ConnectionId id)
      : context_(context), id_(id), send_time_(context.get_time()) {}

  [[nodiscard]] bool is_open() const { return is_open_; }
  [[nodiscard]] bool is_paused() const { return is_open_ && is_paused_; }
  void handle_disconnect() { is_open_ = false; }

  void send_message(MessageType type, std::string body = {});
  // Sends KEEPALIVE if one is due, and schedules `timer` for the next.
  void send_keepalive(Timer& timer);
  void set_paused(bool is_paused);
  void close();
  // Sends ERROR, closes, and logs the error for `channel_id`, which may be 0.
  void refuse(const Error& error, ChannelId channel_id,
              std::optional<std::uint64_t> next_frame_index = {});

 private:
  Context& context_;
  ConnectionId id_;
  MonotonicTime send_time_;
  bool is_open_ = true;
  bool is_paused_ = false;
};

}  // namespace vmesh::ingest
