// vmesh-media: the subcommands that need the FFmpeg libraries. vmesh runs it as a child process.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <cstdlib>
#include <exception>

#include "media/clip_generator.h"
#include "media/demuxer.h"
#include "media/srt_gateway.h"
#include "media/thumbnail_server.h"
#include "media/transcode_server.h"

int main(int argc, char** argv) {
  constexpr int kUsageErrorStatus = 2;
  CLI::App app("The media worker of vmesh, which starts it when needed", "vmesh-media");
  app.require_subcommand(1);
  app.add_subcommand("transcode", "Transcode one channel for the node on standard input")
      ->callback(vmesh::media::run_transcode_server);
  app.add_subcommand("thumbnail", "Make thumbnails for the node on standard input")
      ->callback(vmesh::media::run_thumbnail_server);
  app.add_subcommand("generate", "Write endless test video as FLV to standard output")
      ->callback(vmesh::media::run_clip_generator);

  vmesh::media::DemuxOptions demux_options;
  CLI::App& demux = *app.add_subcommand("demux", "Convert a file or pipe to ingest frames");
  demux.add_option("path", demux_options.path)->required();
  demux.add_flag("--srt", demux_options.is_srt);
  demux.add_flag("--loop", demux_options.loops);
  demux.callback([&] { vmesh::media::run_demuxer(demux_options); });

  vmesh::media::GatewayOptions gateway_options;
  CLI::App& gateway = *app.add_subcommand("srt-gateway", "Serve SRT publishers for a node");
  gateway.add_option("host", gateway_options.host)->required();
  gateway.add_option("ingest_port", gateway_options.ingest_port)->required();
  gateway.add_flag("--require-passphrase", gateway_options.requires_passphrase);
  gateway.callback([&] { vmesh::media::run_srt_gateway(gateway_options); });

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageErrorStatus;
  } catch (const std::exception& error) {
    fmt::print(stderr, "vmesh-media: {}\n", error.what());
    std::_Exit(1);
  }
  std::_Exit(0);  // See confine_process.
}
