// Builds elements. Data becomes text nodes only, never markup.

const SEVERITIES = {
  live: "success",
  idle: "secondary",
  off_air: "secondary",
  paused: "warning",
  stalled: "error",
  no_input: "error",
  no_primary: "error",
};

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

export function formatCode(code) {
  return code.replaceAll("_", " ");
}

export function formatTime(unixTimeMs) {
  return new Date(unixTimeMs).toLocaleTimeString([], { hourCycle: "h23" });
}

export function formatLiveEdge(nextSequence) {
  return nextSequence > 0 ? String(nextSequence - 1) : "–";
}

export function formatEnd(end) {
  if (!end) return "–";
  const cause = end.refusal_code ? `refused (${end.refusal_code})` : end.cause;
  return `${formatCode(cause)} at ${formatTime(end.unix_time_ms)}`;
}

export function formatDuration(milliseconds) {
  return milliseconds === null ? "–" : `${milliseconds} ms`;
}

export function createStateBadge(state) {
  return createElement("span", `badge ${SEVERITIES[state] ?? "warning"}`, formatCode(state));
}

export function createRow(cells, tag = "td") {
  return createElement("tr", "", ...cells.map((cell) => createElement(tag, "", ...[cell].flat())));
}

// Like replaceChildren, but keeps the nodes that stay, and with them focus, selection and tooltips.
export function updateChildren(parent, children) {
  for (const [index, child] of children.entries()) {
    const old = parent.childNodes[index];
    if (!old) {
      parent.append(child);
    } else if (old.nodeName !== child.nodeName) {
      old.replaceWith(child);
    } else if (old.nodeType === Node.TEXT_NODE) {
      if (old.data !== child.data) old.data = child.data;
    } else if (!old.isEqualNode(child)) {
      old.className = child.className;
      old.title = child.title;
      old.style.cssText = child.style.cssText;
      updateChildren(old, [...child.childNodes]);
    }
  }
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}
