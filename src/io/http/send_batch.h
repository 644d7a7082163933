#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

struct io_uring;

namespace vmesh::http {

// Sends small responses to many non-blocking sockets with one io_uring system call, or with one
// send each where the kernel refuses io_uring. See journal/playlist-sends.md. Not thread-safe.
class SendBatch {
 public:
  static constexpr std::size_t kMaxEntryCount = 128;

  struct Entry {
    std::uint64_t tag = 0;
    int descriptor = -1;
    std::string data;
    ssize_t result = 0;  // The number of bytes sent, or a negated errno.
  };

  SendBatch() = default;
  explicit SendBatch(bool may_use_ring) : may_use_ring_(may_use_ring) {}

  // Copies `data`. Requires !is_full(). Until send_entries, `descriptor` must stay open and get no
  // other output.
  void add_entry(std::uint64_t tag, int descriptor, std::string_view data);
  [[nodiscard]] bool is_full() const { return entry_count_ == kMaxEntryCount; }

  // Never blocks. Empties the batch; the result is valid until the next add_entry.
  [[nodiscard]] std::span<const Entry> send_entries();

 private:
  struct RingDeleter {
    void operator()(io_uring* ring) const;
  };

  [[nodiscard]] bool open_ring();
  // Returns how many of the first entries have a result.
  [[nodiscard]] std::size_t send_through_ring(std::span<Entry> entries);

  bool may_use_ring_ = true;
  std::unique_ptr<io_uring, RingDeleter> ring_;  // Opened by the first large batch.
  std::vector<Entry> entries_;                   // Those past entry_count_ keep their buffers.
  std::size_t entry_count_ = 0;
};

}  // namespace vmesh::http
