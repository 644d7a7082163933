#include "core/error_json.h"

#include <nlohmann/json.hpp>

namespace vmesh {

std::string format_error_json(std::string_view code, std::string_view message,
                              std::optional<bool> retryable) {
  nlohmann::json json = {{"code", code}, {"message", message}};
  if (retryable) json["retryable"] = *retryable;
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace vmesh
