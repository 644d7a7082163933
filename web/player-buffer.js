// Keeps the distance from the live edge. A live playlist gains no time, so after a pause of the
// broadcast hls.js would otherwise stay at the edge, where every late segment is a stall. After a
// stall of its own, it would stay behind.

const SLOW_RATE = 0.92;
const FAST_RATE = 1.06;
const CATCH_UP_RATE = 1.2; // Not one of the rates in a browser's menu.
const AUTOMATIC_RATES = [0, SLOW_RATE, 1, FAST_RATE, CATCH_UP_RATE]; // Any other is the viewer's.
const EDGE_MARGIN_S = 0.05;
const DECODER_LOOKAHEAD_S = 0.5;

// Distances from the live edge in seconds. Except for `empty` and `live`, they apply when a segment
// or a part arrives. Below `low` and above `high`, the rate changes until the distance is `target`,
// and by more above `far`. Beyond `live`, playback skips ahead, unless the viewer chose to be behind.
function getDistances(hls) {
  if (!hls.lowLatencyMode)
    return { empty: 0.5, resume: 5, low: 6.5, target: 7, high: 14, far: 14, live: 14 };
  const target = hls.targetLatency;
  return {
    empty: 0.25,
    resume: target / 2,
    low: target - 0.1,
    target,
    high: target + 0.1,
    far: target + 0.5,
    live: target + 4,
  };
}

function selectRate(rate, distance, { low, target, high, far }) {
  if (distance > far) return CATCH_UP_RATE;
  if (distance > (rate > 1 ? target : high)) return FAST_RATE;
  return distance < (rate < 1 ? target : low) ? SLOW_RATE : 1;
}

export class BufferControl {
  isStalled = false;
  #hls;
  #video;
  #followsLive;
  #previousTime = 0; // The position when the previous segment or part arrived.
  #discontinuitySequence = null; // Of the previous segment or part.
  #loadedDiscontinuitySequence = null; // The same, of the last request.
  #sourceBuffers = [];

  constructor(hls, video) {
    this.#hls = hls;
    this.#video = video;
    this.#followsLive = hls.config.startDistance === null;
    hls.on(Hls.Events.FRAG_BUFFERED, (_, { frag }) => this.#handleSegment(frag));
    hls.on(Hls.Events.BUFFER_CREATED, (_, { tracks }) => {
      this.#sourceBuffers = Object.values(tracks).map((track) => track.buffer);
    });
    hls.on(Hls.Events.FRAG_LOADING, (_, { frag }) => this.#resetParserAtDiscontinuity(frag));
  }

  getBufferedSeconds() {
    return this.#hls.mainForwardBufferInfo?.len ?? 0;
  }

  // Unlike the buffered range, this continues past a hole, and ignores a slow download.
  getLiveDistance() {
    return this.#hls.latestLevelDetails.edge - this.#video.currentTime;
  }

  isBehind() {
    return this.getLiveDistance() > getDistances(this.#hls).live;
  }

  // Returns true if the "waiting" event begins a stall.
  handleWaiting() {
    const video = this.#video;
    const { empty } = getDistances(this.#hls);
    if (this.isStalled || video.seeking || video.played.length === 0) return false;
    if (this.getBufferedSeconds() > empty) return false;
    this.isStalled = true;
    // Not at a hole, which hls.js skips. Unlike pause(), this leaves the viewer's controls alone.
    const distance = this.getLiveDistance();
    if (distance < empty) video.playbackRate = 0;
    // Firefox stops beyond the edge, from where hls.js would seek back by a segment or more.
    if (distance < 0) video.currentTime += distance - EDGE_MARGIN_S;
    return true;
  }

  handlePlaying() {
    if (this.#video.playbackRate > 0) this.isStalled = false;
  }

  // Call while no further segment is expected.
  playRemainder() {
    if (this.#video.playbackRate > 0) return;
    const { live } = this.#hls.latestLevelDetails;
    if (!live || this.getBufferedSeconds() > getDistances(this.#hls).empty) this.#resume();
  }

  #resume() {
    this.isStalled = false;
    this.#video.playbackRate = SLOW_RATE;
  }

  // Each stall doubles the audio that Chromium needs to resume, up to 3 s. A seek resets that.
  #isWaitingForBrowser({ target }) {
    const { readyState, seeking, HAVE_FUTURE_DATA } = this.#video;
    return readyState < HAVE_FUTURE_DATA && !seeking && this.getBufferedSeconds() >= target;
  }

  // The first audio after a discontinuity can follow the keyframe, yet precede the last audio before
  // it. A SourceBuffer then drops all pictures until the next keyframe, unless it starts afresh.
  #resetParserAtDiscontinuity({ cc, sn }) {
    if (sn === "initSegment") return;
    const isDiscontinuity = cc !== (this.#loadedDiscontinuitySequence ?? cc);
    this.#loadedDiscontinuitySequence = cc;
    for (const buffer of this.#sourceBuffers) {
      if (isDiscontinuity && !buffer.updating) buffer.abort();
    }
  }

  // Media after a discontinuity can overlap the last pictures before it. If its decoder already has
  // those, Chromium drops all pictures until the next keyframe. A seek flushes the decoder.
  #flushDecoderAtDiscontinuity({ cc, start }) {
    const isDiscontinuity = cc > (this.#discontinuitySequence ?? cc);
    this.#discontinuitySequence = cc;
    const { buffered, currentTime } = this.#video;
    if (!isDiscontinuity || Math.abs(start - currentTime) >= DECODER_LOOKAHEAD_S) return;
    // If the old audio ended early, a hole follows, and a seek before it would not complete.
    const rangeStart = buffered.length > 0 ? buffered.start(buffered.length - 1) : 0;
    this.#video.currentTime = this.isStalled ? Math.max(currentTime, rangeStart) : currentTime;
  }

  #handleSegment(fragment) {
    const video = this.#video;
    this.#flushDecoderAtDiscontinuity(fragment);
    if (video.played.length === 0) return;
    const details = this.#hls.latestLevelDetails;
    const distance = this.getLiveDistance();
    const distances = getDistances(this.#hls);
    const hasSoughtBack = video.currentTime < this.#previousTime - distances.empty;
    this.#previousTime = video.currentTime;
    if (video.paused || hasSoughtBack || !AUTOMATIC_RATES.includes(video.playbackRate)) {
      this.#followsLive = false;
    } else if (distance <= distances.live) {
      this.#followsLive = true;
    }

    if (!AUTOMATIC_RATES.includes(video.playbackRate)) return;
    if (video.playbackRate === 0) {
      if (distance >= distances.resume) this.#resume();
    } else if (!details.live || !this.#followsLive) {
      video.playbackRate = 1;
    } else if (distance > distances.live) {
      video.currentTime = details.edge - distances.target;
    } else if (this.#isWaitingForBrowser(distances)) {
      video.currentTime += 0;
    } else if (fragment.sn >= details.endSN) {
      video.playbackRate = selectRate(video.playbackRate, distance, distances);
    }
  }
}
