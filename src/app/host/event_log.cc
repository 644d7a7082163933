#include "host/event_log.h"

#include <fmt/chrono.h>
#include <spdlog/async.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <nlohmann/json.hpp>

#include "core/error.h"

namespace vmesh::node {
namespace {

constexpr std::size_t kQueueLineCount = 2048;
constexpr std::size_t kMaxFileSize = std::size_t{64} << 20;
constexpr std::size_t kRotatedFileCount = 3;

std::string_view get_level_name(Severity severity) {
  if (severity == Severity::kDebug) return "debug";
  return severity == Severity::kInfo ? "info" : "warning";
}

std::string format_wall_time(std::chrono::system_clock::time_point time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:06}Z",
                     fmt::gmtime(std::chrono::system_clock::to_time_t(seconds)),
                     (time - seconds) / 1us);
}

spdlog::sink_ptr create_sink(const std::filesystem::path& path) {
  if (path.empty()) return std::make_shared<spdlog::sinks::stderr_sink_mt>();
  try {
    return std::make_shared<spdlog::sinks::rotating_file_sink_mt>(path.string(), kMaxFileSize,
                                                                  kRotatedFileCount);
  } catch (const spdlog::spdlog_ex& error) {
    throw Error("io_error", "cannot open log_file {}: {}", path.string(), error.what());
  }
}

}  // namespace

std::string format_event(const Event& event, const NodeId& process_id,
                         std::chrono::system_clock::time_point wall_time,
                         MonotonicTime monotonic_time) {
  nlohmann::ordered_json line{{"time", format_wall_time(wall_time)},
                              {"monotonic_ns", monotonic_time.time_since_epoch() / 1ns},
                              {"level", get_level_name(event.severity)},
                              {"node", process_id},
                              {"event", event.name}};
  if (!event.channel.empty()) line["channel"] = event.channel;
  if (!event.rendition.empty()) line["rendition"] = event.rendition;
  if (event.log_id.channel_id != 0) {
    line["channel_id"] = fmt::format("{:016x}", event.log_id.channel_id);
    line["log_number"] = event.log_id.number;
  }
  if (event.epoch != 0) line["epoch"] = event.epoch;
  if (event.sequence) line["sequence"] = *event.sequence;
  if (!event.detail.empty()) line["detail"] = event.detail;
  return line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

EventLog::EventLog(NodeId process_id, const std::filesystem::path& path, Severity minimum_severity)
    : process_id_(std::move(process_id)),
      minimum_severity_(minimum_severity),
      thread_pool_(std::make_shared<spdlog::details::thread_pool>(kQueueLineCount, 1)) {
  logger_ = std::make_shared<spdlog::async_logger>("events", create_sink(path), thread_pool_,
                                                   spdlog::async_overflow_policy::overrun_oldest);
  logger_->set_pattern("%v");
  logger_->flush_on(spdlog::level::info);
}

void EventLog::write_event(const Event& event) {
  if (event.severity < minimum_severity_) return;
  logger_->info(
      format_event(event, process_id_, std::chrono::system_clock::now(), MonotonicClock::now()));
}

std::uint64_t EventLog::get_dropped_line_count() const { return thread_pool_->overrun_counter(); }

}  // namespace vmesh::node
