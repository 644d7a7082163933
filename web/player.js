// Plays the channel that the URL /play/CHANNEL names, and joins again after any fatal error.

import { BufferControl } from "./player-buffer.js";
import { HLS_CONFIG, isNodeFailure, resumeLoading } from "./player-config.js";

const MIN_REJOIN_DELAY_MS = 1000;
const REJOIN_JITTER_MS = 2000;
const MAX_ORIGIN_COUNT = 8;
const RETRY_DELAY_MS = 500;
const MIN_RETRY_BUFFER_S = 1; // With less, a network error leads to a new join.
const OFF_AIR_TIMEOUT_MS = 6000;
const MAX_LIVE_DISTANCE_S = 14;
// The source is listed after two segments, and a whole audience must not ask at once.
const MIN_VARIANT_CHECK_DELAY_MS = 6000;
const VARIANT_CHECK_JITTER_MS = 30000;

const channel = location.pathname.split("/")[2];
const video = document.querySelector("video");
const quality = document.getElementById("quality");
// The nodes that can answer a join, in the order in which to try them.
const origins = [location.origin];
let hls = null;
let admissionQuery = ""; // Of the variant URLs. With it, an overloaded node admits a new join.
let chosenRendition = null; // Without its generation. Null selects automatically.
let stallCount = 0;
let isOffAir = false;
// Of the current join:
let bufferControl = null;
let initialSegmentCount = null;
let discontinuitySequence = null;
let variantCheckTimer = null;

function setText(id, text) {
  document.getElementById(id).textContent = text;
}

function setStatus(text, severity) {
  setText("status", text);
  document.getElementById("status").className = `badge ${severity}`;
}

function getRenditionName(url) {
  return new URL(url).pathname.split("/").at(-2);
}

function getBaseName(url) {
  return getRenditionName(url).split(".")[0];
}

function getJoinUrl() {
  return `${origins[0]}/live/${channel}/index.m3u8${admissionQuery}`;
}

function addOrigin(url) {
  const { origin } = new URL(url);
  if (origins.includes(origin)) return;
  origins.splice(1, 0, origin);
  origins.splice(MAX_ORIGIN_COUNT);
}

function describeFailure(error) {
  if (error.details === Hls.ErrorDetails.LEVEL_EMPTY_ERROR) return ["Off air", "secondary"];
  if (error.response?.code === 404) return ["No such channel", "error"];
  if (error.response?.code === 503) return ["Service unavailable, retrying", "warning"];
  return [`Reconnecting after ${error.details}`, "warning"];
}

// Detaching hls.js empties the video element.
function keepPicture() {
  if (video.readyState < video.HAVE_CURRENT_DATA) return;
  const canvas = document.createElement("canvas");
  canvas.width = video.videoWidth;
  canvas.height = video.videoHeight;
  canvas.getContext("2d").drawImage(video, 0, 0);
  video.poster = canvas.toDataURL("image/jpeg");
}

function stopPlayback(...status) {
  keepPicture();
  clearTimeout(variantCheckTimer);
  hls.destroy();
  hls = null;
  setStatus(...status);
}

// hls.js continues to use its state after an event, so `action` runs later. It is skipped if
// another join has begun.
function schedule(action, delayMs = 0) {
  const current = hls;
  return setTimeout(() => hls === current && action(), delayMs);
}

function rejoinChannel() {
  stopPlayback("Buffering", "secondary");
  joinChannel();
}

// An error returns hls.js to automatic selection. That is right if the rendition has failed, but
// not if the node has.
function restoreChoice() {
  if (hls.autoLevelEnabled && findChosenLevel() >= 0) hls.loadLevel = findChosenLevel();
}

function handleError(_, error) {
  if (isNodeFailure(error)) schedule(restoreChoice);
  if (!error.fatal) return;
  if (isNodeFailure(error) && bufferControl.getBufferedSeconds() > MIN_RETRY_BUFFER_S) {
    schedule(() => resumeLoading(hls), RETRY_DELAY_MS);
    return;
  }
  schedule(() => {
    origins.push(origins.shift());
    stopPlayback(...describeFailure(error));
    setTimeout(joinChannel, MIN_REJOIN_DELAY_MS + Math.random() * REJOIN_JITTER_MS);
  });
}

function findChosenLevel() {
  return hls.levels.findIndex((level) => getBaseName(level.uri) === chosenRendition);
}

function handleLevels(_, { levels }) {
  const options = levels.map(({ uri }) => new Option(getRenditionName(uri), getBaseName(uri)));
  quality.replaceChildren(new Option("Auto", ""), ...options.reverse());
  if (findChosenLevel() >= 0) hls.startLevel = hls.loadLevel = findChosenLevel();
}

