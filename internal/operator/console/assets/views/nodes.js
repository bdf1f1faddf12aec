import { Button, Panel, renderBadge, renderNote, Table } from "../components.js";
import { formatCompact, formatInteger, formatMilliseconds } from "../format.js";
import { html } from "../html.js";
import { getDevelopmentActions } from "./development.js";
import { describeNodeState } from "./world_map.js";

const BYTES_PER_MEBIBYTE = 1 << 20;

function describeSearchLag({ feeds }) {
  if (!feeds?.length) {
    return "no index";
  }
  return feeds.every((feed) => feed.loaded) ? `${(Math.max(...feeds.map((feed) => feed.lag_ms ?? 0)) / 1000).toFixed(1)} s` : "loading";
}

function NodesPanel({ history: { overview, samples } }) {
  const getRates = (node) => samples.at(-1)?.nodes.get(node.name) ?? {};
  const development = getDevelopmentActions(overview);
  const createNumericColumn = (title, render) => ({ title, isNumeric: true, render: (node) => (node.is_up ? render(node) : "") });
  const columns = [
    { title: "Node", render: (node) => node.name },
    { title: "State", render: (node) => renderBadge(...describeNodeState(node)) },
    createNumericColumn("Leads", (node) => overview.shards.filter((shard) => shard.leader === node.name).length),
    createNumericColumn("Writes/s", (node) => formatCompact(getRates(node).writeRate)),
    createNumericColumn("Reads/s", (node) => formatCompact(getRates(node).readRate)),
    createNumericColumn("Cores", (node) => (getRates(node).coreCount ?? 0).toFixed(2)),
    createNumericColumn("MiB", (node) => formatInteger(node.rss_bytes / BYTES_PER_MEBIBYTE)),
    createNumericColumn("Search lag", describeSearchLag),
  ];
  if (development) {
    columns.push({
      title: "",
      isNumeric: true,
      render: (node) => html`<${Button} action=${() => development.toggleNode(node)}>${node.is_up ? "Kill" : "Restart"}<//>`,
    });
  }
  return html`<${Panel} title="Nodes"><${Table} columns=${columns} rows=${overview.nodes} getKey=${(node) => node.name} /><//>`;
}

function renderReplicaBadge({ node, state, lag_entry_count: lag }) {
  if (state === "leader") {
    return renderBadge("ok", node);
  }
  return state === "follower" ? renderBadge("muted", `${node} · ${formatCompact(lag)}`) : renderBadge("warning", `${node} · ${state}`);
}

function ShardsPanel({ shards }) {
  const columns = [
    { title: "Shard", render: (shard) => [shard.name, " ", !shard.leader && renderBadge("error", "no leader")] },
    {
      title: "Replicas, with their lag in log entries",
      render: (shard) => html`<div class="row">${shard.replicas.map(renderReplicaBadge)}</div>`,
    },
    { title: "Term", isNumeric: true, render: (shard) => shard.term },
    { title: "Outbox", isNumeric: true, render: (shard) => (shard.leader ? formatCompact(shard.unacknowledged_count) : "unknown") },
  ];
  return html`<${Panel} title="Shards" span=${6} aside=${renderNote("Leaders are green")}><${Table} columns=${columns} rows=${shards} /><//>`;
}

function LinksPanel({ history }) {
  const createColumn = (title, field) => ({
    title,
    isNumeric: true,
    render: (link) => history.getOutboxPrefix([link.from]) + formatInteger(link[field]),
  });
  const columns = [
    { title: "Direction", render: (link) => `${link.from} → ${link.to}` },
    {
      title: "Round trip",
      render: (link) => (link.reachable ? `${formatMilliseconds(link.round_trip_ms)} ms` : renderBadge("error", "unreachable")),
    },
    createColumn("Outbox", "unacknowledged_count"),
    createColumn("Backlog", "backlog_count"),
  ];
  return html`<${Panel} title="Links"><${Table} columns=${columns} rows=${history.overview.links} placeholder="The world has one region." /><//>`;
}

export function NodesView({ history }) {
  return html`
    <div class="stack span-6"><${NodesPanel} history=${history} /><${LinksPanel} history=${history} /></div>
    <${ShardsPanel} shards=${history.overview.shards} />`;
}
