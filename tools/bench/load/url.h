#pragma once

#include <string>
#include <string_view>

#include "connection.h"

namespace vmesh::bench {

struct Url {
  Endpoint endpoint;
  std::string path;
  std::string query;  // Without "?".

  // Resolves an absolute URL, an absolute path or a relative path against this URL.
  [[nodiscard]] Url resolve_reference(std::string_view reference) const;
  // Returns this URL with _HLS_msn=`sequence` added to its query.
  [[nodiscard]] Url add_blocking_sequence(std::int64_t sequence) const;
  // Also adds _HLS_part=`index`.
  [[nodiscard]] Url add_blocking_part(std::int64_t sequence, std::int64_t index) const;
  // Returns the last directory of the path, which names the rendition of a playlist.
  [[nodiscard]] std::string_view get_directory_name() const;
  [[nodiscard]] Url replace_directory_name(std::string_view name) const;
};

}  // namespace vmesh::bench
