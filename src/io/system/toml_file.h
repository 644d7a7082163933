#pragma once

#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/time.h"

namespace vmesh {

// Parses a duration such as "700ms" or "1.5s". The units are us, ms, s, m and h. Returns nothing
// if `text` is malformed or exceeds one year.
[[nodiscard]] std::optional<Duration> parse_duration(std::string_view text);

// One table of a TOML configuration file. Every failure throws Error("bad_config") that names the
// file, the key and the expected value. A getter without `default_value` requires its key.
class TomlTable {
 public:
  // Values of command-line flags by key. They take precedence over the file.
  using Overrides = std::map<std::string, std::string, std::less<>>;

  // An empty `path` gives a table with only the overrides.
  [[nodiscard]] static TomlTable load_file(const std::filesystem::path& path,
                                           Overrides overrides = {});
  // `path` appears in errors, and is the base of relative paths.
  [[nodiscard]] static TomlTable parse_text(std::string_view text,
                                            const std::filesystem::path& path,
                                            Overrides overrides = {});

  [[nodiscard]] std::string get_string(std::string_view key,
                                       std::optional<std::string> default_value = {});
  // The value matches kNamePattern.
  [[nodiscard]] std::string get_name(std::string_view key);
  // The first choice is the default.
  [[nodiscard]] std::string get_choice(std::string_view key,
                                       std::initializer_list<std::string_view> choices);
  // A relative path is relative to the file's directory. The default is an empty path.
  [[nodiscard]] std::filesystem::path get_path(std::string_view key);
  [[nodiscard]] bool get_boolean(std::string_view key, bool default_value);
  [[nodiscard]] std::int64_t get_integer(std::string_view key, std::int64_t default_value,
                                         std::int64_t minimum, std::int64_t maximum);
  [[nodiscard]] std::uint16_t get_port(std::string_view key, std::uint16_t default_value);
  [[nodiscard]] double get_number(std::string_view key, double default_value, double minimum,
                                  double maximum);
  // The value is positive.
  [[nodiscard]] Duration get_duration(std::string_view key, Duration default_value);
  // The default of each is an empty array.
  [[nodiscard]] std::vector<std::string> get_strings(std::string_view key);
  [[nodiscard]] std::vector<TomlTable> get_tables(std::string_view key);

  // Throws if this table has a key that no getter asked for.
  void reject_unknown_keys() const;

  // Throws for a value that fails a check of the caller. `expected` completes "expected ...".
  [[noreturn]] void reject_value(std::string_view key, std::string_view expected) const;

 private:
  struct State;
  explicit TomlTable(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

}  // namespace vmesh
