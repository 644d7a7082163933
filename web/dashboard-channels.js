// The channel table, the failover log, and the details of one channel.

import {
  createElement,
  createRow,
  createStateBadge,
  formatCode,
  formatDuration,
  formatEnd,
  formatLiveEdge,
  formatTime,
} from "./dashboard-elements.js";

const STATES_BY_URGENCY = [
  "no_primary",
  "stalled",
  "no_input",
  "paused",
  "live",
  "suspended",
  "off_air",
];
const MAX_INPUT_LAG_S = 3; // As for the problem input_lagging.
const RECENT_FAILOVER_MS = 30_000;
const REPLICA_COUNT = 3;

function isRecent(failover) {
  return Date.now() - failover.unix_time_ms < RECENT_FAILOVER_MS;
}

function lacksReplica(channel) {
  return (channel.active_replica_count ?? REPLICA_COUNT) < REPLICA_COUNT;
}

function createChannelBadges(channel) {
  const text = `${channel.active_replica_count} of ${REPLICA_COUNT} replicas`;
  const warning = lacksReplica(channel) ? [" ", createElement("span", "badge warning", text)] : [];
  return [createStateBadge(channel.state), ...warning];
}

function isLagging({ input }) {
  return input?.lag_s >= MAX_INPUT_LAG_S;
}

function createInputLabel({ input }) {
  if (!input) return "–";
  const text = [
    input.width && `${input.width}×${input.height}`,
    input.fps && `${input.fps} fps`,
    `${(input.bitrate_bps / 1e6).toFixed(2)} Mbit/s`,
    input.gop_s && `GOP ${input.gop_s.toFixed(1)} s`,
  ].filter(Boolean);
  const warning = createElement("span", "badge warning", `${input.lag_s.toFixed(0)} s late`);
  return [`${text.join(", ")} `, ...(isLagging({ input }) ? [warning] : [])];
}

function compareChannels(a, b) {
  const difference = STATES_BY_URGENCY.indexOf(a.state) - STATES_BY_URGENCY.indexOf(b.state);
  const hasWarning = (channel) => lacksReplica(channel) || isLagging(channel);
  return difference || hasWarning(b) - hasWarning(a) || b.viewer_count - a.viewer_count;
}

// Returns the channels that match `filter`, the most urgent and most watched first.
export function selectChannels({ channels, nodes }, filter) {
  const nodeIds = new Set(
    nodes.filter(({ id, cabinet }) => id === filter || cabinet === filter).map(({ id }) => id),
  );
  const isMatch = ({ name, renditions }) =>
    name.includes(filter) || renditions.some(({ primary }) => nodeIds.has(primary));
  return channels.filter(isMatch).sort(compareChannels);
}

function createPrimaryLabel({ name, primary, epoch, state }, hasMoved) {
  const label = createElement("span", hasMoved ? "primary recent" : "primary");
  label.title = `epoch ${epoch}`;
  label.append(createElement("span", "secondary", name), ` ${primary} `);
  if (state !== "live") label.append(createStateBadge(state));
  return label;
}

export function createChannelRows(channels, failovers) {
  const moved = new Set(
    failovers.filter(isRecent).map(({ channel, rendition }) => `${channel}/${rendition}`),
  );
  return channels.map((channel) =>
    createRow([
      createElement("button", "", channel.name),
      createChannelBadges(channel),
      formatLiveEdge(Math.max(...channel.renditions.map((rendition) => rendition.next_sequence))),
      channel.viewer_count?.toLocaleString() ?? "–",
      channel.priority,
      createInputLabel(channel),
      ["off_air", "suspended"].includes(channel.state)
        ? createElement("span", "secondary", formatEnd(channel.last_end))
        : channel.renditions.map((rendition) =>
            createPrimaryLabel(rendition, moved.has(`${channel.name}/${rendition.name}`)),
          ),
    ]),
  );
}

export function createFailoverItem(failover) {
  const summary = `${formatCode(failover.cause)}, ${formatDuration(failover.duration_ms)}`;
  return createElement(
    "li",
    isRecent(failover) ? "recent" : "",
    createElement("span", "secondary", formatTime(failover.unix_time_ms)),
    createElement("b", "", `${failover.channel} / ${failover.rendition}`),
    createElement("span", "secondary", `epoch ${failover.epoch}`),
    createElement("span", "", `${failover.previous_primary} → ${failover.primary}`),
    createElement("span", "secondary", summary),
  );
}

function createTable(headings, rows) {
  return createElement(
    "table",
    "",
    createRow(headings, "th"),
    ...rows.map((row) => createRow(row)),
  );
}

function createRefusalText({ message, unix_time_ms }) {
  return createElement(
    "p",
    "secondary",
    `Last refusal, at ${formatTime(unix_time_ms)}: ${message}`,
  );
}

// `channel` is the output of `vmesh channel show --json`.
export function createChannelDetails(channel) {
  const replicas = Object.entries(channel.replica_states).map(
    ([id, { state }]) => `${id} (${state})`,
  );
  const renditions = Object.entries(channel.renditions).map(([name, rendition]) => [
    name,
    createStateBadge(rendition.state),
    rendition.primary,
    rendition.standbys.join(", "),
    String(rendition.epoch),
    formatLiveEdge(rendition.next_sequence),
    rendition.viewer_count.toLocaleString(),
  ]);
  const changes = channel.epoch_changes.map((change) => [
    change.unix_time_ms > 0 ? formatTime(change.unix_time_ms) : "–",
    change.rendition ?? "ingest",
    String(change.epoch),
    `${change.previous_holder ?? "–"} → ${change.holder}`,
    formatCode(change.cause),
    formatDuration(change.duration_ms),
  ]);
  const offAirText = channel.last_end ? `off air: ${formatEnd(channel.last_end)}` : "off air";
  return [
    ...channel.problems.map((problem) => createElement("p", "warning", problem.message)),
    ...(channel.last_refusal ? [createRefusalText(channel.last_refusal)] : []),
    createTable(
      ["Codec", "Ingest", "Replicas"],
      [[channel.codec, channel.ingest ?? offAirText, replicas.join(", ")]],
    ),
    createTable(
      ["Priority", "Transcoding", "Playback", "Input", "Since"],
      [
        [
          channel.priority,
          formatCode(channel.transcoding),
          channel.playback,
          createInputLabel(channel),
          channel.input ? formatTime(channel.input.started_at) : "–",
        ],
      ],
    ),
    createTable(
      ["Rendition", "State", "Primary", "Standbys", "Epoch", "Live edge", "Viewers"],
      renditions,
    ),
    ...(changes.length > 0
      ? [createTable(["Time", "Log", "Epoch", "Holder", "Cause", "Duration"], changes)]
      : []),
  ];
}
