import { callApi } from "../api.js";
import { Panel, renderBadge, Table } from "../components.js";
import { html } from "../html.js";
import { Resource } from "../resource.js";

const STATE_TONES = { on: "ok", off: "error", changing: "warning", unknown: "muted" };

const getName = ({ feature, reason }) => (reason ? `mint reason "${reason}"` : feature.replace("FEATURE_", "").toLowerCase());

function renderSwitches({ regions }) {
  const names = new Set(regions.flatMap((region) => (region.switches ?? []).map(getName)));
  const renderState = (region, name) => {
    const state = region.unreachable ? "unknown" : (region.switches.find((candidate) => getName(candidate) === name)?.state ?? "on");
    return renderBadge(STATE_TONES[state], state);
  };
  const regionColumns = regions.map((region) => ({ title: region.region, render: (name) => renderState(region, name) }));
  return html`<${Table} columns=${[{ title: "Switch", render: (name) => name }, ...regionColumns]} rows=${[...names]} placeholder="No region answers." />`;
}

export function SwitchStatesPanel() {
  return html`<${Panel} title="Switches in force"><${Resource} load=${() => callApi("switches")} render=${renderSwitches} /><//>`;
}
