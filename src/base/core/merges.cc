#include "core/merges.h"

#include <algorithm>

#include "core/channel.h"

namespace vmesh {
namespace {

// Exceeds the number of times that a rendition returned from a pause without either survivor
// learning of it. The source rendition never pauses.
constexpr std::uint32_t kGenerationsPerMerge = 1000;

}  // namespace

const pb::Merge& get_last_merge(const pb::ChannelConfig& config) {
  return config.merges().empty() ? pb::Merge::default_instance() : *config.merges().rbegin();
}

Epoch get_first_epoch(const pb::ChannelConfig& config) {
  return std::max<Epoch>(get_initial_epoch(config), get_last_merge(config).epoch());
}

bool is_session_open_at_merge(const pb::ChannelConfig& config, Epoch epoch,
                              const pb::FrameState& state) {
  return state.open() && epoch < get_last_merge(config).epoch();
}

std::uint32_t get_generation_offset(const pb::ChannelConfig& config, LogNumber number,
                                    std::uint32_t merge_number) {
  const auto merge = std::ranges::find(config.merges(), merge_number, &pb::Merge::number);
  return (number == kSourceLog ? merge_number : merge_number * kGenerationsPerMerge) +
         (merge != config.merges().end() ? merge->generation_offset() : 0);
}

std::uint32_t get_name_generation(const pb::ChannelConfig& config, LogNumber number,
                                  const pb::Checkpoint& checkpoint, std::uint32_t merge_number) {
  return checkpoint.generation() + checkpoint.broadcast().number() +
         get_generation_offset(config, number, merge_number);
}

std::uint32_t get_source_generation(const pb::ChannelConfig& config,
                                    const pb::LiveEdge& live_edge) {
  return live_edge.broadcast().number() +
         get_generation_offset(config, kSourceLog, live_edge.merge_number());
}

std::uint32_t get_merge_number(const pb::ChannelConfig& config, LogNumber number, Epoch epoch,
                               MediaId next_part) {
  for (const pb::Merge& merge : config.merges()) {
    const pb::MergedLog& log = merge.logs(static_cast<int>(number));
    if (epoch < merge.epoch() &&
        next_part <= MediaId(log.first_renamed_sequence(), log.saved_part_count())) {
      return merge.number() - 1;
    }
  }
  return get_last_merge(config).number();
}

bool is_renamed_segment(const pb::ChannelConfig& config, LogNumber number, std::uint32_t generation,
                        Sequence sequence) {
  return std::ranges::any_of(config.merges(), [&](const pb::Merge& merge) {
    return generation < get_generation_offset(config, number, merge.number()) &&
           sequence >= merge.logs(static_cast<int>(number)).first_renamed_sequence();
  });
}

std::optional<std::uint32_t> resolve_generation(const pb::ChannelConfig& config, LogNumber number,
                                                std::uint32_t generation, MediaId media_id) {
  for (const pb::Merge& merge : config.merges()) {
    const pb::MergedLog& log = merge.logs(static_cast<int>(number));
    const std::uint32_t offset = get_generation_offset(config, number, merge.number());
    if (generation >= offset || media_id.sequence < log.first_renamed_sequence()) continue;
    if (media_id >= MediaId(log.first_renamed_sequence(), log.saved_part_count())) {
      return std::nullopt;
    }
    generation += offset - get_generation_offset(config, number, merge.number() - 1);
  }
  return generation;
}

}  // namespace vmesh
