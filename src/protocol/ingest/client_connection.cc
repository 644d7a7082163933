#include "ingest/client_connection.h"

#include <nlohmann/json.hpp>
#include <utility>

namespace vmesh::ingest {
namespace {

constexpr Duration kKeepaliveInterval = 100ms;

}  // namespace

bool is_retryable(const Error& error) {
  const std::string& code = error.get_code();
  return code == "unavailable" || code == "overloaded" || code == "fenced";
}

void ClientConnection::send_message(MessageType type, std::string body) {
  if (!is_open_) return;
  send_time_ = context_.get_time();
  context_.emit(SendIngest{id_, type, std::move(body)});
}

void ClientConnection::send_keepalive(Timer& timer) {
  if (!is_open_) return;
  if (context_.get_time() - send_time_ >= kKeepaliveInterval) send_message(kKeepalive);
  timer.schedule_by(send_time_ + kKeepaliveInterval);
}

void ClientConnection::set_paused(bool is_paused) {
  if (is_open_ && std::exchange(is_paused_, is_paused) != is_paused) {
    context_.emit(PauseIngest{id_, is_paused});
  }
}

void ClientConnection::close() {
  if (std::exchange(is_open_, false)) context_.emit(CloseIngest{id_});
}

void ClientConnection::refuse(const Error& error, ChannelId channel_id,
                              std::optional<std::uint64_t> next_frame_index) {
  if (!is_open_) return;
  nlohmann::json body = {{"code", error.get_code()},
                         {"message", error.get_message()},
                         {"retryable", is_retryable(error)}};
  if (next_frame_index) body["next_frame_index"] = *next_frame_index;
  send_message(kError, body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  close();
  context_.report(
      {.name = "ingest_refused", .log_id = {channel_id, kFrameLog}, .detail = error.what()});
}

}  // namespace vmesh::ingest
