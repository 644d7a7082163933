#pragma once

extern "C" {
#include <libavformat/avio.h>
}

#include <cstdint>
#include <span>

namespace vmesh::media {

// The length before each payload from the SRT gateway, in host order. 0 stands for lost payloads.
using PayloadSize = std::uint16_t;

// The payloads on standard input up to the next loss, as an input of libavformat.
class LossyInput {
 public:
  LossyInput();
  ~LossyInput();
  LossyInput(const LossyInput&) = delete;
  LossyInput& operator=(const LossyInput&) = delete;

  [[nodiscard]] AVIOContext* get_context() const { return context_; }
  // True once the reader has reached the loss. What it has buffered is then incomplete.
  [[nodiscard]] bool has_reached_loss() const { return has_reached_loss_; }

 private:
  int read_payload(std::span<std::uint8_t> buffer);

  AVIOContext* context_;
  std::size_t remaining_size_ = 0;  // Of the current payload.
  bool has_reached_loss_ = false;
};

}  // namespace vmesh::media
