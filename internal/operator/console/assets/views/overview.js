import {
  createBadge,
  createBar,
  createIdentifier,
  createNote,
  createPanel,
  createPlayerLink,
  createSparkline,
  createTable,
} from "../components.js";
import { createElement, setChildren, updateChildren } from "../dom.js";
import { formatCompact, formatInteger, formatMilliseconds } from "../format.js";
import { createDevelopmentToolbar, getDevelopmentActions } from "./development.js";
import { loadDropPanel } from "./drop.js";
import { createWorldMap } from "./world_map.js";

const MAX_PROBLEM_COUNT = 6;
const MAX_ROW_COUNT = 5;

function createMetric(title, tone, values, formatValue, unit) {
  return createElement(
    "section",
    { class: "panel metric span-3", "aria-label": title },
    createNote(title),
    createElement("strong", {}, formatValue(values.at(-1)), createElement("small", {}, unit)),
    createSparkline(
      tone,
      values.map((value) => value ?? 0),
    ),
  );
}

function createMetrics(history) {
  const { samples, overview } = history;
  const findWorstP99 = (sample) => Math.max(0, ...[...sample.regions.values()].map((region) => region.p99 ?? 0)) || undefined;
  const backlogTone = overview.links.every((link) => link.reachable) ? "info" : "error";
  return [
    createMetric(
      "Committed writes",
      "warning",
      samples.map((sample) => sample.world.writeRate),
      formatCompact,
      "per second",
    ),
    createMetric(
      "Reads",
      "info",
      samples.map((sample) => sample.world.readRate),
      formatCompact,
      "per second",
    ),
    createMetric("Write p99, worst region", "ok", samples.map(findWorstP99), formatMilliseconds, "ms"),
    createMetric(
      "Outbox between regions",
      backlogTone,
      samples.map((sample) => sample.undeliveredCount),
      (count) => history.getOutboxPrefix() + formatCompact(count),
      "messages",
    ),
  ];
}

function createRegionsPanel(history) {
  const listWriteRates = (name) => history.samples.map((sample) => sample.regions.get(name).writeRate);
  return createPanel(
    { title: "Regions", span: 4 },
    createTable(
      [
        { title: "Region", render: (name) => name },
        { title: "", render: (name) => createSparkline("warning", listWriteRates(name)) },
        { title: "Writes/s", isNumeric: true, render: (name) => formatCompact(history.getRegionRates(name).writeRate) },
        { title: "Reads/s", isNumeric: true, render: (name) => formatCompact(history.getRegionRates(name).readRate) },
        { title: "p99 ms", isNumeric: true, render: (name) => formatMilliseconds(history.getRegionRates(name).p99) },
      ],
      history.overview.regions,
    ),
  );
}

function createSupplyPanel(history) {
  const [{ supply, conservation }, silence] = [history.overview, history.describeSilentShards()];
  const chartedAsset = supply[0]?.asset;
  const violationCount = conservation.violations.length;
  const aside =
    violationCount > 0
      ? createBadge("error", `${violationCount} violations`)
      : createBadge(silence ? "warning" : "ok", `Conserved on ${conservation.checked_shard_count} of ${conservation.shard_count} shards`);
  const createColumn = (title, field) => ({ title, isNumeric: true, render: (currency) => formatInteger(currency[field]) });
  return createPanel(
    { title: "Money supply", span: 5, aside },
    silence && createBadge("warning", `Partial: ${silence}`),
    createTable(
      [
        { title: "Currency", render: (currency) => currency.asset },
        createColumn("Minted", "minted"),
        createColumn("Sunk", "sunk"),
        createColumn("Held", "held"),
        silence ? { title: "In transit", isNumeric: true, render: () => "unknown" } : createColumn("In transit", "in_transit"),
      ],
      supply,
      silence ? "The shards that answer have minted nothing." : "Nothing has been minted.",
    ),
    chartedAsset &&
      createSparkline(
        "ok",
        history.samples.map((sample) => sample.supply.get(chartedAsset) ?? 0),
      ),
    violationCount > 0 && createProblemList(conservation.violations),
    createNote("Each shard checks held = minted − sunk + received − sent for every asset."),
  );
}

function createHotKeysPanel({ hot_keys: hotKeys }) {
  const getRate = (hotKey) => hotKey.requests_per_second;
  return createPanel(
    { title: "Hot keys", span: 3 },
    createTable(
      [
        { title: "Key", render: ({ key }) => (key.includes(":") ? createPlayerLink(key) : createIdentifier(key)) },
        { title: "", render: (hotKey) => (hotKey.is_recipient ? "recipient" : "") },
        { title: "", render: (hotKey) => createBar("info", getRate(hotKey), getRate(hotKeys[0])) },
        { title: "Requests/s", isNumeric: true, render: (hotKey) => formatCompact(getRate(hotKey)) },
      ],
      hotKeys.slice(0, MAX_ROW_COUNT),
      "No key is hot.",
    ),
  );
}

function createProblemList(problems) {
  const createList = (lines) =>
    createElement(
      "ul",
      { class: "problems" },
      lines.map((line) => createElement("li", {}, line)),
    );
  const rest = problems.slice(MAX_PROBLEM_COUNT);
  return [
    createList(problems.slice(0, MAX_PROBLEM_COUNT)),
    rest.length > 0 && createElement("details", {}, createElement("summary", {}, `${rest.length} more`), createList(rest)),
  ];
}

export function createOverviewView({ history, assets }) {
  const [above, dropRegion, below] = Array.from({ length: 3 }, () => createElement("div", { class: "contents" }));
  let isLoadingDrop = false;
  const updateDrop = async () => {
    isLoadingDrop = true;
    updateChildren(dropRegion, await loadDropPanel(history.overview.latest_drop_id, assets, history.describeSilentShards()));
    isLoadingDrop = false;
  };
  const update = () => {
    const { overview } = history;
    const upCount = overview.nodes.filter((node) => node.is_up).length;
    const ledCount = overview.shards.filter((shard) => shard.leader).length;
    const aside = createNote(
      `${upCount} of ${overview.nodes.length} nodes up · ${ledCount} of ${overview.shards.length} shards have a leader`,
    );
    updateChildren(
      above,
      overview.development && createDevelopmentToolbar(overview),
      createMetrics(history),
      createPanel({ title: "World", span: 8, aside }, createWorldMap(history, getDevelopmentActions(overview))),
    );
    updateChildren(
      below,
      createRegionsPanel(history),
      createSupplyPanel(history),
      createHotKeysPanel(overview),
      overview.problems.length > 0 && createPanel({ title: "Problems" }, createProblemList(overview.problems)),
    );
    if (!isLoadingDrop) {
      updateDrop();
    }
  };
  setChildren(dropRegion, createPanel({ title: "Latest drop", span: 4 }));
  return { content: [above, dropRegion, below], update };
}
