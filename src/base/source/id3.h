#pragma once

#include <string>
#include <string_view>

namespace vmesh::source {

// Throws Error("bad_message") unless `bytes` are whole ID3v2 tags, whose frames fit into them.
void check_id3_tags(std::string_view bytes);

// Returns an ID3v2.4 tag with one TXXX frame. Both arguments are UTF-8 without NUL.
[[nodiscard]] std::string create_text_tag(std::string_view description, std::string_view value);

}  // namespace vmesh::source
