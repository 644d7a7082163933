#pragma once

// Where SendMessage::payload arrives.

#include <string>

#include "runtime/effects.h"

namespace vmesh {

// Returns the field of `message` that receives a payload, or null if its kind carries none.
[[nodiscard]] std::string* find_payload_field(pb::Message& message);

// Copies send.payload into send.message, for a delivery that bypasses the links.
void inline_payload(SendMessage& send);

}  // namespace vmesh
