import { createBadge, createButton, createNote, createPanel, createTable } from "../components.js";
import { createElement, updateChildren } from "../dom.js";
import { formatCompact, formatInteger, formatMilliseconds } from "../format.js";
import { getDevelopmentActions } from "./development.js";
import { describeNodeState } from "./world_map.js";

const BYTES_PER_MEBIBYTE = 1 << 20;

function describeSearchLag({ feeds }) {
  if (!feeds?.length) {
    return "no index";
  }
  return feeds.every((feed) => feed.loaded) ? `${(Math.max(...feeds.map((feed) => feed.lag_ms ?? 0)) / 1000).toFixed(1)} s` : "loading";
}

function createNodesPanel({ overview, samples }) {
  const getRates = (node) => samples.at(-1)?.nodes.get(node.name) ?? {};
  const development = getDevelopmentActions(overview);
  const createNumericColumn = (title, render) => ({ title, isNumeric: true, render: (node) => (node.is_up ? render(node) : "") });
  const columns = [
    { title: "Node", render: (node) => node.name },
    { title: "State", render: (node) => createBadge(...describeNodeState(node)) },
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
      render: (node) => createButton(node.is_up ? "Kill" : "Restart", () => development.toggleNode(node)),
    });
  }
  return createPanel({ title: "Nodes" }, createTable(columns, overview.nodes));
}

function createReplicaBadge({ node, state, lag_entry_count: lag }) {
  if (state === "leader") {
    return createBadge("ok", node);
  }
  return state === "follower" ? createBadge("muted", `${node} · ${formatCompact(lag)}`) : createBadge("warning", `${node} · ${state}`);
}

function createShardsPanel({ shards }) {
  return createPanel(
    { title: "Shards", span: 6, aside: createNote("Leaders are green") },
    createTable(
      [
        { title: "Shard", render: (shard) => [shard.name, !shard.leader && createBadge("error", "no leader")] },
        {
          title: "Replicas, with their lag in log entries",
          render: (shard) => createElement("div", { class: "row" }, shard.replicas.map(createReplicaBadge)),
        },
        { title: "Term", isNumeric: true, render: (shard) => shard.term },
        { title: "Outbox", isNumeric: true, render: (shard) => (shard.leader ? formatCompact(shard.unacknowledged_count) : "unknown") },
      ],
      shards,
    ),
  );
}

function createLinksPanel(history) {
  const createColumn = (title, field) => ({
    title,
    isNumeric: true,
    render: (link) => history.getOutboxPrefix([link.from]) + formatInteger(link[field]),
  });
  return createPanel(
    { title: "Links" },
    createTable(
      [
        { title: "Direction", render: (link) => `${link.from} → ${link.to}` },
        {
          title: "Round trip",
          render: (link) => (link.reachable ? `${formatMilliseconds(link.round_trip_ms)} ms` : createBadge("error", "unreachable")),
        },
        createColumn("Outbox", "unacknowledged_count"),
        createColumn("Backlog", "backlog_count"),
      ],
      history.overview.links,
      "The world has one region.",
    ),
  );
}

export function createNodesView({ history }) {
  const content = createElement("div", { class: "contents" });
  const update = () =>
    updateChildren(
      content,
      createElement("div", { class: "stack span-6" }, createNodesPanel(history), createLinksPanel(history)),
      createShardsPanel(history.overview),
    );
  return { content, update };
}
