#include "url.h"

#include <algorithm>
#include <cstdlib>

namespace vmesh::bench {

Url Url::resolve_reference(std::string_view reference) const {
  Url result{.endpoint = endpoint};
  if (const std::size_t mark = reference.find('?'); mark != std::string_view::npos) {
    result.query = reference.substr(mark + 1);
    reference = reference.substr(0, mark);
  }
  if (const std::size_t scheme_end = reference.find("://"); scheme_end != std::string_view::npos) {
    const bool uses_tls = reference.starts_with("https:");
    const int default_port = uses_tls ? 443 : 80;
    reference.remove_prefix(scheme_end + 3);
    const std::string authority(reference.substr(0, reference.find('/')));
    reference.remove_prefix(authority.size());
    const std::size_t colon = authority.find(':');
    result.endpoint = {authority.substr(0, colon),
                       colon == std::string::npos
                           ? default_port
                           : static_cast<int>(std::strtol(&authority[colon + 1], nullptr, 10)),
                       uses_tls};
  }
  if (!reference.starts_with('/')) result.path = path.substr(0, path.rfind('/') + 1);
  for (; reference.starts_with("../"); reference.remove_prefix(3)) {
    if (result.path.size() > 1)
      result.path.erase(result.path.rfind('/', result.path.size() - 2) + 1);
  }
  result.path += reference;
  return result;
}

Url Url::add_blocking_sequence(std::int64_t sequence) const {
  return {endpoint, path,
          query + (query.empty() ? "" : "&") + "_HLS_msn=" + std::to_string(sequence)};
}

Url Url::add_blocking_part(std::int64_t sequence, std::int64_t index) const {
  Url url = add_blocking_sequence(sequence);
  url.query += "&_HLS_part=" + std::to_string(index);
  return url;
}

std::string_view Url::get_directory_name() const {
  const std::string_view directory = std::string_view(path).substr(0, path.rfind('/'));
  return directory.substr(directory.rfind('/') + 1);
}

Url Url::replace_directory_name(std::string_view name) const {
  const std::size_t size = get_directory_name().size();
  Url url = *this;
  url.path.replace(path.rfind('/') - size, size, name);
  return url;
}

}  // namespace vmesh::bench
