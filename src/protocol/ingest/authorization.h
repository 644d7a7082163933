#pragma once

#include <optional>

#include "core/error.h"
#include "core/settings.h"
#include "ingest/hello.h"
#include "runtime/channel_resolver.h"

namespace vmesh::ingest {

[[nodiscard]] bool has_credentials(const Hello& hello, const pb::ChannelConfig& config);

// Returns why `hello` may not publish, or nothing. `config` is the directory's entry of
// hello.channel after `resolution`, or null.
[[nodiscard]] std::optional<Error> find_refusal(const Hello& hello, Resolution resolution,
                                                const pb::ChannelConfig* config);

// Throws Error("unauthorized") if `hello` has an SRT token, and does not come from the gateway.
void check_gateway_secret(const Hello& hello, const Settings& settings);

}  // namespace vmesh::ingest
