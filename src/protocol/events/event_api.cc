#include "events/event_api.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "control/playback_records.h"
#include "control/playback_request.h"
#include "core/digest.h"
#include "core/playback.h"
#include "events/event_format.h"
#include "events/webhook_queue.h"

namespace vmesh::events {
namespace {

using control::AdminReply;
using control::create_error_reply;
using control::StoreMirror;
using Json = nlohmann::ordered_json;

constexpr std::size_t kMaxPageEventCount = 1000;
constexpr std::size_t kMaxQuotedSize = 80;
constexpr std::size_t kCursorSize = 32;

// Names a position of one history of the store: its era, the offset, and the preceding event.
std::string format_cursor(const StoreMirror& mirror, Offset offset) {
  const EventStore& store = mirror.get_events();
  const bool has_predecessor = offset > store.get_begin_offset();
  const std::uint64_t id = has_predecessor ? compute_event_id(store.get_event(offset - 1)) : 0;
  return fmt::format("{:08x}{:016x}{:08x}", mirror.get_era(), offset, id >> 32U);
}

template <typename Number>
std::optional<Number> parse_number(std::string_view text, int base) {
  Number number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

Offset parse_cursor(const StoreMirror& mirror, std::string_view cursor) {
  const EventStore& store = mirror.get_events();
  if (cursor.empty()) return store.get_begin_offset();
  if (cursor == "latest") return store.get_end_offset();
  if (cursor.size() != kCursorSize ||
      cursor.find_first_not_of("0123456789abcdef") != std::string_view::npos) {
    throw Error("bad_request", "after={:?}, expected \"latest\" or the next_cursor of a response",
                cursor.substr(0, kMaxQuotedSize));
  }
  const Offset offset = parse_number<Offset>(cursor.substr(8, 16), 16).value_or(0);
  constexpr std::string_view kAdvice = "read again without `after`, and skip the known ids";
  const bool is_same_era =
      parse_number<control::StoreEra>(cursor.substr(0, 8), 16) == mirror.get_era();
  if (is_same_era && offset < store.get_begin_offset()) {
    throw Error("cursor_expired", "{} events after this cursor have been overwritten; {}",
                store.get_begin_offset() - offset, kAdvice);
  }
  if (!is_same_era || offset > store.get_end_offset() ||
      (offset > store.get_begin_offset() && format_cursor(mirror, offset) != cursor)) {
    throw Error("cursor_expired",
                "etcd was restored or rebuilt since this cursor, and may have lost events; {}",
                kAdvice);
  }
  return offset;
}

Json read_events(const StoreMirror& mirror, std::string_view query) {
  std::string_view cursor;
  std::size_t limit = kMaxPageEventCount;
  for (const auto& [key, value] : control::split_query(query)) {
    if (key == "after") {
      cursor = value;
    } else if (key != "limit") {
      throw Error("bad_request", "parameter={:?}, expected after or limit",
                  key.substr(0, kMaxQuotedSize));
    } else if (limit = parse_number<std::size_t>(value, 10).value_or(0); limit == 0) {
      throw Error("bad_request", "limit={:?}, expected a positive integer",
                  value.substr(0, kMaxQuotedSize));
    }
  }
  const EventStore& store = mirror.get_events();
  const Offset begin = parse_cursor(mirror, cursor);
  const Offset end = std::min(store.get_end_offset(), begin + std::min(limit, kMaxPageEventCount));
  Json events = Json::array();
  for (Offset offset = begin; offset < end; ++offset)
    events.push_back(describe_event(store.get_event(offset)));
  return {{"events", std::move(events)}, {"next_cursor", format_cursor(mirror, end)}};
}

WebhookStatus get_status(const StoreMirror& mirror, const pb::Webhook& webhook) {
  const EventStore& store = mirror.get_events();
  const pb::WebhookProgress progress = get_progress(store, mirror.get_era(), webhook);
  const Offset next_offset = std::max(progress.next_offset(), store.get_begin_offset());
  return {.id = format_webhook_id(webhook.serial()),
          .state = progress.disabled()             ? "disabled"
                   : progress.last_error().empty() ? "active"
                                                   : "failing",
          .pending_event_count =
              store.get_end_offset() - next_offset + progress.pending_offsets().size(),
          .expired_event_count = progress.expired_count() + next_offset - progress.next_offset(),
          .last_error = progress.last_error(),
          .has_lost_store = progress.has_lost_store()};
}

const pb::Webhook* find_webhook(const StoreMirror& mirror, const std::string& id) {
  const auto& webhooks = mirror.get_playback_keys().webhooks();
  const auto webhook = std::ranges::find(
      webhooks, id, [](const pb::Webhook& entry) { return format_webhook_id(entry.serial()); });
  return webhook == webhooks.end() ? nullptr : &*webhook;
}

}  // namespace

std::string parse_webhook_request(std::string_view body) {
  nlohmann::json object = control::parse_object(body, {"url"});
  const std::string& url = control::get_string(object["url"], "url");
  if (url.size() > kMaxWebhookUrlSize) {
    throw Error("bad_request", "url has {} bytes, expected at most {}", url.size(),
                kMaxWebhookUrlSize);
  }
  return url;
}

std::vector<WebhookStatus> list_webhook_statuses(const StoreMirror& mirror) {
  std::vector<WebhookStatus> statuses;
  for (const pb::Webhook& webhook : mirror.get_playback_keys().webhooks())
    statuses.push_back(get_status(mirror, webhook));
  return statuses;
}

AdminReply list_events(const StoreMirror& mirror, std::string_view query) {
  try {
    return {200, read_events(mirror, query).dump()};
  } catch (const Error& error) {
    return create_error_reply(error.get_code() == "cursor_expired" ? 410 : 400, error);
  }
}

AdminReply list_webhooks(const StoreMirror& mirror) {
  Json webhooks = Json::array();
  for (const pb::Webhook& webhook : mirror.get_playback_keys().webhooks()) {
    const WebhookStatus status = get_status(mirror, webhook);
    webhooks.push_back(
        {{"id", status.id},
         {"url", webhook.url()},
         {"created_at", format_timestamp(webhook.creation_unix_time_ms())},
         {"state", status.state},
         {"last_error", status.last_error.empty() ? Json() : Json(status.last_error)},
         {"pending_event_count", status.pending_event_count},
         {"expired_event_count", status.expired_event_count},
         {"store_restored", status.has_lost_store}});
  }
  return {200, Json{{"webhooks", std::move(webhooks)}}.dump()};
}

std::optional<AdminReply> advance_webhook_creation(control::ControllerContext& context,
                                                   StoreMirror& mirror,
                                                   control::AdminOperation& operation) {
  if (operation.token == 0) operation.token = context.generate_token();
  const std::string id = format_webhook_id(operation.token);
  if (const pb::Webhook* stored = find_webhook(mirror, id)) {
    return AdminReply{200, Json{{"id", id},
                                {"url", stored->url()},
                                {"secret", "whsec_" + encode_base64(stored->secret())}}
                               .dump()};
  }
  const pb::PlaybackKeySet& key_set = mirror.get_playback_keys();
  if (std::ranges::binary_search(key_set.deleted_serials(), operation.token))
    return create_error_reply(409, Error("conflict", "a concurrent request deleted id={}", id));
  if (key_set.webhooks_size() >= kMaxWebhookCount ||
      key_set.deleted_serials_size() >= control::kMaxDeletedKeyCount) {
    return create_error_reply(
        507, Error("too_many_webhooks",
                   "the limits are {} webhooks, and {} deleted webhooks and playback keys",
                   kMaxWebhookCount, control::kMaxDeletedKeyCount));
  }
  pb::PlaybackKeySet addition;
  pb::Webhook& webhook = *addition.add_webhooks();
  webhook.set_serial(operation.token);
  webhook.set_url(parse_webhook_request(operation.request.body));
  webhook.set_secret(compute_sha256(operation.request.stream_key));
  webhook.set_creation_unix_time_ms(operation.request.unix_time_ms);
  webhook.set_store_era(mirror.get_era());
  webhook.set_first_offset(mirror.get_events().get_end_offset());
  mirror.write_playback_keys(merge_key_sets(key_set, addition), [&context, id] {
    context.emit(Event{.name = "webhook_created", .detail = "id=" + id});
  });
  return std::nullopt;
}

std::optional<AdminReply> advance_webhook_deletion(control::ControllerContext& context,
                                                   StoreMirror& mirror,
                                                   control::AdminOperation& operation) {
  const std::string& id = operation.request.body;
  if (const pb::Webhook* stored = find_webhook(mirror, id)) {
    operation.was_stored = true;
    pb::PlaybackKeySet deletion;
    deletion.add_deleted_serials(stored->serial());
    mirror.write_playback_keys(
        merge_key_sets(mirror.get_playback_keys(), deletion),
        [&context, id] { context.emit(Event{.name = "webhook_deleted", .detail = "id=" + id}); });
    return std::nullopt;
  }
  if (operation.was_stored) return AdminReply{200, Json{{"id", id}, {"deleted", true}}.dump()};
  return create_error_reply(
      404, Error("unknown_webhook", "id={:?} names no webhook", id.substr(0, kMaxQuotedSize)));
}

}  // namespace vmesh::events
