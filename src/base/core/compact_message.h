#pragma once

#include <memory>
#include <string>
#include <unordered_set>
#include <utility>

namespace vmesh {

// Immutable, so threads may share it.
using SharedBytes = std::shared_ptr<const std::string>;

// A protobuf message that is stored serialized, and also parsed only while it is in use. A parsed
// channel configuration takes about nine times the memory. Not thread-safe, even if const.
template <typename Message>
class CompactMessage {
 public:
  // The parsed ones among many messages, which it must outlive.
  class ParsedSet {
   public:
    // Frees each parsed message unless its get_message was called since the last call.
    void release_unused() {
      std::erase_if(messages_, [](const CompactMessage* message) {
        if (!std::exchange(message->is_used_, false)) message->parsed_.reset();
        return !message->is_parsed();
      });
    }

   private:
    friend class CompactMessage;
    std::unordered_set<const CompactMessage*> messages_;
  };

  explicit CompactMessage(ParsedSet& parsed_set) : parsed_set_(parsed_set) {}
  ~CompactMessage() { release(); }
  CompactMessage(const CompactMessage&) = delete;
  CompactMessage& operator=(const CompactMessage&) = delete;

  // Call before any getter. A reference from get_message stays valid, and shows `message`. `bytes`
  // is null, or its serialization.
  void set_message(const Message& message, SharedBytes bytes = nullptr) {
    bytes_ =
        bytes ? std::move(bytes) : std::make_shared<const std::string>(message.SerializeAsString());
    if (parsed_) *parsed_ = message;
  }

  // The reference is valid until the next call of release or release_unused.
  [[nodiscard]] const Message& get_message() const {
    is_used_ = true;
    if (!parsed_) {
      parsed_ = std::make_unique<Message>();
      parsed_->ParseFromString(*bytes_);
      parsed_set_.messages_.insert(this);
    }
    return *parsed_;
  }

  [[nodiscard]] const std::string& get_bytes() const { return *bytes_; }
  [[nodiscard]] const SharedBytes& get_shared_bytes() const { return bytes_; }
  [[nodiscard]] bool is_parsed() const { return parsed_ != nullptr; }

  void release() {
    if (std::exchange(parsed_, nullptr)) parsed_set_.messages_.erase(this);
  }

 private:
  ParsedSet& parsed_set_;
  SharedBytes bytes_;
  mutable std::unique_ptr<Message> parsed_;
  mutable bool is_used_ = false;
};

}  // namespace vmesh
