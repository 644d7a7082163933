#include "system/toml_file.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <fstream>
#include <set>
#include <sstream>
#include <system_error>
#include <type_traits>

#include "core/channel.h"
#include "core/error.h"

namespace vmesh {
namespace {

constexpr std::size_t kMaxFileSize = std::size_t{1} << 20;

template <typename Value>
std::optional<Value> parse_value(std::string_view text) {
  if constexpr (std::is_same_v<Value, std::string>) {
    return std::string(text);
  } else if constexpr (std::is_same_v<Value, bool>) {
    if (text != "true" && text != "false") return std::nullopt;
    return text == "true";
  } else {
    Value value{};
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
    if (error != std::errc{} || end != text.data() + text.size()) return std::nullopt;
    return value;
  }
}

// `line_number` starts at 1.
std::string get_line(std::string_view text, std::size_t line_number) {
  std::istringstream stream{std::string(text)};
  std::string line;
  for (std::size_t index = 0; index < line_number; ++index) std::getline(stream, line);
  return line;
}

std::string replace_control_characters(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char character) { return character < ' '; }, ' ');
  return text;
}

}  // namespace

std::optional<Duration> parse_duration(std::string_view text) {
  constexpr std::array<std::pair<std::string_view, double>, 5> kUnits{
      {{"us", 1e3}, {"ms", 1e6}, {"s", 1e9}, {"m", 60e9}, {"h", 3600e9}}};
  constexpr double kMaxNanoseconds = 365 * 24 * 3600e9;
  const auto unit_offset = std::min(text.find_first_not_of("0123456789."), text.size());
  const auto number = parse_value<double>(text.substr(0, unit_offset));
  for (const auto& [unit, nanoseconds] : kUnits) {
    if (number && text.substr(unit_offset) == unit && *number * nanoseconds <= kMaxNanoseconds) {
      return std::chrono::round<Duration>(
          std::chrono::duration<double, std::nano>(*number * nanoseconds));
    }
  }
  return std::nullopt;
}

struct TomlTable::State {
  std::filesystem::path path;
  std::string key_prefix;
  toml::table table;
  Overrides overrides;
  std::set<std::string, std::less<>> known_keys;

  // Returns the end of an error message about `key`, whose type is not a string.
  [[nodiscard]] std::string_view get_quote_hint(std::string_view key) const {
    return table[key].is_string() && !overrides.contains(key) ? ", without quotes" : "";
  }

  // Returns nothing if the key is absent and has no default, or has a value of another type.
  template <typename Value>
  std::optional<Value> get_value(std::string_view key, std::optional<Value> default_value) {
    known_keys.emplace(key);
    if (const auto entry = overrides.find(key); entry != overrides.end()) {
      return parse_value<Value>(entry->second);
    }
    const toml::node* node = table.get(key);
    if (node == nullptr) return default_value;
    if constexpr (std::is_same_v<Value, double>) return node->value<double>();
    return node->value_exact<Value>();
  }
};

TomlTable TomlTable::load_file(const std::filesystem::path& path, Overrides overrides) {
  if (path.empty()) return parse_text("", path, std::move(overrides));
  std::ifstream stream(path, std::ios::binary);
  std::string text;
  std::array<char, 4096> buffer{};
  while (stream && text.size() <= kMaxFileSize) {
    stream.read(buffer.data(), buffer.size());
    text.append(buffer.data(), static_cast<std::size_t>(stream.gcount()));
  }
  if (text.size() > kMaxFileSize) {
    throw Error("bad_config", "{} exceeds the limit of {} bytes", path.string(), kMaxFileSize);
  }
  if (!stream.eof()) {
    throw Error("bad_config", "cannot read {}: {}", path.string(),
                std::generic_category().message(errno));
  }
  return parse_text(text, path, std::move(overrides));
}

TomlTable TomlTable::parse_text(std::string_view text, const std::filesystem::path& path,
                                Overrides overrides) {
  try {
    return TomlTable(std::make_shared<State>(
        State{.path = path, .table = toml::parse(text), .overrides = std::move(overrides)}));
  } catch (const toml::parse_error& error) {
    const toml::source_position position = error.source().begin;
    const std::string cause =
        fmt::format("{}, in the line: {:.100}", error.description(), get_line(text, position.line));
    throw Error("bad_config", "{}:{}:{}: {}", path.string(), position.line, position.column,
                replace_control_characters(cause));
  }
}

std::string TomlTable::get_string(std::string_view key, std::optional<std::string> default_value) {
  auto value = state_->get_value(key, std::move(default_value));
  if (!value) reject_value(key, "a string");
  return *value;
}

std::string TomlTable::get_name(std::string_view key) {
  auto value = state_->get_value<std::string>(key, {});
  if (!value || !is_valid_name(*value)) {
    reject_value(key, fmt::format("a string that matches {}", kNamePattern));
  }
  return *value;
}

