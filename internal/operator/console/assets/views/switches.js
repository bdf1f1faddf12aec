import { executeRead } from "../api.js";
import { createAsyncRegion, createBadge, createPanel, createTable } from "../components.js";

const STATE_TONES = { on: "ok", off: "error", changing: "warning", unknown: "muted" };

const getName = ({ feature, reason }) => (reason ? `mint reason "${reason}"` : feature.replace("FEATURE_", "").toLowerCase());

async function renderSwitches() {
  const { regions } = (await executeRead({ get_switches: {} })).switches;
  const names = new Set(regions.flatMap((region) => (region.switches ?? []).map(getName)));
  const renderState = (region, name) => {
    const state = region.unreachable ? "unknown" : (region.switches.find((candidate) => getName(candidate) === name)?.state ?? "on");
    return createBadge(STATE_TONES[state], state);
  };
  const regionColumns = regions.map((region) => ({ title: region.region, render: (name) => renderState(region, name) }));
  return createTable([{ title: "Switch", render: (name) => name }, ...regionColumns], [...names], "No region answers.");
}

/** Returns the panel of each region's switches, and a function that refreshes it. */
export function createSwitchStatesPanel() {
  const region = createAsyncRegion();
  let isLoading = false;
  const update = async () => {
    // A read waits for an unreachable region for longer than the interval between updates.
    if (!isLoading) {
      isLoading = true;
      await region.load(renderSwitches);
      isLoading = false;
    }
  };
  return { element: createPanel({ title: "Switches in force" }, region.element), update };
}
