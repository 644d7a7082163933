#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <string>
#include <utility>

namespace vmesh {

// A failure with a stable code. what() returns "code: message".
class Error : public std::runtime_error {
 public:
  template <typename... Arguments>
  Error(std::string code, fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(code + ": " +
                           fmt::format(format, std::forward<Arguments>(arguments)...)),
        code_(std::move(code)) {}

  [[nodiscard]] const std::string& get_code() const { return code_; }
  [[nodiscard]] std::string get_message() const {
    return std::string(what()).substr(code_.size() + 2);
  }

 private:
  std::string code_;
};

}  // namespace vmesh
