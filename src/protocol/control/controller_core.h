#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "control/channel_activity.h"
#include "control/etcd_member_policy.h"
#include "control/store.h"
#include "control/tombstone_cache.h"
#include "core/time.h"
#include "events/webhook_messages.h"
#include "events/webhook_status.h"
#include "runtime/inputs.h"

namespace vmesh::control {

inline constexpr Duration kControllerTickInterval = 50ms;

struct ControllerSettings {
  pb::NodeInfo self;  // id, cabinet, host, peer_port and admin_port.
  // A node that no controller has heard for this long is marked down and suppressed.
  Duration node_timeout = 4s;
  // A replica is replaced once its node has been marked down, or without a disk, for this long.
  Duration replica_timeout = 20s;
  // After this long, two replicas that wait for such a node continue without it, under new names.
  Duration merge_timeout = 60s;
  // The survivors of a recovered channel keep their segments for this long, and in any case for a
  // minute more than the channel's retention.
  Duration archive_retention{};
  // A node takes part in rebalancing once it has been stable for this long.
  Duration rebalance_delay = 600s;
  // The size of the event log, which all controllers must share. Only tests change it.
  std::size_t event_page_count = 8193;
};

// A request to the admin API. Answered by one AdminResponse within 20 s.
struct ControlRequest {
  enum class Kind : std::uint8_t {
    kCreateChannel,
    kListChannels,
    kGetChannel,
    kUpdateChannel,
    kChangeLadder,  // Only a controller itself starts it.
    kDeleteChannel,
    kRecoverChannel,
    kRotateKey,
    kEndBroadcast,
    kAddCue,
    kAddMetadata,
    kGetCluster,
    kListPrimaries,
    kListRecordedChannels,
    kSetLifecycle,
    kGetBackup,
    kRestoreBackup,
    kAcceptStore,
    kFinalizeUpgrade,
    kRevokeViewers,
    kCreatePlaybackKey,  // Its session secret derives from `stream_key`.
    kListPlaybackKeys,
    kDeletePlaybackKey,  // `channel` is the key's id.
    kListEvents,
    kCreateWebhook,  // Its secret derives from `stream_key`. The host has checked the body.
    kListWebhooks,
    kDeleteWebhook,  // `channel` is the webhook's id.
  };

  RequestId request_id = 0;  // Not 0.
  Kind kind = Kind::kGetCluster;
  std::string channel;  // The name in the path.
  std::string body;     // JSON. See docs/admin-api.md.
  // kCreateChannel and kRotateKey: a new random key, or the salt of one that the body derives.
  std::string stream_key;
  std::int64_t unix_time_ms = 0;  // Wall-clock time of arrival. See core/write_stamp.h.
  std::string query;              // kListChannels, kListEvents and kGetBackup.
  std::string if_match;           // kUpdateChannel: the value of that header.
};

// Each channel counts at its owner only, so that sums over the controllers are the fleet's.
struct HealthCounts {
  int up_node_count = 0;
  int down_node_count = 0;  // Excludes the nodes that an operator took out of service.
  int up_controller_count = 0;
  int channel_count = 0;
  int under_replicated_count = 0;  // Fewer than three replicas hold every retained segment.
  int no_quorum_count = 0;
};

struct ControllerTick {
  std::int64_t unix_time_ms = 0;  // Only for the timestamps of events.
};

using ControllerInput = std::variant<ControllerTick, PeerMessage, StoreReadResult, StoreWatchResult,
                                     StoreWriteResult, ControlRequest, events::WebhookResult>;
using ControllerEffect = std::variant<SendMessage, UpdatePeer, StoreRead, StoreWatch, StoreWrite,
                                      AdminResponse, Event, events::WebhookRequest>;

class ControllerContext;

// All logic of one controller: registration, directory distribution, placement and repair. Its only
// durable state outside the store is a TombstoneCache. Performs no I/O and reads no clock; equal
// seeds and inputs give equal effects. Not thread-safe.
class ControllerCore {
 public:
  // `seed` must differ between controllers, and between two starts of one.
  ControllerCore(ControllerSettings settings, std::uint64_t seed, MonotonicTime now);
  ~ControllerCore();
  ControllerCore(const ControllerCore&) = delete;
  ControllerCore& operator=(const ControllerCore&) = delete;

  // `now` never decreases. The host sends a tick every kControllerTickInterval, and executes the
  // effects in order. No message is addressed to this controller itself. Throws as
  // check_protocol_level does.
  [[nodiscard]] std::vector<ControllerEffect> handle(ControllerInput input, MonotonicTime now);

  // True if the store answers and is verified, and nodes in three cabinets are up, so channels can
  // be created.
  [[nodiscard]] bool is_ready() const;
  // True if this controller has heard most of the fleet for long enough to declare failures.
  [[nodiscard]] bool can_declare_failures() const;
  // Counts the controllers that share the repairs.
  [[nodiscard]] std::size_t get_owner_count() const;
  [[nodiscard]] bool is_store_verified() const;
  // True if this controller has stopped using its store, because the fleet uses another.
  [[nodiscard]] bool is_store_fenced() const;
  [[nodiscard]] HealthCounts count_health() const;
  // Of the channels that this controller owns, by name.
  [[nodiscard]] std::map<std::string, ChannelActivity> list_activities() const;
  [[nodiscard]] EtcdZones list_zones() const;
  // Only those with an input, at a cost that the others do not raise.
  [[nodiscard]] std::map<std::string, pb::InputStatus> list_inputs() const;
  [[nodiscard]] std::vector<events::WebhookStatus> list_webhooks() const;
  // The host adds the saved tombstones before the first input, and saves each change.
  [[nodiscard]] TombstoneCache& get_tombstones();

 private:
  class Services;
  std::unique_ptr<ControllerContext> context_;
  std::unique_ptr<Services> services_;
};

}  // namespace vmesh::control