// A new session can have other variants, since they depend on the input.
async function checkVariants() {
  const current = hls;
  const response = await fetch(getJoinUrl()).catch(() => null);
  const text = response?.ok ? await response.text().catch(() => "") : "";
  const urls = text.split("\n").filter((line) => line.startsWith("http"));
  if (hls !== current || video.paused) return;
  const known = new Set(hls.levels.map((level) => getRenditionName(level.uri)));
  if (urls.some((url) => !known.has(getRenditionName(url)))) rejoinChannel();
}

function handlePlaylist(_, { details }) {
  if (details.fragments[0]?.relurl.includes(".seg")) {
    schedule(() => stopPlayback("This channel has synthetic frames, not video", "error"));
    return;
  }
  isOffAir = Date.now() - details.advancedDateTime > OFF_AIR_TIMEOUT_MS;
  if (isOffAir) bufferControl.playRemainder();
  // The variants of a channel's first seconds are incomplete, and playback has not begun.
  initialSegmentCount ??= details.fragments.length;
  const { initialLiveManifestSize } = HLS_CONFIG;
  if (initialSegmentCount < initialLiveManifestSize) {
    if (details.fragments.length >= initialLiveManifestSize) schedule(rejoinChannel);
    return;
  }
  // The variants at the join may already describe the end of an earlier session.
  discontinuitySequence ??= details.startCC;
  if (details.endCC <= discontinuitySequence) return;
  discontinuitySequence = details.endCC;
  clearTimeout(variantCheckTimer);
  const delayMs = MIN_VARIANT_CHECK_DELAY_MS + Math.random() * VARIANT_CHECK_JITTER_MS;
  variantCheckTimer = schedule(checkVariants, delayMs);
}

function handleSegment(_, { frag }) {
  addOrigin(frag.url);
  const level = hls.levels[frag.level];
  setText("node", level.pathwayId);
  setText("rendition", getRenditionName(level.uri));
}

function joinChannel() {
  hls = new Hls(HLS_CONFIG);
  bufferControl = new BufferControl(hls, video);
  initialSegmentCount = discontinuitySequence = null;
  hls.on(Hls.Events.ERROR, handleError);
  hls.on(Hls.Events.MANIFEST_LOADED, (_, { levels }) => {
    for (const level of levels) addOrigin(level.url);
    admissionQuery = new URL(levels[0].url).search;
  });
  hls.on(Hls.Events.MANIFEST_PARSED, handleLevels);
  hls.on(Hls.Events.LEVEL_UPDATED, handlePlaylist);
  hls.on(Hls.Events.FRAG_LOADED, handleSegment);
  hls.on(Hls.Events.FRAG_CHANGED, (_, { frag }) => setText("segment", frag.sn));
  hls.loadSource(getJoinUrl());
  hls.attachMedia(video);
}

function describePlayback() {
  if (video.paused && video.played.length > 0) return ["Paused", "secondary"];
  if (bufferControl.isStalled || video.played.length === 0) {
    if (isOffAir) return ["Off air", "secondary"];
    return ["Buffering", bufferControl.isStalled ? "warning" : "secondary"];
  }
  const distance = bufferControl.getLiveDistance();
  if (distance <= MAX_LIVE_DISTANCE_S) return ["Live", "success"];
  return [`${Math.round(distance)} s behind`, "secondary"];
}

function updateDisplay() {
  setText("buffer", `${hls ? bufferControl.getBufferedSeconds().toFixed(1) : "0.0"} s`);
  if (!hls?.latestLevelDetails) return; // The status of the last failure stays.
  setStatus(...describePlayback());
  quality.value = hls.autoLevelEnabled ? "" : getBaseName(hls.levels[hls.manualLevel].uri);
}

function startPlayer() {
  quality.addEventListener("change", () => {
    chosenRendition = quality.value || null;
    if (hls) hls.nextLevel = findChosenLevel();
  });
  video.addEventListener("waiting", () => {
    if (hls && bufferControl.handleWaiting()) setText("stalls", ++stallCount);
    updateDisplay();
  });
  video.addEventListener("playing", () => bufferControl.handlePlaying());
  setInterval(updateDisplay, 250);
  joinChannel();
}

document.title = `${channel} · vmesh`;
setText("channel", channel);
if (Hls.isSupported()) {
  startPlayer();
} else {
  quality.disabled = true;
  video.addEventListener("playing", () => setStatus("Live", "success"));
  video.addEventListener("pause", () => setStatus("Paused", "secondary"));
  video.addEventListener("error", () => setStatus("This browser cannot play the channel", "error"));
  video.src = `/live/${channel}/index.m3u8`;
}
