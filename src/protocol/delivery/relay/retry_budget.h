#pragma once

#include <cstddef>

#include "delivery/relay/token_bucket.h"
#include "runtime/context.h"

namespace vmesh::delivery {

// Limits what all of a node's streams spend on sources that are slow or silent. The reserve covers
// one failure of every stream's source. A lasting delay, which retries would only prolong, uses it
// up, and then adds about a tenth to the received bytes.
class RetryBudget {
 public:
  // After a refusal, the caller tries again this much later.
  static constexpr Duration kPollInterval = 100ms;

  explicit RetryBudget(Context& context);

  void set_stream_count(std::size_t stream_count);
  // A segment or part of `size` bytes that this node needed has arrived.
  void record_delivery(std::size_t size);

  // For a request of `size` bytes that an earlier request or a push may still deliver.
  // The silent sources have a reserve of their own, which slow ones cannot use up.
  [[nodiscard]] bool try_repeat_fetch(std::size_t size, bool is_source_silent);
  // For a subscription to a substitute, or for moving the pushes away from a responsive source.
  [[nodiscard]] bool try_change_source();

 private:
  Context& context_;
  TokenBucket slow_bytes_;
  TokenBucket silent_bytes_;
  TokenBucket source_changes_;
};

}  // namespace vmesh::delivery
