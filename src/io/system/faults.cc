#include "system/faults.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/ip/address.hpp>
#include <nlohmann/json.hpp>

#include "core/error.h"

namespace vmesh::net {
namespace {

using Json = nlohmann::json;

constexpr std::size_t kMaxBodySize = std::size_t{64} << 10;

void check_fields(const Json& object, std::string_view name,
                  std::initializer_list<std::string_view> fields) {
  if (!object.is_object()) throw Error("bad_request", "{} must be a JSON object", name);
  for (const auto& item : object.items()) {
    if (std::find(fields.begin(), fields.end(), item.key()) == fields.end()) {
      throw Error("bad_request", "unknown field {} in {}, expected one of {}", item.key(), name,
                  fmt::join(fields, ", "));
    }
  }
}

bool get_flag(const Json& object, const char* key) {
  if (!object.contains(key)) return false;
  if (!object[key].is_boolean()) throw Error("bad_request", "{} must be true or false", key);
  return object[key].get<bool>();
}

double get_number(const Json& object, const char* key, double maximum) {
  if (!object.contains(key)) return 0;
  if (!object[key].is_number() || object[key] < 0.0 || object[key] > maximum) {
    throw Error("bad_request", "{} must be a number from 0 to {}", key, maximum);
  }
  return object[key].get<double>();
}

// The first choice is the default.
std::string_view get_choice(const Json& object, const char* key,
                            std::initializer_list<std::string_view> choices) {
  if (!object.contains(key)) return *choices.begin();
  for (const std::string_view choice : choices) {
    if (object[key].is_string() && object[key].get<std::string>() == choice) return choice;
  }
  throw Error("bad_request", "{} must be one of {}", key, fmt::join(choices, ", "));
}

std::set<std::string> parse_hosts(const Json& array) {
  if (!array.is_array()) throw Error("bad_request", "except_hosts must be an array");
  std::set<std::string> hosts;
  for (const Json& host : array) {
    boost::system::error_code error;
    const auto address =
        boost::asio::ip::make_address(host.is_string() ? host.get<std::string>() : "", error);
    if (error) throw Error("bad_request", "each element of except_hosts must be an IP address");
    hosts.insert(address.to_string());
  }
  return hosts;
}

}  // namespace

EmulatedFaults parse_faults(std::string_view json) {
  if (json.size() > kMaxBodySize) {
    throw Error("bad_request", "body_size={}, expected at most {}", json.size(), kMaxBodySize);
  }
  const Json root = Json::parse(json, nullptr, /*allow_exceptions=*/false);
  check_fields(root, "the body", {"isolated", "disk", "hang_encoders"});
  EmulatedFaults faults;
  if (root.contains("isolated")) {
    const Json& isolated = root["isolated"];
    check_fields(isolated, "isolated", {"direction", "except_hosts", "clients"});
    const std::string_view direction = get_choice(isolated, "direction", {"both", "in", "out"});
    faults.drops_inbound = direction != "out";
    faults.drops_outbound = direction != "in";
    faults.freezes_clients = get_flag(isolated, "clients");
    if (isolated.contains("except_hosts")) {
      faults.except_hosts = parse_hosts(isolated["except_hosts"]);
    }
  }
  if (root.contains("disk")) {
    const Json& disk = root["disk"];
    check_fields(disk, "disk", {"full", "iops", "fail_sync", "fail_read"});
    faults.disk_full = get_flag(disk, "full");
    faults.disk_fails_sync = get_flag(disk, "fail_sync");
    faults.disk_fails_read = get_flag(disk, "fail_read");
    faults.disk_iops = static_cast<std::uint32_t>(get_number(disk, "iops", 1e6));
  }
  faults.hangs_encoders = get_flag(root, "hang_encoders");
  return faults;
}

}  // namespace vmesh::net
