// Plays the channel that the URL /play/CHANNEL names, and joins again after any fatal error.

import { HLS_CONFIG } from "./player-config.js";

const MIN_REJOIN_DELAY_MS = 1000;
const REJOIN_JITTER_MS = 2000;
const MAX_ORIGIN_COUNT = 8;
const EMPTY_BUFFER_S = 0.5;
const OFF_AIR_TIMEOUT_MS = 6000;

const channel = location.pathname.split("/").pop();
const video = document.querySelector("video");
const quality = document.getElementById("quality");
// The nodes that can answer a join, in the order in which to try them.
const origins = [location.origin];
let hls = null;
let admissionQuery = ""; // Of the variant URLs. With it, an overloaded node admits a new join.
let stallCount = 0;
let isPlaying = false;

function setText(id, text) {
  document.getElementById(id).textContent = text;
}

function setStatus(text, severity) {
  setText("status", text);
  document.getElementById("status").className = `badge ${severity}`;
}

function getRenditionName(level) {
  return new URL(level.uri).pathname.split("/").at(-2);
}

function getBufferedSeconds() {
  return hls?.mainForwardBufferInfo?.len ?? 0;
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

function stopPlayback(...status) {
  hls.destroy();
  hls = null;
  isPlaying = false;
  setStatus(...status);
}

function handleError(_, error) {
  if (!error.fatal) return;
  origins.push(origins.shift());
  // hls.js continues to use its state after this event.
  queueMicrotask(() => {
    if (!hls) return;
    stopPlayback(...describeFailure(error));
    setTimeout(joinChannel, MIN_REJOIN_DELAY_MS + Math.random() * REJOIN_JITTER_MS);
  });
}

function handleLevels(_, { levels }) {
  const options = levels.map((level, index) => new Option(getRenditionName(level), index));
  quality.replaceChildren(new Option("Auto", -1), ...options.reverse());
}

function handlePlaylist(_, { details }) {
  if (details.fragments[0]?.relurl.includes(".seg")) {
    queueMicrotask(() => stopPlayback("This channel has synthetic frames, not video", "error"));
  } else if (!isPlaying) {
    const isOffAir = Date.now() - details.advancedDateTime > OFF_AIR_TIMEOUT_MS;
    setStatus(isOffAir ? "Off air" : "Buffering", "secondary");
  }
}

function joinChannel() {
  hls = new Hls(HLS_CONFIG);
  hls.on(Hls.Events.ERROR, handleError);
  hls.on(Hls.Events.MANIFEST_LOADED, (_, { levels }) => {
    for (const level of levels) addOrigin(level.url);
    admissionQuery = new URL(levels[0].url).search;
  });
  hls.on(Hls.Events.MANIFEST_PARSED, handleLevels);
  hls.on(Hls.Events.LEVEL_UPDATED, handlePlaylist);
  hls.on(Hls.Events.FRAG_LOADED, (_, { frag }) => {
    addOrigin(frag.url);
    const level = hls.levels[frag.level];
    setText("node", level.pathwayId);
    setText("rendition", getRenditionName(level));
  });
  hls.on(Hls.Events.FRAG_CHANGED, (_, { frag }) => setText("segment", frag.sn));
  hls.loadSource(`${origins[0]}/live/${channel}/index.m3u8${admissionQuery}`);
  hls.attachMedia(video);
}

function startPlayer() {
  quality.addEventListener("change", () => {
    if (hls) hls.nextLevel = Number(quality.value);
  });
  video.addEventListener("waiting", () => {
    if (!isPlaying || video.seeking || getBufferedSeconds() > EMPTY_BUFFER_S) return;
    isPlaying = false;
    setText("stalls", ++stallCount);
    setStatus("Buffering", "warning");
  });
  setInterval(() => {
    setText("buffer", `${getBufferedSeconds().toFixed(1)} s`);
    quality.value = hls?.manualLevel ?? -1; // An error returns hls.js to automatic selection.
  }, 250);
  joinChannel();
}

document.title = `${channel} · vmesh`;
setText("channel", channel);
video.addEventListener("playing", () => {
  isPlaying = true;
  setStatus("Live", "success");
});
if (Hls.isSupported()) {
  startPlayer();
} else {
  quality.disabled = true;
  video.addEventListener("error", () => setStatus("This browser cannot play the channel", "error"));
  video.src = `/live/${channel}/index.m3u8`;
}
