#pragma once

#include <string>

#include "core/error.h"

namespace vmesh::test {

// Returns "code: message" of the Error that `function` throws, or "no error".
template <typename Function>
[[nodiscard]] std::string get_error_text(const Function& function) {
  try {
    static_cast<void>(function());
  } catch (const Error& error) {
    return error.what();
  }
  return "no error";
}

}  // namespace vmesh::test
