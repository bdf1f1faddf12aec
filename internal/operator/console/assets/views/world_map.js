import { runAction } from "../feedback.js";
import { formatCompact, formatMilliseconds } from "../format.js";
import { html } from "../html.js";
import { LAND_OUTLINES } from "./land.js";

const WIDTH = 1000;
const HEIGHT = 420;
const MAX_NODE_DOT_COUNT = 9;

// Longitude and latitude of the default regions. Any other world is drawn as a ring.
const LOCATIONS = new Map([
  ["americas-west", [-134, 36]],
  ["americas-east", [-68, 44]],
  ["europe", [24, 56]],
  ["southeast-asia", [114, 16]],
  ["oceania", [144, -32]],
]);

// How far each link bends from a straight line, so that no label covers another.
const BENDS = new Map([
  ["americas-east americas-west", 50],
  ["americas-east europe", 4],
  ["americas-east oceania", -40],
  ["americas-west europe", 68],
  ["americas-west oceania", -100],
  ["americas-west southeast-asia", -66],
  ["americas-east southeast-asia", 0],
  ["europe oceania", -70],
  ["europe southeast-asia", 26],
  ["oceania southeast-asia", 46],
]);

function projectLocation([longitude, latitude]) {
  return { x: ((longitude + 168) * WIDTH) / 348, y: ((74 - latitude) * HEIGHT) / 128 };
}

function renderLand() {
  const projectOutline = (outline) =>
    outline.split(" ").map((pair) => Object.values(projectLocation(pair.split(",").map(Number))).join(","));
  return html`
    <pattern id="land-dots" width="7" height="7" patternUnits="userSpaceOnUse"><circle cx="3.5" cy="3.5" r="1.5" /></pattern>
    ${LAND_OUTLINES.map((outline) => html`<polygon class="land" points=${projectOutline(outline).join(" ")} />`)}`;
}

function computeRingPosition(index, count) {
  const angle = (2 * Math.PI * index) / count + Math.PI;
  return { x: WIDTH * (0.5 + 0.38 * Math.cos(angle)), y: HEIGHT * (0.5 + 0.38 * Math.sin(angle)) };
}

/** Returns the attributes and tooltip that make an element run action, or nothing outside a development world. */
function describeAction(development, text, action) {
  return development ? [{ role: "button", "aria-label": text, onClick: () => runAction(action) }, html`<title>${text}</title>`] : [{}];
}

function renderLink(names, [from, to], directions, outboxPrefix, development) {
  const isCut = directions.some((link) => !link.reachable);
  const bend = BENDS.get(names.join(" ")) ?? 20;
  const length = Math.hypot(to.x - from.x, to.y - from.y);
  const offsetMidpoint = (distance) => ({
    x: (from.x + to.x) / 2 + (distance * (to.y - from.y)) / length,
    y: (from.y + to.y) / 2 - (distance * (to.x - from.x)) / length,
  });
  const [control, label] = [offsetMidpoint(2 * bend), offsetMidpoint(bend)];
  const path = `M${from.x},${from.y} Q${control.x},${control.y} ${to.x},${to.y}`;
  const queuedCount = directions.reduce((sum, link) => sum + link.unacknowledged_count, 0);
  const text = isCut
    ? `cut · ${outboxPrefix}${formatCompact(queuedCount)} queued`
    : `${formatMilliseconds(Math.max(0, ...directions.map((link) => link.round_trip_ms)))} ms`;
  const width = 18 + 5.8 * text.length;
  const [attributes, tooltip] = describeAction(development, `${isCut ? "Heal" : "Cut"} the link between ${names.join(" and ")}`, () =>
    development.injectFault({ kind: isCut ? "heal" : "cut", target: names[0], peer: names[1] }),
  );
  const tone = isCut ? "tone-error" : "tone-info";
  return {
    line: html`<g class=${tone}><path class="link" d=${path} />${!isCut && html`<path class="flow" d=${path} />`}</g>`,
    label: html`
      <g class="link-label ${tone}" transform="translate(${label.x} ${label.y})" ...${attributes}>
        ${tooltip}
        <rect x=${-width / 2} y="-10" width=${width} height="20" rx="10" />
        <text y="4">${text}</text>
      </g>`,
  };
}

/** Returns a node's tone and state. */
export function describeNodeState({ is_up: isUp, unreachable_regions: regions }) {
  if (!isUp) {
    return ["error", "no answer"];
  }
  return regions ? ["warning", `cannot reach ${regions.join(", ")}`] : ["ok", "up"];
}

function renderNodeDots(nodes, development) {
  if (nodes.length > MAX_NODE_DOT_COUNT) {
    return html`<text class="muted" y="23">${nodes.filter((node) => node.is_up).length} of ${nodes.length} nodes up</text>`;
  }
  return nodes.map((node, index) => {
    const [attributes, tooltip] = describeAction(development, `${node.is_up ? "Kill" : "Restart"} ${node.name}`, () =>
      development.toggleNode(node),
    );
    return html`
      <circle class="node tone-${describeNodeState(node)[0]}" cx=${15 * (index - (nodes.length - 1) / 2)} cy="19" r="4.6" ...${attributes}>
        ${tooltip ?? html`<title>${node.name}</title>`}
      </circle>`;
  });
}

function renderRegion(name, { x, y }, history, development) {
  const nodes = history.overview.nodes.filter((node) => node.region === name);
  const { writeRate, p99 } = history.getRegionRates(name);
  const tone = nodes.every((node) => describeNodeState(node)[0] === "ok") ? "ok" : "warning";
  return html`
    <g class="region tone-${tone}" transform="translate(${x} ${y})">
      <rect x="-72" y="-33" width="144" height="66" rx="11" />
      <text class="region-name" y="-13">${name}</text>
      <text class="muted" y="4">${formatCompact(writeRate)}/s · p99 ${formatMilliseconds(p99)} ms</text>
      ${renderNodeDots(nodes, development)}
    </g>`;
}

export function WorldMap({ history, development }) {
  const { regions, links } = history.overview;
  const isGeographic = regions.every((name) => LOCATIONS.has(name));
  const positions = new Map(
    regions.map((name, index) => [name, isGeographic ? projectLocation(LOCATIONS.get(name)) : computeRingPosition(index, regions.length)]),
  );
  const pairs = regions.flatMap((first) => regions.filter((second) => first < second).map((second) => [first, second]));
  const drawnLinks = pairs.map((names) => {
    const directions = links.filter((link) => names.includes(link.from) && names.includes(link.to));
    return renderLink(
      names,
      names.map((name) => positions.get(name)),
      directions,
      history.getOutboxPrefix(names),
      development,
    );
  });
  return html`
    <div class="map"><svg class="world" viewBox="0 0 ${WIDTH} ${HEIGHT}">
      ${isGeographic && renderLand()}
      ${drawnLinks.map((link) => link.line)}
      ${drawnLinks.map((link) => link.label)}
      ${regions.map((name) => renderRegion(name, positions.get(name), history, development))}
    </svg></div>`;
}
