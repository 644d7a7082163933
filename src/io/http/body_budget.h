#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>

namespace vmesh::http {

// Bounds the memory of the distinct bodies that connections keep while their sockets are full.
// Thread-safe.
class BodyBudget {
 public:
  struct Releaser {
    BodyBudget* budget;
    void operator()(const std::string* body) const { budget->release_body(body); }
  };
  // Must be destroyed before the body and the budget.
  using Reservation = std::unique_ptr<const std::string, Releaser>;

  explicit BodyBudget(std::size_t capacity) : capacity_(capacity) {}

  // Returns null if `body` has no reservation yet, and does not fit.
  [[nodiscard]] Reservation reserve_body(const std::string& body);

 private:
  void release_body(const std::string* body);

  const std::size_t capacity_;
  std::mutex mutex_;
  std::size_t reserved_size_ = 0;
  std::unordered_map<const std::string*, std::size_t> reservation_counts_;
};

}  // namespace vmesh::http
