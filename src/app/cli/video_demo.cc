#include "cli/video_demo.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "client/admin_client.h"
#include "client/broadcaster.h"
#include "client/ladder.h"
#include "client/media_input.h"
#include "cluster/interrupt.h"
#include "dashboard/server.h"

namespace vmesh::cli {
namespace {

constexpr const char* kChannel = "demo";
constexpr std::string_view kLadder = "360p:750000:5000,180p:250000:3000";  // Fits a 2-core machine.

}  // namespace

void run_video_demo(const std::filesystem::path& directory) {
  const client::AdminClient admin(directory);
  const client::Json channel = admin.create_channel(
      {{"channel", kChannel}, {"codec", "h264"}, {"ladder", client::parse_ladder(kLadder)}});
  const dashboard::Server dashboard(admin, 0);
  const codec::MediaProcess generator({"generate"}, STDIN_FILENO);
  ::fcntl(generator.get_output(), F_SETFL, 0);  // The demuxer expects blocking reads.
  client::MediaInput input({"--", "-"}, generator.get_output());

  fmt::print(
      "\nPlayer:     http://{}/play/{}\nDashboard:  {}\n\n"
      "The picture shows each frame's number, and a beep accompanies each flash.\n"
      "To cut off a primary's cabinet while you watch, run this in another terminal:\n\n"
      "  {} fault partition --role primary --channel {} --rendition source --for 15s --dir {}\n\n"
      "Press Ctrl-C to stop.\n",
      net::format_http_address(admin.list_viewer_addresses().front()), kChannel,
      dashboard.get_url(), std::filesystem::read_symlink("/proc/self/exe").string(), kChannel,
      directory.string());
  client::publish_session({.channel = kChannel,
                           .stream_key = channel.at("stream_key"),
                           .nodes = admin.list_shuffled_nodes(),
                           .input = &input,
                           .should_stop = cluster::is_interrupted,
                           .on_event = [](const std::string& event, const std::string& detail) {
                             fmt::print("broadcaster {}: {}\n", event, detail);
                           }});
}

}  // namespace vmesh::cli
