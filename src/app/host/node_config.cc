#include "host/node_config.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <utility>

#include "core/channel.h"
#include "core/delivery_port.h"
#include "core/host.h"
#include "security/secret.h"

namespace vmesh::node {
namespace {

constexpr std::int64_t kMaxMebibytes = std::int64_t{1} << 30;
constexpr std::int64_t kMaxThreadCount = 256;

std::uint64_t read_mebibytes(TomlTable& table, std::string_view key, std::uint64_t default_bytes,
                             std::int64_t minimum) {
  const auto default_value = static_cast<std::int64_t>(default_bytes >> 20);
  return static_cast<std::uint64_t>(table.get_integer(key, default_value, minimum, kMaxMebibytes))
         << 20;
}

std::string read_optional_name(TomlTable& table, std::string_view key) {
  return table.get_string(key, "").empty() ? std::string() : table.get_name(key);
}

void read_node_info(TomlTable& table, pb::NodeInfo& self) {
  self.set_zone(read_optional_name(table, "zone"));
  self.set_region(read_optional_name(table, "region"));
  self.set_slot(static_cast<std::uint32_t>(table.get_integer("slot", 0, 0, 65535)));
  self.set_delivery_port(table.get_port("delivery_port", get_delivery_port(self)));
  self.set_http_port(table.get_port("http_port", 8080));
  self.set_https_port(table.get_port("https_port", 8443));
  self.set_ingest_port(table.get_port("ingest_port", 7000));
  self.set_rtmp_port(table.get_port("rtmp_port", 1935));
  self.set_srt_port(table.get_port("srt_port", 9000));
  self.set_ingest_tls_port(table.get_port("ingest_tls_port", 7443));
  self.set_rtmps_port(table.get_port("rtmps_port", 1936));
  self.set_public_host(table.get_string("public_host", ""));
  if (!self.public_host().empty() && !is_valid_host(self.public_host())) {
    table.reject_value("public_host", "a DNS name or an IP address, without a scheme or port");
  }
  self.set_cores(table.get_number("cores", 4.0, 0.01, 1024));
  self.set_uplink_bps(
      static_cast<std::uint64_t>(table.get_number("uplink_mbps", 10'000, 0.1, 1e7) * 1e6));
}

std::vector<pb::NodeInfo> read_controllers(TomlTable& table) {
  std::vector<pb::NodeInfo> controllers;
  for (TomlTable& entry : table.get_tables("controllers")) {
    pb::NodeInfo controller;
    controller.set_id(entry.get_name("id"));
    controller.set_host(read_ip_address(entry, "host"));
    controller.set_peer_port(entry.get_port("peer_port", 7100));
    entry.reject_unknown_keys();
    if (std::any_of(controllers.begin(), controllers.end(),
                    [&](const pb::NodeInfo& other) { return other.id() == controller.id(); })) {
      entry.reject_value("id", "an id that no other controller has");
    }
    controllers.push_back(std::move(controller));
  }
  return controllers;
}

security::CredentialPaths read_https_paths(TomlTable& table) {
  security::CredentialPaths paths{table.get_path("https_certificate_file"),
                                  table.get_path("https_private_key_file")};
  if (paths.certificate_file.empty() != paths.private_key_file.empty()) {
    table.reject_value("https_private_key_file",
                       "a path if and only if https_certificate_file is set");
  }
  return paths;
}

void read_durations(TomlTable& table, Settings& settings) {
  static constexpr std::array kFields{
      std::pair{"lease_duration", &Settings::lease_duration},
      std::pair{"heartbeat_interval", &Settings::heartbeat_interval},
      std::pair{"progress_timeout", &Settings::progress_timeout},
      std::pair{"frame_batch_duration", &Settings::frame_batch_duration},
      std::pair{"session_timeout", &Settings::session_timeout},
      std::pair{"max_backfill_lag", &Settings::max_backfill_lag}};
  for (const auto& [key, field] : kFields) {
    settings.*field = table.get_duration(key, settings.*field);
  }
  settings.self.set_default_retention_ms(table.get_duration("retention", kDefaultRetention) / 1ms);
  if (settings.lease_duration < 3 * settings.heartbeat_interval) {
    table.reject_value("lease_duration", fmt::format("at least 3 times heartbeat_interval ({}ms)",
                                                     settings.heartbeat_interval / 1ms));
  }
  // A primary shows progress only by appending a chunk.
  settings.chunk_duration = table.get_duration(
      "chunk_duration", std::min(settings.chunk_duration, settings.progress_timeout / 3));
  if (settings.progress_timeout < 2 * settings.chunk_duration) {
    table.reject_value("progress_timeout", fmt::format("at least 2 times chunk_duration ({}ms)",
                                                       settings.chunk_duration / 1ms));
  }
}

void check_distinct_ports(const TomlTable& table,
                          std::initializer_list<std::pair<std::string_view, std::uint32_t>> ports) {
  std::map<std::uint32_t, std::string_view> keys_by_port;
  for (const auto& [key, port] : ports) {
    const auto [entry, is_new] = keys_by_port.emplace(port, key);
    if (port == 0 || is_new) continue;
    table.reject_value(key, fmt::format("another port than {} ({})", entry->second, port));
  }
}

// Lowers the defaults that would take most of a small disk or uplink.
void scale_defaults(std::uint64_t storage_limit_bytes, Settings& settings) {
  const auto lower_value = [](std::uint64_t& byte_count, std::uint64_t limit) {
    byte_count = std::min(byte_count, std::max<std::uint64_t>(limit, 1 << 20));
  };
  lower_value(settings.repair_bytes_per_second, settings.self.uplink_bps() / 8 / 4);
  if (storage_limit_bytes == 0) return;
  lower_value(settings.disk_reserve_bytes, storage_limit_bytes / 8);
  lower_value(settings.wal_file_bytes, storage_limit_bytes / 16);
}

}  // namespace

NodeConfig read_node_config(TomlTable table) {
  NodeConfig config{.process = read_process_config(table)};
  Settings& settings = config.settings;
  settings.self = config.process.self;
  read_node_info(table, settings.self);
  settings.controllers = read_controllers(table);
  settings.srt_gateway_secret = security::generate_secret();
  read_durations(table, settings);
  config.storage_limit_bytes = read_mebibytes(table, "storage_limit_mib", 0, 0);
  scale_defaults(config.storage_limit_bytes, settings);
  settings.cache_bytes = read_mebibytes(table, "cache_mib", settings.cache_bytes, 1);
  settings.wal_file_bytes = read_mebibytes(table, "wal_file_mib", settings.wal_file_bytes, 1);
  settings.disk_reserve_bytes =
      read_mebibytes(table, "disk_reserve_mib", settings.disk_reserve_bytes, 1);
  settings.repair_bytes_per_second =
      read_mebibytes(table, "repair_mib_per_second", settings.repair_bytes_per_second, 1);

  // Viewers fetch in bursts, during which a thread per core would starve the encoders.
  const auto thread_count = static_cast<std::int64_t>(std::ceil(settings.self.cores() / 2));
  config.http_thread_count = static_cast<std::size_t>(table.get_integer(
      "http_threads", std::min(thread_count, kMaxThreadCount), 1, kMaxThreadCount));
  config.https_paths = read_https_paths(table);
  if (config.https_paths.certificate_file.empty()) {
    settings.self.clear_https_port();
    settings.self.clear_ingest_tls_port();
    settings.self.clear_rtmps_port();
  }
  config.requires_encrypted_ingest = table.get_boolean("require_encrypted_ingest", false);
  if (config.requires_encrypted_ingest) {
    settings.self.clear_ingest_port();
    settings.self.clear_rtmp_port();
  }
  const pb::NodeInfo& self = settings.self;
  check_distinct_ports(table, {{"peer_port", self.peer_port()},
                               {"srt_port", self.srt_port()},
                               {"delivery_port", self.delivery_port()}});
  check_distinct_ports(table, {{"admin_port", self.admin_port()},
                               {"http_port", self.http_port()},
                               {"https_port", self.https_port()},
                               {"ingest_port", self.ingest_port()},
                               {"ingest_tls_port", self.ingest_tls_port()},
                               {"rtmp_port", self.rtmp_port()},
                               {"rtmps_port", self.rtmps_port()}});
  config.congestion_control = table.get_string("congestion_control", "");
  if (table.get_choice("encoder_cost_mode", {"cpu", "timer"}) == "timer") {
    config.encoder_cost_mode = codec::CostMode::kTimer;
  }
  table.reject_unknown_keys();
  if (settings.controllers.empty()) {
    table.reject_value("controllers", "at least one {id, host, peer_port}");
  }
  if (config.storage_limit_bytes != 0 &&
      config.storage_limit_bytes <= settings.disk_reserve_bytes) {
    table.reject_value("storage_limit_mib", fmt::format("0, or more than disk_reserve_mib ({})",
                                                        settings.disk_reserve_bytes >> 20));
  }
  return config;
}

}  // namespace vmesh::node
