#include "delivery/admission/admission_token.h"

#include <fmt/core.h>

namespace vmesh::delivery {

std::string format_admission_token(const pb::ChannelConfig& config) {
  return fmt::format("admitted={:08x}", static_cast<std::uint32_t>(config.id()));
}

bool has_admission_token(std::string_view query, const pb::ChannelConfig& config) {
  return !query.empty() &&
         fmt::format("&{}&", query).find(fmt::format("&{}&", format_admission_token(config))) !=
             std::string::npos;
}

}  // namespace vmesh::delivery
