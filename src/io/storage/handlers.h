#pragma once

#include <functional>

#include "runtime/inputs.h"

namespace vmesh::storage {

// Both may be called on any thread, and must not block or call back into the storage classes.
struct Handlers {
  std::function<void(Input)> on_input;
  std::function<void(Event)> on_event;
};

}  // namespace vmesh::storage
