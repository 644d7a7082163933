#include "destination/s3_settings.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <cstdlib>
#include <fstream>
#include <regex>

#include "core/error.h"

namespace vmesh::destination {
namespace {

std::string read_variable(const char* name, const std::string& fallback = {}) {
  const char* value = std::getenv(name);
  return value != nullptr && *value != '\0' ? value : fallback;
}

std::string get_profile() { return read_variable("AWS_PROFILE", "default"); }

// Returns the value of `key` under [section], or an empty string. The files allow indented
// sub-settings, which repeat keys, so a strict INI parser rejects them.
std::string read_setting(const std::string& path, const std::string& section,
                         std::string_view key) {
  std::ifstream file(path);
  bool is_in_section = false;
  for (std::string line; std::getline(file, line);) {
    boost::trim_right(line);
    if (line.starts_with('[')) is_in_section = line == '[' + section + ']';
    const std::size_t separator = line.find('=');
    if (is_in_section && separator != std::string::npos &&
        boost::trim_right_copy(line.substr(0, separator)) == key) {
      return boost::trim_copy(line.substr(separator + 1));
    }
  }
  return {};
}

std::string read_config_setting(std::string_view key) {
  return read_setting(read_variable("AWS_CONFIG_FILE", read_variable("HOME") + "/.aws/config"),
                      get_profile() == "default" ? "default" : "profile " + get_profile(), key);
}

void check_pattern(std::string_view parameter, const std::string& value, const char* pattern,
                   std::string_view expected) {
  if (value.size() <= 1024 && std::regex_match(value, std::regex(pattern))) return;
  throw Error("bad_destination", "{}={:?}, expected {}", parameter, value.substr(0, 200), expected);
}

}  // namespace

S3Settings read_s3_settings(const std::string& url, std::string endpoint) {
  const std::string path = url.substr(std::string_view("s3://").size());
  const std::string bucket = path.substr(0, path.find('/'));
  check_pattern("bucket", bucket, "[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]",
                "3 to 63 lower-case letters, digits, dots and hyphens");
  S3Settings settings;
  settings.prefix = boost::trim_copy_if(path.substr(bucket.size()), boost::is_any_of("/"));
  if (!settings.prefix.empty()) settings.prefix += '/';
  check_pattern("prefix", settings.prefix, R"(((?!\.\.?/)[^/\x00-\x1f]+/)*)",
                R"(no control character, and no component that is empty, "." or "..")");
  settings.region = read_variable(
      "AWS_REGION", read_variable("AWS_DEFAULT_REGION", read_config_setting("region")));
  if (settings.region.empty()) settings.region = "us-east-1";
  check_pattern("region", settings.region, "[A-Za-z0-9_-]{1,64}", "a name such as eu-west-1");
  settings.ca_file = read_variable("AWS_CA_BUNDLE");
  if (endpoint.empty()) {
    endpoint =
        read_variable("AWS_ENDPOINT_URL_S3",
                      read_variable("AWS_ENDPOINT_URL", read_config_setting("endpoint_url")));
  }
  if (!endpoint.empty()) {
    check_pattern("endpoint", endpoint, R"(https?://([\w.-]+|\[[0-9a-fA-F:.]+\])(:\d{1,5})?/?)",
                  "http://HOST:PORT or https://HOST");
    settings.bucket_url =
        fmt::format("{}{}{}/", endpoint, endpoint.ends_with('/') ? "" : "/", bucket);
  } else if (bucket.find('.') != std::string::npos) {  // AWS's certificate covers one label.
    settings.bucket_url = fmt::format("https://s3.{}.amazonaws.com/{}/", settings.region, bucket);
  } else {
    settings.bucket_url = fmt::format("https://{}.s3.{}.amazonaws.com/", bucket, settings.region);
  }
  return settings;
}

S3Credentials read_s3_credentials() {
  S3Credentials credentials{read_variable("AWS_ACCESS_KEY_ID"),
                            read_variable("AWS_SECRET_ACCESS_KEY"),
                            read_variable("AWS_SESSION_TOKEN")};
  const std::string path =
      read_variable("AWS_SHARED_CREDENTIALS_FILE", read_variable("HOME") + "/.aws/credentials");
  if (credentials.access_key_id.empty()) {
    credentials = {read_setting(path, get_profile(), "aws_access_key_id"),
                   read_setting(path, get_profile(), "aws_secret_access_key"),
                   read_setting(path, get_profile(), "aws_session_token")};
  }
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    throw Error("bad_destination",
                "S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or profile={:?} in {}",
                get_profile(), path);
  }
  if (std::ranges::any_of(credentials.access_key_id + credentials.session_token,
                          [](unsigned char character) { return character <= ' '; })) {
    throw Error("bad_destination", "the access key id or the session token has white space");
  }
  return credentials;
}

std::string encode_uri(std::string_view text, std::string_view kept) {
  std::string result;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    const bool is_kept = (byte < 0x80 && std::isalnum(byte) != 0) ||
                         std::string_view("-._~").find(character) != std::string_view::npos ||
                         kept.find(character) != std::string_view::npos;
    result += is_kept ? std::string(1, character) : fmt::format("%{:02X}", byte);
  }
  return result;
}

}  // namespace vmesh::destination
