#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "proto/media.pb.h"

namespace vmesh::source {

struct Picture {
  std::string data;  // NAL units with 4-byte lengths.
  bool is_idr = false;
  std::optional<pb::VideoConfig> config;  // Set on an IDR picture whose SPS and PPS are known.
};

// Converts H.264 access units to one form, and tracks their parameter sets. Methods throw
// Error("bad_message").
class H264Reader {
 public:
  // `bytes` is an avcC record, or parameter sets in Annex B form.
  void set_configuration(std::string_view bytes);

  // `bytes` has NAL lengths of the configured size, or start codes. Delimiters and filler are
  // removed, and so are parameter sets unless they change inside a GOP. Returns nothing if there is
  // no slice.
  [[nodiscard]] std::optional<Picture> read_picture(std::string_view bytes);

 private:
  // Returns true if `unit` differs from the stored set with its id.
  bool store_parameter_set(std::string_view unit);
  [[nodiscard]] std::optional<pb::VideoConfig> create_config() const;

  std::size_t length_size_ = 0;  // 0 without an avcC record.
  std::string sps_;
  std::map<std::uint32_t, std::string> pps_by_id_;
};

}  // namespace vmesh::source
