// Plays the channel that the URL /play/CHANNEL names, and joins again after any fatal error. The
// query may have relative=1, behind a proxy; hold_back=SECONDS, for a low-latency channel; and
// token=JWT, for a signed one.

import { BufferControl } from "./player-buffer.js";
import { HLS_CONFIG, isNodeFailure, resumeLoading } from "./player-config.js";

const MIN_REJOIN_DELAY_MS = 1000;
const REJOIN_JITTER_MS = 2000;
const MAX_NODE_COUNT = 8;
const RETRY_DELAY_MS = 500;
const MIN_RETRY_BUFFER_S = 1; // With less, a network error leads to a new join.
const OFF_AIR_TIMEOUT_MS = 6000;
// Allows for a publisher's delay, until the playlist's first reload shows whether it advances.
const MAX_LIVE_EDGE_AGE_MS = 12000;
const REWIND_STEP_S = 30;
// The source is listed after two segments, and a whole audience must not ask at once.
const MIN_VARIANT_CHECK_DELAY_MS = 6000;
const VARIANT_CHECK_JITTER_MS = 30000;
const MIN_BROADCAST_CHECK_DELAY_MS = 2000;
const BROADCAST_CHECK_JITTER_MS = 6000;
const END_MARGIN_S = 0.5;
const OFF_AIR_STATUS = ["Off air", "secondary"];
const SYNTHETIC_STATUS = ["This channel has synthetic frames, not video", "error"];
const REFUSAL_TEXTS = {
  channel_suspended: "This channel is suspended",
  token_required: "This channel needs a token",
  token_expired: "The token has expired",
};
const REFUSED_REJOIN_DELAY_MS = 4000; // In addition to the usual delay.

const [, pathPrefix, channel] = location.pathname.match(/^(.*)\/play\/([^/]*)/);
const pageQuery = new URLSearchParams(location.search);
const video = document.querySelector("video");
const quality = document.getElementById("quality");
// The nodes that can answer a join, in the order in which to try them. A proxy's has its prefix.
const nodeUrls = [location.origin + pathPrefix];
let hls = null;
let admissionToken = null; // Of the variant URLs. With it, an overloaded node admits a new join.
let sessionPath = ""; // "_SESSION/" of the variant URLs. With it, a join needs no unexpired token.
let rewindDistance = null; // From the live edge, at which a join starts. Null joins without rewind.
let chosenRendition = null; // Without its generation. Null selects automatically.
let stallCount = 0;
let isOffAir = false;
// Of the current join:
let bufferControl = null;
let initialSegmentCount = null;
let staleSequence = null; // The last of the first playlist, if that had long stopped advancing.
let discontinuitySequence = null;
let variantCheckTimer = null;
let hasNextBroadcast = false;
let manifestText = null;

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
  const url = new URL(`${nodeUrls[0]}/live/${channel}/${sessionPath}index.m3u8`);
  if (!sessionPath && pageQuery.has("token")) url.searchParams.set("token", pageQuery.get("token"));
  if (admissionToken) url.searchParams.set("admitted", admissionToken);
  if (rewindDistance !== null) url.searchParams.set("rewind", 1);
  if (pageQuery.get("relative") === "1") url.searchParams.set("relative", 1);
  return url.href;
}

// Moves the node of a playlist's or segment's `url` to `index` of nodeUrls, unless it is before that.
function addNode(url, index) {
  const { origin, pathname } = new URL(url);
  const nodeUrl = origin + pathname.replace(/\/live\/[^/]+(\/_[^/]+)?(\/[^/]+){2}$/, "");
  const oldIndex = nodeUrls.indexOf(nodeUrl);
  if (oldIndex > index) nodeUrls.splice(oldIndex, 1);
  if (oldIndex < 0 || oldIndex > index) nodeUrls.splice(index, 0, nodeUrl);
  nodeUrls.splice(MAX_NODE_COUNT);
}

function selectNextNode() {
  nodeUrls.push(nodeUrls.shift());
}

function isRefusal(error) {
  return [401, 403].includes(error.response?.code);
}

