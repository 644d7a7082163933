#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "net/ingest_framing.h"

namespace vmesh::net {

// Converts between the bytes of one broadcaster connection and native ingest messages. Performs no
// I/O. Bytes for the client are appended to `output`.
class IngestTranslator {
 public:
  virtual ~IngestTranslator() = default;

  // Removes bytes from the front of `input` until a message is complete, `input` is empty, or the
  // call yields. Throws Error, after which it is not called again.
  [[nodiscard]] virtual std::optional<FramedMessage> parse_message(std::string_view& input,
                                                                   std::string& output) = 0;
  // True if the last parse_message returned nothing only to bound its work. The next call then
  // continues, even if `input` is empty.
  [[nodiscard]] virtual bool has_yielded() const { return false; }
  virtual void encode_message(std::uint8_t type, std::string_view body, std::string& output) = 0;
  // Returns the messages that the end of the connection implies.
  [[nodiscard]] virtual std::vector<FramedMessage> finish_input() { return {}; }
  // Names what the client must send to open a session.
  [[nodiscard]] virtual std::string_view get_opening_name() const = 0;
};

class NativeTranslator : public IngestTranslator {
 public:
  std::optional<FramedMessage> parse_message(std::string_view& input, std::string&) override {
    return parser_.parse_message(input);
  }
  void encode_message(std::uint8_t type, std::string_view body, std::string& output) override {
    output += encode_ingest_message(type, body);
  }
  [[nodiscard]] std::string_view get_opening_name() const override { return "HELLO"; }

 private:
  IngestParser parser_{1 + ingest::kMaxHelloSize};  // The length includes the type.
};

}  // namespace vmesh::net
