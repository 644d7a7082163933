// The libFuzzer entry point for the RTMP parser and the normalizer. See docs/broadcasting.md.

#include <array>

#include "rtmp/translator.h"
#include "support/media_samples.h"

// Parses `data` after the handshake, and again inside a session that has started.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const std::string opening = vmesh::test::create_rtmp_opening();
  static const std::array prefixes = {opening.substr(0, 1 + 2 * vmesh::rtmp::kHandshakeSize),
                                      opening + vmesh::test::create_rtmp_media(2)};
  for (const std::string& prefix : prefixes) {
    const std::string bytes = prefix + std::string(reinterpret_cast<const char*>(data), size);
    vmesh::rtmp::Translator translator(1);
    std::string_view input = bytes;
    std::string output;
    try {
      while (const auto message = translator.parse_message(input, output)) {
        if (message->type != vmesh::ingest::kHello) continue;
        translator.encode_message(vmesh::ingest::kReady, "", output);
      }
    } catch (const vmesh::Error&) {
      // A refusal is a correct result.
    }
    std::ignore = translator.finish_input();
  }
  return 0;
}
