#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "proto/media.pb.h"
#include "source/reference_tracker.h"
#include "source/sps.h"

namespace vmesh::source {

struct Picture {
  std::string data;  // NAL units with 4-byte lengths.
  // Set if decoding can start here: at an IDR picture or a recovery point whose SPS and PPS are
  // known.
  std::optional<pb::VideoConfig> config;
  bool is_idr = false;
  // Its frame_num is the next one, and it is presented after all previous pictures. False if an
  // intra picture has the previous GOP's first counters, which also continue across missing GOPs.
  bool continues_counters = false;
  bool skips_frame_numbers = false;  // Reference pictures before it are missing.
  bool is_keyframe = false;          // It has `config`, and is an IDR picture or has a new SPS.
  bool is_continuation = false;      // Only `data` is set: further slices of the previous picture.
  std::optional<Field> field;        // Set if `data` is a single field.
  std::optional<pb::Display> orientation;  // From an SEI message since the last keyframe.
};

// True if `data`, NAL units with valid 4-byte lengths, has a slice that refers to another picture.
[[nodiscard]] bool has_predicted_slice(std::string_view data);

// Converts H.264 access units to one form, and tracks their parameter sets. Methods throw Error
// "bad_message" or "unsupported_codec".
class H264Reader {
 public:
  // `bytes` is an avcC record, or parameter sets in Annex B form.
  void set_configuration(std::string_view bytes);

  // `bytes` has NAL lengths of the configured size, or start codes. Delimiters and filler are
  // removed, and so are parameter sets unless they change inside a GOP. A recovery point gets all
  // its parameter sets, as does the keyframe after such a change. Returns nothing if there is no
  // slice, and keeps the units for the next one.
  [[nodiscard]] std::optional<Picture> read_picture(std::string_view bytes);
  // Makes the next recovery point a keyframe.
  void mark_loss();

 private:
  struct ParameterSet {
    std::string unit;
    std::uint32_t sps_id = 0;
  };

  // Returns true if `unit` differs from the stored set with its id.
  bool store_parameter_set(std::string_view unit);
  void extend_prefix(const std::vector<std::string_view>& units);
  // Returns the SPS of `slice`, then its PPSs. Empty if they are unknown.
  [[nodiscard]] std::vector<std::string_view> list_parameter_sets(std::string_view slice) const;
  [[nodiscard]] bool accept_recovery_point(std::optional<std::uint32_t> recovery_frame_count);
  // Sets continues_counters and skips_frame_numbers of `picture`, which starts with `slice`.
  void update_counters(std::string_view slice, const SequenceParameters& sps,
                       bool is_random_access_point, Picture& picture);

  std::size_t length_size_ = 0;  // 0 without an avcC record.
  std::map<std::uint32_t, std::string> sps_by_id_;
  std::map<std::uint32_t, ParameterSet> pps_by_id_;
  std::string active_sps_;           // Of the last keyframe.
  std::vector<std::string> prefix_;  // The units of packets without a slice.
  std::size_t prefix_size_ = 0;
  bool has_changed_sets_ = false;  // Since the last keyframe.
  bool follows_loss_ = false;
  std::optional<std::uint32_t> last_slice_macroblock_;  // first_mb_in_slice of the last slice.
  std::uint32_t remaining_recovery_count_ = 0;
  std::uint32_t reference_frame_number_ = 0;  // Of the last reference picture.
  std::uint32_t max_order_count_ = 0;
  ReferenceTracker reference_tracker_;
  PictureCounters random_access_counters_;  // Of the last IDR picture or recovery point.
  std::optional<pb::Display> orientation_;
};

}  // namespace vmesh::source
