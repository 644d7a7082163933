#include "core/parts.h"

#include "core/digest.h"

namespace vmesh {

std::size_t get_parts_size(const pb::SegmentInfo& info, PartIndex count) {
  std::size_t size = 0;
  for (PartIndex index = 0; index < count; ++index)
    size += info.parts(static_cast<int>(index)).size();
  return size;
}

namespace {

std::shared_ptr<pb::Segment> create_named_part(MediaId media_id, std::uint32_t generation,
                                               std::string body) {
  auto part = std::make_shared<pb::Segment>();
  pb::SegmentInfo& info = *part->mutable_info();
  info.set_generation(generation);
  set_media_id(info, media_id);
  info.set_digest(compute_digest(body));
  part->set_body(std::move(body));
  return part;
}

}  // namespace

std::shared_ptr<pb::Segment> create_part(MediaId media_id, std::string body) {
  return create_named_part(media_id, 0, std::move(body));
}

std::shared_ptr<const pb::Segment> extract_part(const pb::Segment& segment, PartIndex index) {
  const pb::SegmentInfo& info = segment.info();
  if (index >= static_cast<PartIndex>(info.parts_size())) return nullptr;
  const std::size_t offset = info.parts_offset() + get_parts_size(info, index);
  if (offset > segment.body().size()) return nullptr;
  auto part =
      create_named_part({info.sequence(), index}, info.generation(),
                        segment.body().substr(offset, info.parts(static_cast<int>(index)).size()));
  if (info.has_policy_version()) {
    *part->mutable_info()->mutable_policy_version() = info.policy_version();
  }
  return part;
}

}  // namespace vmesh
