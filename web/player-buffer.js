// Keeps the distance from the live edge. A live playlist gains no time, so after a pause of the
// broadcast hls.js would otherwise stay at the edge, where every late segment is a stall.

const SLOW_RATE = 0.92;
const FAST_RATE = 1.06;

// Distances from the live edge in seconds. Except for `empty` and `live`, they apply when a segment
// or a part arrives. Below `low` and above `high`, the rate changes until the distance is `target`.
// Beyond `live`, the viewer has chosen to be behind.
function getDistances(hls) {
  if (!hls.lowLatencyMode)
    return { empty: 0.5, resume: 5, low: 5.5, target: 7, high: 14, live: 14 };
  const target = hls.targetLatency;
  return {
    empty: 0.25,
    resume: target / 2,
    low: target - 0.1,
    target,
    high: target + 0.1,
    live: target + 4,
  };
}

export class BufferControl {
  isStalled = false;
  #hls;
  #video;

  constructor(hls, video) {
    this.#hls = hls;
    this.#video = video;
    hls.on(Hls.Events.FRAG_BUFFERED, (_, { frag }) => this.#handleSegment(frag));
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
    if (this.getLiveDistance() < empty) video.playbackRate = 0;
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

  #handleSegment(fragment) {
    const video = this.#video;
    const details = this.#hls.latestLevelDetails;
    const distance = this.getLiveDistance();
    const { resume, low, target, high, live } = getDistances(this.#hls);
    if (video.playbackRate === 0) {
      if (distance >= resume) this.#resume();
    } else if (!details.live || distance > live) {
      if ([SLOW_RATE, FAST_RATE].includes(video.playbackRate)) video.playbackRate = 1;
    } else if (fragment.sn >= details.endSN) {
      // A rate that the viewer has chosen stays.
      if (video.playbackRate === (distance < target ? FAST_RATE : SLOW_RATE))
        video.playbackRate = 1;
      if (video.playbackRate === 1 && distance < low) video.playbackRate = SLOW_RATE;
      if (video.playbackRate === 1 && distance > high) video.playbackRate = FAST_RATE;
    }
  }
}
