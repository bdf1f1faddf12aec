// The controls that only the console of `sunreach dev` has.

import { callApi } from "../api.js";
import { Button, renderBadge, renderNote } from "../components.js";
import { html } from "../html.js";

const FAULT_MESSAGES = { cut: "Cut", heal: "Healed", kill: "Killed", restart: "Restarted" };

async function injectFault(fault) {
  await callApi("development/fault", fault);
  return `${FAULT_MESSAGES[fault.kind]} ${[fault.target, fault.peer].filter(Boolean).join(" ↔ ") || "all links"}.`;
}

function toggleNode(node) {
  return injectFault({ kind: node.is_up ? "kill" : "restart", target: node.name });
}

/** Returns the fault actions, or undefined outside a development world. */
export function getDevelopmentActions(overview) {
  return overview.development && { injectFault, toggleNode };
}

export function DevelopmentToolbar({ overview }) {
  const isRunning = overview.development.is_traffic_running;
  const lastRegion = overview.regions.at(-1);
  const repairAll = async () => {
    await callApi("development/repair", {});
    return "Healed all links, and resumed or restarted all nodes.";
  };
  const startDrop = async () => {
    await callApi("development/drop", {});
    return "The drop opens in a moment, and buyers arrive from every region.";
  };
  return html`
    <section class="panel toolbar span-12" aria-label="Development controls">
      ${renderBadge("warning", "Development world")}
      ${renderNote("Click a link to cut it, or a node to kill it.")}
      <${Button} action=${() => callApi("development/traffic", { is_running: !isRunning })}>${isRunning ? "Stop traffic" : "Start traffic"}<//>
      <${Button} action=${() => callApi("development/flood", {})}>Flood a player<//>
      <${Button} action=${() => injectFault({ kind: "cut", target: lastRegion })}>Isolate ${lastRegion}<//>
      <${Button} action=${repairAll}>Repair everything<//>
      <${Button} action=${startDrop} isPrimary>Start a drop<//>
    </section>`;
}
