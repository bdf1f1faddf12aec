import { executeRead } from "../api.js";
import { Panel, renderBadge, renderBar, renderIdentifier, renderNote, renderPlaceholder, Table } from "../components.js";
import { formatInteger, formatTimestamp, formatTimeUntil, getDisplayName } from "../format.js";
import { html } from "../html.js";
import { Resource } from "../resource.js";

const STATE_TONES = { scheduled: "info", open: "ok", drawing: "info", paused: "warning", sold_out: "warning", cancelled: "error" };

// This is the creator's view. A region that is cut off from the creator may have the control from the operator.
function describeUnconfirmedRegions(drop) {
  return `The drop's creator has no confirmation from ${drop.unconfirmed_regions.join(", ")}. Its state may be in force there already.`;
}

export function renderDropState(drop) {
  const awaitedRegions = drop.draw?.awaited_regions;
  return html`
    <div class="row">
      ${renderBadge(STATE_TONES[drop.state] ?? "muted", drop.state.replace("_", " "))}
      ${drop.unannounced && renderBadge("muted", "unannounced")}
      ${drop.stale && renderBadge("warning", "stale")}
    </div>
    ${drop.unconfirmed_regions && renderNote(describeUnconfirmedRegions(drop))}
    ${awaitedRegions && renderNote(`The draw waits for ${awaitedRegions.join(", ")}`)}`;
}

/** Describes the auctioned copies, or returns undefined if there are none. */
export function describeAuctions({ terms, sold_auction_count: soldCount, open_auction_count: openCount }) {
  return (
    terms.auction_count &&
    `${formatInteger(soldCount)} of ${formatInteger(terms.auction_count)} auctions sold, ${formatInteger(openCount)} open`
  );
}

function renderDrop(drop, assets) {
  const { item, price, currency, stock_count: stockCount = 0, opens_at: opensAt } = drop.terms;
  const getCount = (bucket, name) => bucket[`${name}_count`] ?? 0;
  const getCopyCount = (bucket) => getCount(bucket, "sold") + getCount(bucket, "available");
  const columns = [
    { title: "Bucket", render: (bucket) => [bucket.region, " ", bucket.stale && renderBadge("warning", "stale")] },
    { title: "", render: (bucket) => renderBar("warning", getCount(bucket, "sold"), getCopyCount(bucket)) },
    ...["Sold", "Available", "Waiting"].map((title) => ({
      title,
      isNumeric: true,
      render: (bucket) => formatInteger(getCount(bucket, title.toLowerCase())),
    })),
  ];
  const placeholder = drop.draw
    ? `A draw, whose entries close no earlier than ${formatTimestamp(drop.draw.closes_at)}`
    : "All copies are auctioned";
  const opening = drop.state === "scheduled" && `, opens in ${formatTimeUntil(opensAt)}`;
  const [soldCount, copyCount] = [(drop.sold_count ?? 0) + (drop.sold_auction_count ?? 0), stockCount + (drop.terms.auction_count ?? 0)];
  const offer = stockCount > 0 ? `for ${formatInteger(price)} ${currency}` : `by auction in ${currency}`;
  return html`
    <header>
      <p><span class="figure">${formatInteger(soldCount)}</span><span class="muted"> of ${formatInteger(copyCount)} sold</span></p>
      ${renderDropState(drop)}
    </header>
    ${renderBar("warning", soldCount, copyCount)}
    ${renderNote(`${getDisplayName(item, assets)} ${offer}`, opening, " · ", renderIdentifier(drop.drop_id))}
    ${describeAuctions(drop) && renderNote(describeAuctions(drop))}
    <${Table} columns=${columns} rows=${drop.buckets} placeholder=${placeholder} />`;
}

/** dropId may be undefined. missingShards, if defined, says why a later drop may exist. */
export function LatestDropPanel({ dropId, assets, missingShards }) {
  const content =
    dropId === undefined
      ? renderPlaceholder(missingShards ? `Unknown: ${missingShards}.` : "No drop has been created.")
      : html`
        <${Resource} query=${{ watch_drop: { id: dropId } }} load=${executeRead} render=${({ drop }) => renderDrop(drop, assets)} />
        ${missingShards && renderNote(`A later drop may exist: ${missingShards}.`)}`;
  return html`<${Panel} title="Latest drop" span=${4}>${content}<//>`;
}
