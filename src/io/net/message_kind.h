#pragma once

#include <string>

#include "proto/message.pb.h"

namespace vmesh::net {

// The field of Message.body that is set, or that of the body inside it. Null for an empty message.
using MessageKind = const google::protobuf::FieldDescriptor*;

[[nodiscard]] MessageKind get_message_kind(const pb::Message& message);

// Returns a label such as "log.append_request" or "config".
[[nodiscard]] std::string format_message_kind(MessageKind kind);

}  // namespace vmesh::net
