// vmesh-media: the subcommands that need the FFmpeg libraries. vmesh runs it as a child process.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <exception>

#include "media/video_transcoder.h"

int main(int argc, char** argv) {
  constexpr int kUsageErrorStatus = 2;
  CLI::App app("The media worker of vmesh, which starts it when needed", "vmesh-media");
  app.require_subcommand(1);
  app.add_subcommand("transcode", "Transcode one rendition for the node on standard input")
      ->callback(vmesh::media::run_transcode_worker);

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageErrorStatus;
  } catch (const std::exception& error) {
    fmt::print(stderr, "vmesh-media: {}\n", error.what());
    return 1;
  }
  return 0;
}
