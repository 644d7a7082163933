// The libFuzzer entry points. VMESH_FUZZ_TARGET names the target. The last argument is the corpus
// directory, which receives the target's seeds, or an input file to reproduce. Without arguments,
// the program lists the targets.

#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "core/error.h"
#include "fuzz/targets.h"

namespace {

vmesh::test::FuzzTarget find_target() {
  const char* variable = std::getenv("VMESH_FUZZ_TARGET");
  const std::string_view name = variable == nullptr ? "" : variable;
  for (const auto& target : vmesh::test::get_fuzz_targets()) {
    if (target.name == name) return target;
  }
  throw vmesh::Error("bad_argument", "VMESH_FUZZ_TARGET=\"{}\" names no fuzz target", name);
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerInitialize(const int* argument_count, char*** arguments) {
  if (*argument_count == 1) {
    for (const auto& target : vmesh::test::get_fuzz_targets()) fmt::print("{}\n", target.name);
    std::exit(0);
  }
  const std::filesystem::path corpus_directory = (*arguments)[*argument_count - 1];
  if (!std::filesystem::is_directory(corpus_directory)) return 0;
  int index = 0;
  for (const std::string& seed : find_target().create_seeds()) {
    std::ofstream(corpus_directory / fmt::format("seed-{}", index++), std::ios::binary) << seed;
  }
  return 0;
}

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const vmesh::test::FuzzTarget target = find_target();
  try {
    target.run_input({reinterpret_cast<const char*>(data), size});
  } catch (const vmesh::Error&) {
    // A refusal is a correct result.
  }
  return 0;
}
