#pragma once

// The files of web/, which the build compiles into the program.

#include <span>
#include <string_view>

namespace vmesh::web {

struct Asset {
  std::string_view name;  // Such as "player.js".
  std::string_view content_type;
  std::string_view digest;  // SHA-256 of `body`, in hexadecimal.
  std::string_view body;
};

[[nodiscard]] std::span<const Asset> get_assets();

}  // namespace vmesh::web
