import { executeRead } from "../api.js";
import { createBadge, createBar, createIdentifier, createNote, createPanel, createPlaceholder, createTable } from "../components.js";
import { createElement } from "../dom.js";
import { formatInteger, formatTimestamp, formatTimeUntil } from "../format.js";

export const STATE_TONES = { scheduled: "info", open: "ok", drawing: "info", paused: "warning", sold_out: "warning", cancelled: "error" };

function describeDrop(drop, assets) {
  const { item, price, currency, stock_count: stockCount = 0, opens_at: opensAt } = drop.terms;
  const getCount = (bucket, name) => bucket[`${name}_count`] ?? 0;
  const getCopyCount = (bucket) => getCount(bucket, "sold") + getCount(bucket, "available");
  return [
    createElement(
      "p",
      {},
      createElement("span", { class: "figure" }, formatInteger(drop.sold_count)),
      createElement("span", { class: "muted" }, ` of ${formatInteger(stockCount)} sold`),
    ),
    createBar("warning", drop.sold_count ?? 0, stockCount),
    createNote(
      `${assets.get(item)?.display_name ?? item} for ${formatInteger(price)} ${currency}`,
      drop.state === "scheduled" && `, opens in ${formatTimeUntil(opensAt)}`,
      " · ",
      createIdentifier(drop.drop_id),
    ),
    createTable(
      [
        { title: "Bucket", render: (bucket) => [bucket.region, " ", bucket.stale && createBadge("warning", "stale")] },
        { title: "", render: (bucket) => createBar("warning", getCount(bucket, "sold"), getCopyCount(bucket)) },
        ...["Sold", "Available", "Waiting"].map((title) => ({
          title,
          isNumeric: true,
          render: (bucket) => formatInteger(getCount(bucket, title.toLowerCase())),
        })),
      ],
      drop.buckets,
      drop.draw ? `A draw, whose entries close at ${formatTimestamp(drop.draw.closes_at)}` : "All copies are auctioned",
    ),
  ];
}

/** Returns the panel of the drop with dropId, which may be undefined. silence, if defined, says why a later drop may exist. */
export async function loadDropPanel(dropId, assets, silence) {
  const options = { title: "Latest drop", span: 4 };
  if (dropId === undefined) {
    return createPanel(options, createPlaceholder(silence ? `Unknown: ${silence}.` : "No drop has been created."));
  }
  try {
    const { drop } = await executeRead({ watch_drop: { id: dropId } });
    const aside = [
      createBadge(STATE_TONES[drop.state] ?? "muted", drop.state.replace("_", " ")),
      drop.stale && createBadge("warning", "stale"),
    ];
    return createPanel({ ...options, aside }, describeDrop(drop, assets), silence && createNote(`A later drop may exist: ${silence}.`));
  } catch (error) {
    return createPanel(options, createPlaceholder(error.message));
  }
}