std::string TomlTable::get_choice(std::string_view key,
                                  std::initializer_list<std::string_view> choices) {
  auto value = state_->get_value<std::string>(key, std::string(*choices.begin()));
  if (!value || std::find(choices.begin(), choices.end(), *value) == choices.end()) {
    reject_value(key, fmt::format("one of \"{}\"", fmt::join(choices, "\", \"")));
  }
  return *value;
}

std::filesystem::path TomlTable::get_path(std::string_view key) {
  std::filesystem::path value = get_string(key, "");
  if (value.empty() || state_->overrides.contains(key)) return value;
  return state_->path.parent_path() / value;
}

bool TomlTable::get_boolean(std::string_view key, bool default_value) {
  const auto value = state_->get_value<bool>(key, default_value);
  if (!value) reject_value(key, fmt::format("true or false{}", state_->get_quote_hint(key)));
  return *value;
}

std::int64_t TomlTable::get_integer(std::string_view key, std::int64_t default_value,
                                    std::int64_t minimum, std::int64_t maximum) {
  const auto value = state_->get_value<std::int64_t>(key, default_value);
  if (!value || *value < minimum || *value > maximum) {
    reject_value(key, fmt::format("an integer from {} to {}{}", minimum, maximum,
                                  state_->get_quote_hint(key)));
  }
  return *value;
}

std::uint16_t TomlTable::get_port(std::string_view key, std::uint16_t default_value) {
  return static_cast<std::uint16_t>(get_integer(key, default_value, 1, 65535));
}

double TomlTable::get_number(std::string_view key, double default_value, double minimum,
                             double maximum) {
  const auto value = state_->get_value<double>(key, default_value);
  if (value && *value >= minimum && *value <= maximum) return *value;
  reject_value(
      key, fmt::format("a number from {} to {}{}", minimum, maximum, state_->get_quote_hint(key)));
}

Duration TomlTable::get_duration(std::string_view key, Duration default_value) {
  const auto text = state_->get_value<std::string>(key, {});
  if (!text && !state_->table.contains(key)) return default_value;
  const auto value = parse_duration(text.value_or(""));
  if (!value || *value <= Duration::zero()) {
    reject_value(key, R"(a positive duration such as "700ms" or "10s")");
  }
  return *value;
}

std::vector<std::string> TomlTable::get_strings(std::string_view key) {
  state_->known_keys.emplace(key);
  std::vector<std::string> values;
  if (const auto entry = state_->overrides.find(key); entry != state_->overrides.end()) {
    std::istringstream stream(entry->second);
    for (std::string value; std::getline(stream, value, ',');) values.push_back(value);
    return values;
  }
  if (!state_->table.contains(key)) return values;
  const toml::array* array = state_->table[key].as_array();
  if (array == nullptr) reject_value(key, "an array of strings");
  for (const toml::node& element : *array) {
    if (!element.is_string()) reject_value(key, "an array of strings");
    values.push_back(element.as_string()->get());
  }
  return values;
}

std::vector<TomlTable> TomlTable::get_tables(std::string_view key) {
  state_->known_keys.emplace(key);
  if (state_->overrides.contains(key)) reject_value(key, "an array of tables in the file");
  std::vector<TomlTable> tables;
  if (!state_->table.contains(key)) return tables;
  toml::array* array = state_->table[key].as_array();
  if (array == nullptr) reject_value(key, "an array of tables");
  for (const toml::node& element : *array) {
    if (!element.is_table()) reject_value(key, "an array of tables");
    tables.push_back(TomlTable(std::make_shared<State>(
        State{.path = state_->path,
              .key_prefix = fmt::format("{}{}[{}].", state_->key_prefix, key, tables.size()),
              .table = *element.as_table()})));
  }
  return tables;
}

void TomlTable::reject_unknown_keys() const {
  const auto check_key = [this](const std::string& source, std::string_view key) {
    if (state_->known_keys.contains(key)) return;
    throw Error("bad_config", "{}: unknown key {}{}, expected one of {}", source,
                state_->key_prefix, key, fmt::join(state_->known_keys, ", "));
  };
  for (const auto& [key, value] : state_->table) check_key(state_->path.string(), key.str());
  for (const auto& [key, value] : state_->overrides) check_key("command line", key);
}

void TomlTable::reject_value(std::string_view key, std::string_view expected) const {
  std::string source = state_->path.empty() ? "command line" : state_->path.string();
  std::ostringstream actual;
  if (const auto entry = state_->overrides.find(key); entry != state_->overrides.end()) {
    source = "command line";
    actual << '"' << entry->second << '"';
  } else if (state_->table.contains(key)) {
    actual << state_->table[key];
  } else {
    actual << "missing";
  }
  throw Error("bad_config", "{}: {}{} is {}, expected {}", source, state_->key_prefix, key,
              actual.str(), expected);
}

}  // namespace vmesh
