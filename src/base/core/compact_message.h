#pragma once

#include <memory>
#include <string>
#include <utility>

namespace vmesh {

// A protobuf message that is stored serialized, and also parsed only while it is in use. A parsed
// channel configuration takes about nine times the memory. Not thread-safe, even if const.
template <typename Message>
class CompactMessage {
 public:
  // A reference from get_message stays valid, and shows `message`.
  void set_message(const Message& message) {
    message.SerializeAsString().swap(bytes_);
    if (parsed_) *parsed_ = message;
  }

  // The reference is valid until the next call of release or release_if_unused.
  [[nodiscard]] const Message& get_message() const {
    is_used_ = true;
    if (!parsed_) {
      parsed_ = std::make_unique<Message>();
      parsed_->ParseFromString(bytes_);
    }
    return *parsed_;
  }

  [[nodiscard]] const std::string& get_bytes() const { return bytes_; }
  [[nodiscard]] bool is_parsed() const { return parsed_ != nullptr; }

  void release() { parsed_.reset(); }
  // Frees the parsed message unless get_message was called since the last call.
  void release_if_unused() {
    if (!std::exchange(is_used_, false)) release();
  }

 private:
  std::string bytes_;
  mutable std::unique_ptr<Message> parsed_;
  mutable bool is_used_ = false;
};

}  // namespace vmesh
