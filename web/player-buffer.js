// Restores the buffer after a pause of the broadcast. A live playlist gains no time, so hls.js would
// otherwise stay at the live edge, where every late segment is a stall.

const EMPTY_BUFFER_S = 0.5;
// The next three are compared with the distance from the live edge when a segment arrives.
const RESUME_DISTANCE_S = 5;
const LOW_DISTANCE_S = 5.5;
const FULL_DISTANCE_S = 7;
const SLOW_RATE = 0.92;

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

  // Returns true if the "waiting" event begins a stall.
  handleWaiting() {
    const video = this.#video;
    if (this.isStalled || video.seeking || video.played.length === 0) return false;
    if (this.getBufferedSeconds() > EMPTY_BUFFER_S) return false;
    this.isStalled = true;
    // Not at a hole, which hls.js skips. Unlike pause(), this leaves the viewer's controls alone.
    if (this.getLiveDistance() < EMPTY_BUFFER_S) video.playbackRate = 0;
    return true;
  }

  handlePlaying() {
    if (this.#video.playbackRate > 0) this.isStalled = false;
  }

  // Call while no further segment is expected.
  playRemainder() {
    if (this.#video.playbackRate === 0 && this.getBufferedSeconds() > EMPTY_BUFFER_S)
      this.#resume();
  }

  #resume() {
    this.isStalled = false;
    this.#video.playbackRate = SLOW_RATE;
  }

  #handleSegment(fragment) {
    const video = this.#video;
    const distance = this.getLiveDistance();
    if (video.playbackRate === 0) {
      if (distance >= RESUME_DISTANCE_S) this.#resume();
    } else if (fragment.sn === this.#hls.latestLevelDetails.endSN) {
      // A rate that the viewer has chosen stays.
      if (distance < LOW_DISTANCE_S && video.playbackRate === 1) video.playbackRate = SLOW_RATE;
      if (distance >= FULL_DISTANCE_S && video.playbackRate === SLOW_RATE) video.playbackRate = 1;
    }
  }
}
