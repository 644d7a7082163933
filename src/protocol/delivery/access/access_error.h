#pragma once

#include <utility>

#include "core/error.h"

namespace vmesh::delivery {

inline constexpr int kStatusUnauthorized = 401;
inline constexpr int kStatusForbidden = 403;

// A viewer is refused with `status`. The message quotes no token and no session.
class AccessError : public Error {
 public:
  AccessError(int status, Error error) : Error(std::move(error)), status_(status) {}
  [[nodiscard]] int get_status() const { return status_; }

 private:
  int status_;
};

}  // namespace vmesh::delivery
