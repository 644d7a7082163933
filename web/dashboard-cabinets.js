// The totals, and one tile per cabinet with one square per node.

import { createElement } from "./dashboard-elements.js";

// Each maps a metric to the node fields of its usage and its capacity.
const METRIC_KEYS = { cpu: ["encoder_cores", "cores"], uplink: ["egress_bps", "uplink_bps"] };

function sumField(nodes, key) {
  return nodes.reduce((sum, node) => sum + (node.up ? node[key] : 0), 0);
}

function computeLoadPercent(nodes, metric) {
  const [usage, capacity] = METRIC_KEYS[metric].map((key) => sumField(nodes, key));
  return capacity > 0 ? Math.round((100 * usage) / capacity) : 0;
}

function formatBitrate(bps) {
  const exponent = Math.min(4, Math.max(1, Math.floor(Math.log10(bps) / 3)));
  return `${(bps / 1000 ** exponent).toFixed(1)} ${" kMGT"[exponent]}bit/s`;
}

function findDegradation(node) {
  if (node.disk_unavailable) return "disk unavailable";
  if (node.cpu_overloaded) return "CPU overloaded";
  if (node.lifecycle && node.lifecycle !== "active") return node.lifecycle;
  return node.suppressed ? "suppressed after an outage" : null;
}

function createNodeSquare(node, metric) {
  const degradation = findDegradation(node);
  const square = createElement("i", "node");
  if (!node.up || degradation) square.classList.add(node.up ? "warning" : "error");
  square.style.setProperty("--load", `${Math.min(100, computeLoadPercent([node], metric))}%`);
  square.title = node.up
    ? `${node.id}: ${degradation ?? "up"}
${node.primary_count} primaries on ${node.encoder_cores.toFixed(1)} of ${node.cores} cores
${node.viewer_connection_count} viewer connections, ${formatBitrate(node.egress_bps)}`
    : `${node.id}: down`;
  return square;
}

export function createCabinetTiles(nodes, metric) {
  const { compare } = new Intl.Collator([], { numeric: true });
  const cabinets = new Map();
  for (const node of nodes.toSorted(
    (a, b) => compare(a.cabinet, b.cabinet) || compare(a.id, b.id),
  )) {
    if (!cabinets.has(node.cabinet)) cabinets.set(node.cabinet, []);
    cabinets.get(node.cabinet).push(node);
  }
  return [...cabinets].map(([name, members]) => {
    const isUp = members.some((node) => node.up);
    const load = isUp ? `${computeLoadPercent(members, metric)}%` : "down";
    return createElement(
      "div",
      isUp ? "cabinet" : "cabinet error",
      createElement("div", "", createElement("b", "", name), load),
      createElement("div", "", ...members.map((node) => createNodeSquare(node, metric))),
    );
  });
}

function createTotal(label, value, severity = "") {
  const text = value.toLocaleString();
  return createElement(
    "div",
    "",
    createElement("dt", "", label),
    createElement("dd", severity, text),
  );
}

function formatShare(count, totalCount) {
  return `${count.toLocaleString()} / ${totalCount.toLocaleString()}`;
}

function createUpTotal(label, processes) {
  const upCount = processes.filter((process) => process.up).length;
  const severity = upCount < processes.length ? "error" : "";
  return createTotal(label, formatShare(upCount, processes.length), severity);
}

export function createTotals({ nodes, controllers, etcd, channels, failover_count }) {
  const isLive = (channel) => channel.renditions.some((rendition) => rendition.state === "live");
  const viewerCount = channels.reduce((sum, channel) => sum + channel.viewer_count, 0);
  return [
    createUpTotal("Nodes up", nodes),
    createUpTotal("Controllers up", controllers),
    createUpTotal("etcd members up", etcd),
    createTotal("Channels live", formatShare(channels.filter(isLive).length, channels.length)),
    createTotal("Viewers", viewerCount),
    createTotal("Egress", formatBitrate(sumField(nodes, "egress_bps"))),
    createTotal("Encoder CPU", `${computeLoadPercent(nodes, "cpu")}%`),
    createTotal("Failovers", failover_count),
  ];
}
