#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace vmesh::test {

// A parser under test. `run_input` throws vmesh::Error only if the parser refuses the input.
struct FuzzTarget {
  std::string_view name;
  void (*run_input)(std::string_view input);
  std::vector<std::string> (*create_seeds)();  // The parser accepts each of them.
};

[[nodiscard]] std::vector<FuzzTarget> get_fuzz_targets();
// A subset of get_fuzz_targets().
[[nodiscard]] std::vector<FuzzTarget> get_media_fuzz_targets();

}  // namespace vmesh::test
