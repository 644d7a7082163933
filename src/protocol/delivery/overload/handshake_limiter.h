#pragma once

namespace vmesh::delivery {

// Finds the rate of viewers' TLS handshakes that leaves the node's queues short.
class HandshakeLimiter {
 public:
  static constexpr double kUnlimitedRate = 1e6;

  // Call for each resource sample. `rate` handshakes a second have been performed, and
  // `is_excessive` if they are why a queue is long.
  void add_sample(double rate, bool is_excessive);
  [[nodiscard]] double get_limit() const { return limit_; }

 private:
  double limit_ = kUnlimitedRate;
  int idle_count_ = 0;  // Consecutive samples with a rate well below the limit.
};

}  // namespace vmesh::delivery
