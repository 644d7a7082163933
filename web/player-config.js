// The hls.js configuration for vmesh. journal/player-failover.md has the measurements.

// NetworkErrorAction.SendAlternateToPenaltyBox and ErrorActionFlags.MoveAllAlternatesMatchingHost.
// The script build of hls.js does not export these enumerations.
const SWITCH_PATHWAY = { action: 2, flags: 1 };

export function isNodeFailure(error) {
  const { LEVEL_LOAD_TIMEOUT, FRAG_LOAD_TIMEOUT } = Hls.ErrorDetails;
  return (
    [LEVEL_LOAD_TIMEOUT, FRAG_LOAD_TIMEOUT].includes(error.details) || error.response?.code === 0
  );
}

// After a failed request, hls.js tries every other rendition of the same node before another node,
// which costs a timeout each. This controller leaves a node that does not answer at once.
class PathwayErrorController extends Hls.DefaultConfig.errorController {
  constructor(hls) {
    super(hls);
    // Runs after the base class has chosen an action, and before the steering controller reads it.
    hls.on(Hls.Events.ERROR, (_, error) => {
      if (isNodeFailure(error) && error.errorAction?.action === SWITCH_PATHWAY.action) {
        error.errorAction = { ...SWITCH_PATHWAY };
      }
    });
    // This listener runs before those of the other controllers, which read what it sets.
    hls.on(Hls.Events.LEVEL_LOADED, (_, { details }) => {
      if (hls.config.startDistance) details.startTimeOffset = -hls.config.startDistance;
      if (!details.partTarget || hls.lowLatencyMode) return;
      hls.lowLatencyMode = true;
      hls.targetLatency = hls.config.partHoldBack;
      // If hls.js trims the buffer while it appends a part, it forgets that segment's earlier parts,
      // and loads nothing until they have left the playlist. The browser evicts old media instead.
      hls.config.backBufferLength = Infinity;
      // A reload blocks for a part and a failover. After a timeout, hls.js would poll each second.
      hls.config.playlistLoadPolicy = createLoadPolicy(1600, 2500, 1);
    });
  }
}

function createLoadPolicy(maxTimeToFirstByteMs, maxLoadTimeMs, timeoutRetryCount) {
  const timeoutRetry = { maxNumRetry: timeoutRetryCount, retryDelayMs: 0, maxRetryDelayMs: 0 };
  return { default: { maxTimeToFirstByteMs, maxLoadTimeMs, timeoutRetry, errorRetry: null } };
}

// Loads again after a fatal network error, and keeps the buffer. hls.js would avoid each node that
// has failed for five minutes, although the cause may have been the viewer's own network.
export function resumeLoading(hls) {
  for (const controller of hls.networkControllers) {
    if (controller.penalizedPathways) controller.penalizedPathways = {};
  }
  hls.startLoad(hls.media.currentTime, true);
}

export const HLS_CONFIG = {
  errorController: PathwayErrorController,
  errorPenaltyExpireMs: 10000, // Tries a shed rendition again, which may have returned.
  // Reload when the next segment is due, so that a healthy node answers at once.
  lowLatencyMode: false,
  // Seconds behind the last part, if the playlist has parts (journal/low-latency-playback.md).
  partHoldBack: 1.3,
  startDistance: null, // Seconds before the end of a rewind playlist, at which playback starts.
  // At least 6 s stay buffered. That covers a transcoder's failover and a change of node together.
  liveSyncDurationCount: 4,
  liveSyncOnStallIncrease: 0,
  initialLiveManifestSize: 3,
  backBufferLength: 30,
  // fMP4 needs no transmuxing, and a worker would need blob: scripts in the security policy.
  enableWorker: false,
  manifestLoadPolicy: createLoadPolicy(2500, 5000, 0),
  // The retry does not block, so it distinguishes a late segment from a silent node.
  playlistLoadPolicy: createLoadPolicy(1250, 2500, 1),
  fragLoadPolicy: createLoadPolicy(1500, 4000, 0),
};
