// Polls `vmesh dashboard`, and updates the page. The URL's fragment is the access token.

import { createCabinetTiles, createTotals } from "./dashboard-cabinets.js";
import {
  createChannelDetails,
  createChannelRows,
  createFailoverItem,
  selectChannels,
} from "./dashboard-channels.js";
import { createElement, updateChildren } from "./dashboard-elements.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10_000;
const MAX_ROW_COUNT = 50;
const MAX_NAME_COUNT = 12;
const MAX_SPARSE_NODE_COUNT = 100;

const getElement = (id) => document.getElementById(id);
const dialog = document.querySelector("dialog");
let snapshot = null;

async function fetchResponse(path) {
  const response = await fetch(`/api/${path}?token=${location.hash.slice(1)}`, {
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch(() => {
    throw new Error("`vmesh dashboard` does not answer");
  });
  if (response.ok) return response;
  const { code, message } = await response.json();
  throw new Error(message, { cause: code });
}

async function fetchJson(path) {
  return (await fetchResponse(path)).json();
}

function setStatus(text, severity) {
  updateChildren(getElement("status"), [new Text(text)]);
  getElement("status").className = `badge ${severity}`;
  document.querySelector("main").classList.toggle("stale", severity === "error");
}

function listFaults({ etcd, controllers, nodes, store_available }) {
  const faults = store_available
    ? []
    : ["etcd is unavailable: the channel list may be out of date"];
  const ids = [...etcd, ...controllers, ...nodes].filter(({ up }) => !up).map(({ id }) => id);
  const rest = ids.length > MAX_NAME_COUNT ? ` and ${ids.length - MAX_NAME_COUNT} more` : "";
  if (ids.length > 0) faults.push(`Down: ${ids.slice(0, MAX_NAME_COUNT).join(", ")}${rest}`);
  return faults;
}

function renderCabinets() {
  const cabinets = getElement("cabinets");
  cabinets.classList.toggle("dense", snapshot.nodes.length > MAX_SPARSE_NODE_COUNT);
  updateChildren(cabinets, createCabinetTiles(snapshot.nodes, getElement("metric").value));
}

function renderChannels() {
  const matches = selectChannels(snapshot, getElement("filter").value.trim().toLowerCase());
  const shown = matches.slice(0, MAX_ROW_COUNT);
  getElement("channel-count").textContent =
    shown.length < matches.length
      ? `${shown.length} of ${matches.length.toLocaleString()}, problems first`
      : String(matches.length);
  updateChildren(getElement("channels"), createChannelRows(shown, snapshot.failovers));
}

async function refreshSnapshot() {
  try {
    snapshot = await fetchJson("snapshot");
  } catch (error) {
    setStatus(`No current data: ${error.message}`, "error");
    return;
  }
  const faults = listFaults(snapshot);
  setStatus(faults.join(". ") || "Connected", faults.length > 0 ? "warning" : "success");
  updateChildren(getElement("totals"), createTotals(snapshot));
  updateChildren(getElement("failovers"), snapshot.failovers.map(createFailoverItem));
  renderCabinets();
  renderChannels();
}

async function refreshDetails() {
  if (!dialog.open) return;
  const name = getElement("detail-name").textContent;
  const children = await fetchJson(`channels/${name}`).then(createChannelDetails, (error) => [
    createElement("p", "error", error.message),
  ]);
  if (name === getElement("detail-name").textContent)
    updateChildren(getElement("detail"), children);
}

async function loadThumbnail(name) {
  const image = new Image();
  image.alt = `The current picture of ${name}`;
  image.src = URL.createObjectURL(await (await fetchResponse(`thumbnails/${name}`)).blob());
  await image.decode().finally(() => URL.revokeObjectURL(image.src));
  return image;
}

async function refreshThumbnail() {
  if (!dialog.open) return;
  const name = getElement("detail-name").textContent;
  const child = await loadThumbnail(name).catch(({ cause, message }) => {
    const reason = cause === "token_required" ? "the channel is signed" : message;
    return createElement("p", "secondary", `No thumbnail: ${reason}`);
  });
  if (name === getElement("detail-name").textContent)
    getElement("thumbnail").replaceChildren(child);
}

async function pollForever(refresh) {
  try {
    if (!document.hidden) await refresh();
  } finally {
    setTimeout(pollForever, POLL_INTERVAL_MS, refresh);
  }
}

getElement("channels").addEventListener("click", ({ target }) => {
  if (!target.matches("button")) return;
  getElement("detail-name").textContent = target.textContent;
  getElement("detail").replaceChildren();
  getElement("thumbnail").replaceChildren();
  dialog.showModal();
  refreshDetails();
});
getElement("close").addEventListener("click", () => dialog.close());
getElement("filter").addEventListener("input", () => snapshot && renderChannels());
getElement("metric").addEventListener("change", () => snapshot && renderCabinets());
pollForever(refreshSnapshot);
pollForever(refreshDetails);
pollForever(refreshThumbnail);
