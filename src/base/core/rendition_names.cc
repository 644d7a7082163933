#include "core/rendition_names.h"

#include <fmt/core.h>

#include <charconv>

#include "core/channel.h"

namespace vmesh {
namespace {

std::string append_suffix(const std::string& name, std::uint64_t suffix) {
  return suffix == 1 ? name : fmt::format("{}.{}", name, suffix);
}

std::uint64_t parse_suffix(std::string_view name) {
  const std::size_t separator = name.find('.');
  std::uint64_t suffix = 1;
  if (separator != std::string_view::npos) {
    std::from_chars(name.data() + separator + 1, name.data() + name.size(), suffix);
  }
  return suffix;
}

}  // namespace

std::uint64_t get_name_offset(const pb::ChannelConfig& config) {
  return config.names_include_generation() ? get_first_sequence(config) : Sequence();
}

std::string format_rendition_name(const pb::ChannelConfig& config, LogNumber number,
                                  std::uint32_t generation) {
  return append_suffix(get_rendition(config, number).name(),
                       get_name_offset(config) + generation + 1);
}

bool has_later_generation(const pb::ChannelConfig& config, std::string_view name) {
  return get_generation(parse_suffix(name)) > config.generation();
}

RenditionName parse_rendition_name(const pb::ChannelConfig& config, std::string_view name) {
  const std::uint64_t suffix = parse_suffix(name);
  for (LogNumber number = kSourceLog; number < get_log_count(config) && suffix > 0; ++number) {
    if (name != append_suffix(get_rendition(config, number).name(), suffix)) continue;
    if (suffix <= get_name_offset(config)) return {.is_obsolete = true};
    const std::uint64_t generation = suffix - 1 - get_name_offset(config);
    if (generation < kUnknownGeneration) return {number, static_cast<std::uint32_t>(generation)};
  }
  return {};
}

}  // namespace vmesh
