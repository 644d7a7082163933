#include "client/media_input.h"

#include <unistd.h>

#include <nlohmann/json.hpp>

#include "codec/media_config.h"

namespace vmesh::client {
namespace {

constexpr std::size_t kMaxRetainedSize = std::size_t{256} << 20;
constexpr int kMaxReadCount = 16;  // Per call, so that a fast input cannot delay the connection.

}  // namespace

MediaInput::MediaInput(std::vector<std::string> arguments, int input)
    : arguments_(std::move(arguments)), input_(input) {
  arguments_.insert(arguments_.begin(), "demux");
}

int MediaInput::get_descriptor() const {
  return process_ && !has_ended_ && retained_size_ < kMaxRetainedSize ? process_->get_output() : -1;
}

void MediaInput::read_frames() {
  if (!process_) process_.emplace(arguments_, input_);
  for (int count = 0; count < kMaxReadCount && get_descriptor() >= 0; ++count) {
    const ssize_t size = ::read(get_descriptor(), buffer_.data(), buffer_.size());
    if (size < 0) return;
    if (size == 0) {
      has_ended_ = true;
      error_ = Error("worker_failed", "vmesh-media demux exited before the end of the input");
    }
    std::string_view bytes(buffer_.data(), size);
    while (auto message = parser_.parse_message(bytes)) handle_message(std::move(*message));
  }
}

void MediaInput::handle_message(net::FramedMessage message) {
  if (message.type == ingest::kFrame) {
    pb::MediaFrame frame;
    std::ignore = frame.ParseFromString(message.body);  // The node refuses a malformed one.
    start_times_.push_back(start_times_.back() +
                           Duration(1s) * frame.duration() / codec::kTicksPerSecond);
    reorder_tracker_.add_frame(frame);
    group_starts_.insert(reorder_tracker_.get_grouped_count());
    retained_size_ += message.body.size();
    frames_.push_back(std::move(message.body));
    return;
  }
  has_ended_ = true;
  if (message.type != ingest::kError) return;
  const auto error = nlohmann::json::parse(message.body);
  error_ = Error(error.value("code", ""), "{}", error.value("message", ""));
}

void MediaInput::release_frames(std::uint64_t end_index) {
  for (; first_index_ < end_index; ++first_index_) {
    retained_size_ -= frames_.front().size();
    frames_.pop_front();
    start_times_.pop_front();
  }
  group_starts_.erase(group_starts_.begin(), group_starts_.lower_bound(first_index_));
}

}  // namespace vmesh::client
