import { Panel, renderBadge, renderBar, renderIdentifier, renderNote, renderPlayerLink, renderSparkline, Table } from "../components.js";
import { formatCompact, formatInteger, formatMilliseconds } from "../format.js";
import { html } from "../html.js";
import { DevelopmentToolbar, getDevelopmentActions } from "./development.js";
import { LatestDropPanel } from "./drop.js";
import { ProblemsPanel, renderProblemList } from "./problems.js";
import { WorldMap } from "./world_map.js";

const MAX_HOT_KEY_COUNT = 5;

function Metrics({ history, staleAge }) {
  const renderMetric = (title, tone, getValue, formatValue, unit) => {
    const values = history.samples.map(getValue);
    const chartedValues = values.map((value) => value ?? 0);
    return html`
      <section class="panel metric span-3" aria-label=${title}>
        ${renderNote(title)}
        <strong>${staleAge ? "–" : formatValue(values.at(-1))}<small>${unit}</small></strong>
        ${renderSparkline(tone, chartedValues)}
      </section>`;
  };
  const findWorstP99 = (sample) => Math.max(0, ...[...sample.regions.values()].map((region) => region.p99 ?? 0)) || undefined;
  const outboxTone = history.overview.links.every((link) => link.reachable) ? "info" : "error";
  const formatOutbox = (count) => history.getOutboxPrefix() + formatCompact(count);
  return [
    renderMetric("Committed writes", "warning", (sample) => sample.world.writeRate, formatCompact, "per second"),
    renderMetric("Reads", "info", (sample) => sample.world.readRate, formatCompact, "per second"),
    renderMetric("Write p99, worst region", "ok", findWorstP99, formatMilliseconds, "ms"),
    renderMetric("Outbox between regions", outboxTone, (sample) => sample.undeliveredCount, formatOutbox, "messages"),
  ];
}

function RegionsPanel({ history }) {
  const listWriteRates = (name) => history.samples.map((sample) => sample.regions.get(name)?.writeRate ?? 0);
  const columns = [
    { title: "Region", render: (name) => name },
    { title: "", render: (name) => renderSparkline("warning", listWriteRates(name)) },
    { title: "Writes/s", isNumeric: true, render: (name) => formatCompact(history.getRegionRates(name).writeRate) },
    { title: "Reads/s", isNumeric: true, render: (name) => formatCompact(history.getRegionRates(name).readRate) },
    { title: "p99 ms", isNumeric: true, render: (name) => formatMilliseconds(history.getRegionRates(name).p99) },
  ];
  return html`<${Panel} title="Regions" span=${4}><${Table} columns=${columns} rows=${history.overview.regions} /><//>`;
}

function renderConservation({ violations, checked_shard_count: checkedCount, shard_count: shardCount }, missingShards, staleAge) {
  if (violations.length > 0) {
    return renderBadge("error", `${violations.length} violations`);
  }
  if (staleAge || checkedCount === 0) {
    return renderBadge("warning", staleAge ? `As of ${staleAge} ago` : "Not checked");
  }
  return renderBadge(missingShards ? "warning" : "ok", `Conserved on ${checkedCount} of ${shardCount} shards`);
}

function SupplyPanel({ history, staleAge }) {
  const [{ supply, conservation }, missingShards] = [history.overview, history.describeMissingShards()];
  const aside = renderConservation(conservation, missingShards, staleAge);
  const createColumn = (title, field) => ({ title, isNumeric: true, render: (currency) => formatInteger(currency[field]) });
  const columns = [
    { title: "Currency", render: (currency) => currency.asset },
    createColumn("Minted", "minted"),
    createColumn("Sunk", "sunk"),
    createColumn("Held", "held"),
    ...(supply.some((currency) => currency.debts) ? [createColumn("Debts", "debts")] : []),
    missingShards ? { title: "In transit", isNumeric: true, render: () => "unknown" } : createColumn("In transit", "in_transit"),
  ];
  const placeholder = missingShards ? "The shards that serve have minted nothing." : "Nothing has been minted.";
  const chartedValues = history.samples.filter((sample) => sample.supply).map((sample) => sample.supply.get(supply[0]?.asset) ?? 0);
  return html`
    <${Panel} title="Money supply" span=${5} aside=${aside}>
      ${missingShards && html`<p>${renderBadge("warning", `Partial: ${missingShards}`)}</p>`}
      <${Table} columns=${columns} rows=${supply} placeholder=${placeholder} />
      ${supply.length > 0 && !missingShards && renderSparkline("ok", chartedValues)}
      ${renderProblemList(conservation.violations)}
      ${renderNote("Each shard checks held − debts = minted − sunk + received − sent for every asset.")}
    <//>`;
}

function HotKeysPanel({ hotKeys }) {
  const getRate = (hotKey) => hotKey.requests_per_second;
  const renderKey = ({ key, is_recipient: isRecipient }) => [
    key.includes(":") ? renderPlayerLink(key) : renderIdentifier(key),
    isRecipient && renderNote("recipient"),
  ];
  const columns = [
    { title: "Key", render: renderKey },
    { title: "", render: (hotKey) => renderBar("info", getRate(hotKey), getRate(hotKeys[0])) },
    { title: "Requests/s", isNumeric: true, render: (hotKey) => formatCompact(getRate(hotKey)) },
  ];
  return html`
    <${Panel} title="Hot keys" span=${3}><${Table} columns=${columns} rows=${hotKeys.slice(0, MAX_HOT_KEY_COUNT)} placeholder="No key is hot." /><//>`;
}

export function OverviewView({ history, assets, staleAge }) {
  const { overview } = history;
  const upCount = overview.nodes.filter((node) => node.is_up).length;
  const ledCount = overview.shards.filter((shard) => shard.leader).length;
  const aside = staleAge
    ? renderBadge("warning", `As of ${staleAge} ago`)
    : renderNote(`${upCount} of ${overview.nodes.length} nodes up · ${ledCount} of ${overview.shards.length} shards have a leader`);
  return html`
    <${ProblemsPanel} overview=${overview} />
    ${overview.development && html`<${DevelopmentToolbar} overview=${overview} />`}
    <${Metrics} history=${history} staleAge=${staleAge} />
    <${Panel} title="World" span=${8} aside=${aside}><${WorldMap} history=${history} development=${getDevelopmentActions(overview)} /><//>
    <${LatestDropPanel} dropId=${overview.latest_drop_id} assets=${assets} missingShards=${history.describeMissingShards()} />
    <${RegionsPanel} history=${history} />
    <${SupplyPanel} history=${history} staleAge=${staleAge} />
    <${HotKeysPanel} hotKeys=${overview.hot_keys} />`;
}