function describeFailure(error) {
  const body = error.networkDetails?.response ?? "";
  const isEmpty = error.details === Hls.ErrorDetails.LEVEL_EMPTY_ERROR;
  if (isEmpty || body.includes?.('"off_air"')) return OFF_AIR_STATUS;
  if (isRefusal(error)) {
    const code = Object.keys(REFUSAL_TEXTS).find((name) => body.includes?.(`"${name}"`));
    return [REFUSAL_TEXTS[code] ?? "Not authorized to watch this channel", "error"];
  }
  if (error.response?.code === 404) return ["No such channel", "error"];
  if (error.response?.code === 503) return ["Service unavailable, retrying", "warning"];
  return [`Reconnecting after ${error.details}`, "warning"];
}

// The page's policy allows images only from its own node or proxy.
function showThumbnail() {
  video.poster = `${pathPrefix}/live/${channel}/${sessionPath}thumbnail.jpg`;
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

// Returns the distance at which a new join continues this one.
function getRewindDistance() {
  if (rewindDistance === null || video.played.length === 0) return rewindDistance;
  return bufferControl.getLiveDistance();
}

function rejoinChannel(distance = getRewindDistance()) {
  // A join may already name the next broadcast.
  const keepsVariants = distance !== null && hls.latestLevelDetails?.live === false;
  rewindDistance = distance;
  stopPlayback("Buffering", "secondary");
  joinChannel(keepsVariants ? manifestText.replace(/^[^#\n].*/gm, "$&&rewind=1") : null);
}

function seekBack() {
  if (!hls?.latestLevelDetails) return;
  if (rewindDistance === null) {
    rejoinChannel(bufferControl.getLiveDistance() + REWIND_STEP_S);
  } else {
    const { fragmentStart } = hls.latestLevelDetails;
    video.currentTime = Math.max(video.currentTime - REWIND_STEP_S, fragmentStart);
  }
}

// After a seek or a long pause, hls.js would jump from before the live playlist to its end.
function followPosition() {
  const details = hls?.latestLevelDetails;
  if (rewindDistance !== null || !details || video.played.length === 0) return;
  if (video.currentTime < details.fragmentStart) rejoinChannel(bufferControl.getLiveDistance());
}

// An error returns hls.js to automatic selection. That is right if the rendition has failed, but
// not if the node has.
function restoreChoice() {
  if (hls.autoLevelEnabled && findChosenLevel() >= 0) hls.loadLevel = findChosenLevel();
}

function drawRejoinDelayMs() {
  return MIN_REJOIN_DELAY_MS + Math.random() * REJOIN_JITTER_MS;
}

function handleError(_, error) {
  if (isNodeFailure(error)) schedule(restoreChoice);
  // Every other rendition and node would refuse too.
  if (!error.fatal && !isRefusal(error)) return;
  if (isNodeFailure(error) && bufferControl.getBufferedSeconds() > MIN_RETRY_BUFFER_S) {
    schedule(() => resumeLoading(hls), RETRY_DELAY_MS);
    return;
  }
  schedule(() => {
    selectNextNode();
    // An overloaded node refuses rewind before live playback.
    rewindDistance = [410, 503].includes(error.response?.code) ? null : getRewindDistance();
    stopPlayback(...describeFailure(error));
    // The token may outlast the session, as when the channel was created again.
    if (error.networkDetails?.response?.includes?.('"invalid_session"')) sessionPath = "";
    setTimeout(joinChannel, drawRejoinDelayMs() + (isRefusal(error) ? REFUSED_REJOIN_DELAY_MS : 0));
  });
}

function findChosenLevel() {
  return hls.levels.findIndex((level) => getBaseName(level.uri) === chosenRendition);
}

function handleLevels(_, { levels }) {
  const options = levels.map(({ uri }) => new Option(getBaseName(uri)));
  quality.replaceChildren(new Option("Auto", ""), ...options.reverse());
  if (findChosenLevel() >= 0) hls.startLevel = hls.loadLevel = findChosenLevel();
}

// The status is 0 after a network error.
async function fetchPlaylist(url) {
  const signal = AbortSignal.timeout(HLS_CONFIG.manifestLoadPolicy.default.maxLoadTimeMs);
  const response = await fetch(url, { signal }).catch(() => null);
  const text = (await response?.text().catch(() => "")) ?? "";
  const uris = response?.ok ? text.split("\n").filter((line) => line && !line.startsWith("#")) : [];
  const urls = uris.map((uri) => new URL(uri, response.url));
  return { status: response?.status ?? 0, text, urls };
}

// Returns, for each variant that a join now offers, whether the current join lacks its name.
async function compareVariants() {
  const known = new Set(hls.levels.map((level) => getRenditionName(level.uri)));
  const { urls } = await fetchPlaylist(getJoinUrl());
  if (urls.length === 0) selectNextNode();
  return urls.map((url) => !known.has(getRenditionName(url)));
}

// A new session can have other variants, since they depend on the input.
async function checkVariants() {
  const current = hls;
  if ((await compareVariants()).includes(true) && hls === current && !video.paused) rejoinChannel();
}

// If one track is shorter than the other, playback can stop early, without an "ended" event.
function hasFinishedPlayback(previousTime) {
  if (video.ended || bufferControl.getLiveDistance() < END_MARGIN_S) return true;
  return !video.paused && video.currentTime === previousTime;
}

// The broadcast after `channel end` or a re-creation has only new names.
function awaitNextBroadcast() {
  const current = hls;
  const previousTime = video.currentTime;
  const checkJoin = async () => {
    const areNew = hasNextBroadcast ? [true] : await compareVariants();
    if (hls !== current) return;
    hasNextBroadcast = areNew.length > 0 && !areNew.includes(false);
    if (hasNextBroadcast && hasFinishedPlayback(previousTime)) rejoinChannel(null);
    else awaitNextBroadcast();
  };
  clearTimeout(variantCheckTimer);
  const delayMs = MIN_BROADCAST_CHECK_DELAY_MS + Math.random() * BROADCAST_CHECK_JITTER_MS;
  variantCheckTimer = schedule(checkJoin, delayMs);
}

// A playlist that is off air looks like a live one, except for its dates.
function checkEdgeAge(_, { details, networkDetails }) {
  const ageMs =
    Date.parse(networkDetails.getResponseHeader("Date")) -
    details.fragments.at(-1)?.endProgramDateTime;
  if (ageMs > MAX_LIVE_EDGE_AGE_MS) staleSequence = details.endSN;
}

function handlePlaylist(_, { details }) {
  if (details.fragments[0]?.relurl.includes(".seg")) {
    schedule(() => stopPlayback(...SYNTHETIC_STATUS));
    return;
  }
  isOffAir = Date.now() - details.advancedDateTime > OFF_AIR_TIMEOUT_MS;
  if (isOffAir || !details.live) bufferControl.playRemainder();
  // The variants of a channel's first seconds are incomplete, and playback has not begun.
  initialSegmentCount ??= details.fragments.length;
  if (!details.live) {
    awaitNextBroadcast();
    return;
  }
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
  const level = hls.levels[frag.level];
  if (frag.url) addNode(frag.url, 0); // The segment of an open part has no URL yet.
  setText("node", level.pathwayId);
  setText("rendition", getRenditionName(level.uri));
}

// The loader sets `manifestText`. A non-null `replacementText` replaces the join's response.
function createPlaylistLoader(replacementText) {
  return class extends Hls.DefaultConfig.loader {
    load(context, config, callbacks) {
      const onSuccess = (response, ...rest) => {
        manifestText = replacementText ?? response.data;
        callbacks.onSuccess({ ...response, data: manifestText }, ...rest);
      };
      const isJoin = context.type === "manifest";
      super.load(context, config, isJoin ? { ...callbacks, onSuccess } : callbacks);
    }
  };
}

function joinChannel(replacementText = null) {
  const pLoader = createPlaylistLoader(replacementText);
  const partHoldBack = Number(pageQuery.get("hold_back")) || HLS_CONFIG.partHoldBack;
  hls = new Hls({ ...HLS_CONFIG, pLoader, partHoldBack, startDistance: rewindDistance });
  bufferControl = new BufferControl(hls, video);
  initialSegmentCount = discontinuitySequence = staleSequence = null;
  hasNextBroadcast = false;
  hls.on(Hls.Events.ERROR, handleError);
  hls.on(Hls.Events.MANIFEST_LOADED, (_, { levels }) => {
    for (const level of levels) addNode(level.url, 1);
    const { pathname, searchParams } = new URL(levels[0].url);
    admissionToken = searchParams.get("admitted");
    sessionPath = pathname.match(/\/(_[^/]+\/)[^/]+\/[^/]+$/)?.[1] ?? "";
    if (!video.poster) showThumbnail(); // A signed channel's needs the session.
  });
  hls.on(Hls.Events.MANIFEST_PARSED, handleLevels);
  hls.once(Hls.Events.LEVEL_LOADED, checkEdgeAge);
  hls.on(Hls.Events.LEVEL_UPDATED, handlePlaylist);
  hls.on(Hls.Events.FRAG_LOADED, handleSegment);
  hls.on(Hls.Events.FRAG_CHANGED, (_, { frag }) => setText("segment", frag.sn));
  hls.loadSource(getJoinUrl());
  hls.attachMedia(video);
}

function describePlayback() {
  if (!hls.latestLevelDetails.live) return ["Ended", "secondary"];
  if (video.paused && video.played.length > 0) return ["Paused", "secondary"];
  if (hls.latestLevelDetails.endSN === staleSequence) return OFF_AIR_STATUS;
  if (bufferControl.isStalled || video.played.length === 0) {
    if (isOffAir) return OFF_AIR_STATUS;
    return ["Buffering", bufferControl.isStalled ? "warning" : "secondary"];
  }
  if (!bufferControl.isBehind()) return ["Live", "success"];
  return [`${Math.round(bufferControl.getLiveDistance())} s behind`, "secondary"];
}

function updateDisplay() {
  setText("buffer", `${hls ? bufferControl.getBufferedSeconds().toFixed(1) : "0.0"} s`);
  if (!hls?.latestLevelDetails) return; // The status of the last failure stays.
  setStatus(...describePlayback());
  const isBehind = rewindDistance !== null || bufferControl.isBehind();
  const canGoLive = hls.latestLevelDetails.live ? isBehind : hasNextBroadcast;
  document.getElementById("live").hidden = !canGoLive;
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
  video.addEventListener("play", followPosition);
  video.addEventListener("seeking", followPosition);
  document.getElementById("rewind").addEventListener("click", seekBack);
  document.getElementById("live").addEventListener("click", () => hls && rejoinChannel(null));
  setInterval(updateDisplay, 250);
  joinChannel();
}

// Returns the status that explains an error of the native player, or null if the channel has media.
async function diagnoseChannel() {
  const join = await fetchPlaylist(getJoinUrl());
  const { status, text, urls } = join.urls.length > 0 ? await fetchPlaylist(join.urls[0]) : join;
  const error = {
    details: "an error",
    response: { code: status },
    networkDetails: { response: text },
  };
  if (status !== 200) return describeFailure(error);
  if (urls[0]?.pathname.endsWith(".seg")) return SYNTHETIC_STATUS;
  return urls.length < HLS_CONFIG.initialLiveManifestSize ? OFF_AIR_STATUS : null;
}

async function handleNativeError() {
  setStatus(...((await diagnoseChannel()) ?? ["This browser cannot play the channel", "error"]));
  setTimeout(() => video.load(), drawRejoinDelayMs());
}

document.title = `${channel} · vmesh`;
setText("channel", channel);
if (!pageQuery.has("token")) showThumbnail();
if (Hls.isSupported()) {
  startPlayer();
} else {
  quality.disabled = document.getElementById("rewind").hidden = true;
  video.addEventListener("playing", () => setStatus("Live", "success"));
  video.addEventListener("pause", () => setStatus("Paused", "secondary"));
  video.addEventListener("ended", () => setStatus("Ended", "secondary"));
  video.addEventListener("error", handleNativeError);
  video.src = getJoinUrl();
}
