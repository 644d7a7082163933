#include "net/message_kind.h"

namespace vmesh::net {
namespace {

template <typename Body>
MessageKind find_body_field(const Body& body) {
  return Body::descriptor()->FindFieldByNumber(body.body_case());
}

}  // namespace

MessageKind get_message_kind(const pb::Message& message) {
  if (message.has_log()) return find_body_field(message.log());
  if (message.has_delivery()) return find_body_field(message.delivery());
  if (message.has_control()) return find_body_field(message.control());
  return find_body_field(message);
}

std::string format_message_kind(MessageKind kind) {
  if (kind == nullptr) return "empty";
  const google::protobuf::Descriptor& envelope = *pb::Message::descriptor();
  for (int index = 0; index < envelope.field_count(); ++index) {
    const google::protobuf::FieldDescriptor& field = *envelope.field(index);
    if (field.message_type() == kind->containing_type()) return field.name() + "." + kind->name();
  }
  return kind->name();
}

}  // namespace vmesh::net
