#include "host/node_config.h"

#include <gmock/gmock.h>

#include "support/error_text.h"
#include "support/temporary_directory.h"

namespace vmesh::node {
namespace {

using testing::HasSubstr;

constexpr std::string_view kMinimalConfig = R"(id = "c1-n1"
cabinet = "c1"
data_directory = "data"
credentials_directory = "credentials"
controllers = [{id = "c1-controller", host = "127.77.1.251"}]
)";

NodeConfig parse_config(std::string_view extra_lines, TomlTable::Overrides overrides = {}) {
  return read_node_config(TomlTable::parse_text(std::string(kMinimalConfig).append(extra_lines),
                                                "/etc/vmesh/node.toml", std::move(overrides)));
}

TEST(NodeConfigTest, DefaultsToLoopbackWithoutFaultInjection) {
  const NodeConfig config = parse_config("");
  EXPECT_EQ(config.process.bind_host, "127.0.0.1");
  EXPECT_FALSE(config.process.allow_fault_injection);
  EXPECT_EQ(config.process.data_directory, "/etc/vmesh/data");
  EXPECT_EQ(config.settings.lease_duration, 660ms);
  EXPECT_EQ(config.settings.self.uplink_bps(), 10'000'000'000);
  EXPECT_EQ(config.settings.controllers.at(0).peer_port(), 7100);
}

TEST(NodeConfigTest, FlagsOverrideTheFile) {
  const NodeConfig config =
      parse_config("cores = 2\nretention = \"1.5m\"\nhttp_port = 1",
                   {{"http_port", "81"}, {"data_directory", "other"}, {"cache_mib", "3"}});
  EXPECT_EQ(config.settings.self.cores(), 2.0);
  EXPECT_EQ(config.settings.self.default_retention_ms(), 90'000);
  EXPECT_EQ(config.settings.self.http_port(), 81);
  EXPECT_EQ(config.settings.cache_bytes, 3 << 20);
  EXPECT_EQ(config.process.data_directory, "other");
}

TEST(NodeConfigTest, DefaultsShrinkWithASmallDiskAndUplink) {
  const NodeConfig config = parse_config("storage_limit_mib = 64\nuplink_mbps = 100");
  EXPECT_EQ(config.settings.disk_reserve_bytes, 8 << 20);
  EXPECT_EQ(config.settings.wal_file_bytes, 4 << 20);
  EXPECT_EQ(config.settings.repair_bytes_per_second, 2 << 20);
}

TEST(NodeConfigTest, ErrorNamesFileKeyAndExpectedValue) {
  for (const auto& [line, expected] :
       {std::pair{"http_port = 70000", ": http_port is 70000, expected an integer from 1 to 65535"},
        {"lease_duration = 700", ": lease_duration is 700, expected a positive duration"},
        {"lease_duration = '100ms'", ": lease_duration is '100ms', expected at least 3 times"},
        {"chunk_duration = '2s'", ": progress_timeout is"},
        {"cores = nan", ": cores is nan, expected a number from"},
        {"host = '0.0.0.0'", ": advertise_host is missing, expected the address"},
        {"host = 'edge-7'", ": host is 'edge-7', expected an IP address"},
        {"log_level = 'all'", ": log_level is 'all', expected one of \"info\""},
        {"storage_limit_mib = 1", ": storage_limit_mib is 1, expected 0, or more than"},
        {"rtmp_port = 7000", ": rtmp_port is 7000, expected another port than ingest_port"},
        {"srt_port = 7100", ": srt_port is 7100, expected another port than peer_port"},
        {"htp_port = 1", ": unknown key htp_port, expected one of"},
        {"slot = '1'", ": slot is '1', expected an integer from 0 to 65535, without quotes"},
        {"slot = ", ":6:"}}) {
    EXPECT_THAT(test::get_error_text([text = line] { return parse_config(text); }),
                HasSubstr(std::string("bad_config: /etc/vmesh/node.toml") + expected));
  }
}

TEST(NodeConfigTest, SyntaxErrorQuotesTheLineWithoutControlCharacters) {
  EXPECT_THAT(test::get_error_text([] { return parse_config("retention = 60s\r\nslot = 1"); }),
              testing::EndsWith("in the line: retention = 60s "));
}

TEST(NodeConfigTest, ErrorNamesCommandLineForInvalidOverride) {
  EXPECT_THAT(test::get_error_text([] {
                return parse_config("", {{"slot", "1x"}});
              }),
              HasSubstr("command line: slot is \"1x\""));
  EXPECT_THAT(test::get_error_text([] {
                return parse_config("", {{"slots", "1"}});
              }),
              HasSubstr("command line: unknown key slots"));
}

TEST(TomlTableTest, ErrorNamesElementOfArray) {
  auto tables = TomlTable::parse_text("peers = [{}, {port = 1}]", "x.toml").get_tables("peers");
  EXPECT_THAT(test::get_error_text([&] { tables.at(1).reject_unknown_keys(); }),
              HasSubstr("x.toml: unknown key peers[1].port"));
}

TEST(TomlTableTest, ReadsFileWithByteOrderMarkAndCrlf) {
  const test::TemporaryDirectory directory;
  const auto path = directory.get_path() / "node.toml";
  EXPECT_THAT(test::get_error_text([&] { return TomlTable::load_file(path); }),
              HasSubstr("No such file"));
  test::write_file(path, "\xEF\xBB\xBFid = \"a\"\r\nhosts = [\"x\", \"y\"]\r\n");
  TomlTable table = TomlTable::load_file(path);
  EXPECT_EQ(table.get_name("id"), "a");
  EXPECT_THAT(table.get_strings("hosts"), testing::ElementsAre("x", "y"));
}

TEST(DurationTest, ParsesOnlyNumberWithUnit) {
  EXPECT_EQ(parse_duration("700ms"), 700ms);
  EXPECT_EQ(parse_duration("0.3s"), 300ms);
  for (const char* text : {"", "7", "ms", "-1s", "1 s", "1.2.3s", "1e3s", "99999999999h"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
}

}  // namespace
}  // namespace vmesh::node
