#include "sim/admission_audit.h"

#include <algorithm>

#include "sim/environment.h"

namespace vmesh::sim {
namespace {

constexpr Duration kRefusalLifetime = 1s;
// A node that is not loaded may refuse the rest of a burst, whatever its priority.
constexpr double kMaxInversionShare = 0.02;

}  // namespace

void AdmissionAudit::record_message(const NodeId& source, const NodeId& destination,
                                    const pb::DeliveryMessage& message, int rank,
                                    MonotonicTime now) {
  const pb::AdmitRequest& request = message.admit_request();
  if (request.role() == pb::AdmitRequest::ROLE_MEMBER &&
      request.bound() == pb::AdmitRequest::BOUND_CAPACITY) {
    requests_.emplace(destination, request.token());
  }
  const pb::AdmitReply& reply = message.admit_reply();
  if (requests_.erase({source, reply.token()}) == 0) return;
  auto& times = refusal_times_[source];
  if (reply.admitted() || reply.is_pending()) {
    ++admission_count_;
    inversion_count_ +=
        static_cast<int>(std::any_of(times.upper_bound(rank), times.end(), [&](const auto& entry) {
          return now - entry.second < kRefusalLifetime;
        }));
  } else if (reply.refusal() == pb::AdmitReply::REFUSAL_CAPACITY) {
    times[rank] = now;
  }
}

void AdmissionAudit::check_order() const {
  require(admission_count_ > 0 && inversion_count_ <= kMaxInversionShare * admission_count_, "P29",
          "{} of {} admissions followed the same node's refusal of a higher priority",
          inversion_count_, admission_count_);
}

}  // namespace vmesh::sim
