#include "runtime/payload_field.h"

#include <utility>

#include "core/error.h"

namespace vmesh {

std::string* find_payload_field(pb::Message& message) {
  if (!message.has_delivery()) return nullptr;
  pb::DeliveryMessage& body = *message.mutable_delivery();
  if (body.has_chunk_push()) return body.mutable_chunk_push()->mutable_payload();
  if (body.has_push()) return body.mutable_push()->mutable_segment()->mutable_body();
  if (body.has_fetch_reply()) return body.mutable_fetch_reply()->mutable_segment()->mutable_body();
  return nullptr;
}

void inline_payload(SendMessage& send) {
  if (send.payload.get_size() == 0) return;
  std::string* field = find_payload_field(send.message);
  if (field == nullptr) {
    throw Error("internal", "a message without a payload field has a payload of {} bytes",
                send.payload.get_size());
  }
  *field = std::exchange(send.payload, {}).copy_bytes();
}

}  // namespace vmesh
