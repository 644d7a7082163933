#include "http/body_budget.h"

namespace vmesh::http {

BodyBudget::Reservation BodyBudget::reserve_body(const std::string& body) {
  const std::lock_guard lock(mutex_);
  if (!reservation_counts_.contains(&body)) {
    if (reserved_size_ + body.size() > capacity_) return nullptr;
    reserved_size_ += body.size();
  }
  ++reservation_counts_[&body];
  return {&body, {this}};
}

void BodyBudget::release_body(const std::string* body) {
  const std::lock_guard lock(mutex_);
  if (--reservation_counts_.at(body) > 0) return;
  reservation_counts_.erase(body);
  reserved_size_ -= body->size();
}

}  // namespace vmesh::http
