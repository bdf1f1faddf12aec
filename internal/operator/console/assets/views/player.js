import { executeRead, getHomeRegion } from "../api.js";
import {
  createAsyncRegion,
  createBadge,
  createField,
  createForm,
  createIdentifier,
  createNote,
  createPanel,
  createPlaceholder,
  createPlayerLink,
  createTable,
  loadPages,
} from "../components.js";
import { createElement } from "../dom.js";
import { formatInteger, formatTimestamp, parseAssetName, parseSerial } from "../format.js";

const PAGE_SIZE = 20;
// Player.held includes the escrow of these locations.
const HELD_LOCATIONS = ["bid", "draw"];

function createSerialLink(serial) {
  return serial && [" ", createElement("a", { class: "identifier", href: `#player/${serial}` }, `#${serial}`)];
}

function describeAmount(amount, assets) {
  const name = assets.get(amount.asset)?.display_name ?? amount.asset;
  return [name, createSerialLink(amount.serial), amount.attributes && createNote(amount.attributes)];
}

function createEntryTable(entries, assets, isPlayerShown) {
  const describeChange = ({ quantity = "0" }) =>
    quantity.startsWith("-") ? createBadge("warning", formatInteger(quantity)) : createBadge("ok", `+${formatInteger(quantity)}`);
  const describeCause = (entry) => [entry.kind, entry.reason && `: ${entry.reason}`, " ", createPlayerLink(entry.counterparty)];
  return createTable(
    [
      { title: "Time and entry ID", render: (entry) => [formatTimestamp(entry.timestamp), createNote(createIdentifier(entry.id))] },
      isPlayerShown && { title: "Player", render: (entry) => createPlayerLink(entry.player) },
      { title: "Cause", render: (entry) => [describeCause(entry), entry.service && createNote(`by ${entry.service}`)] },
      { title: "Asset", render: (entry) => [describeAmount(entry, assets), entry.holding !== "available" && createNote(entry.holding)] },
      { title: "Change", isNumeric: true, render: describeChange },
      {
        title: "Balance",
        isNumeric: true,
        render: (entry) => entry.holding === "available" && !entry.serial && formatInteger(entry.balance),
      },
    ].filter(Boolean),
    entries,
    "No entries.",
  );
}

function describeInventory(state, assets) {
  const listRows = (status, tone, amounts = []) => amounts.map((amount) => ({ amount, badge: createBadge(tone, status) }));
  const rows = [
    ...listRows("held", "info", state.held),
    ...(state.escrow ?? [])
      .filter(({ location }) => !HELD_LOCATIONS.includes(location))
      .flatMap(({ location, amounts }) => listRows(location, "info", amounts)),
    ...listRows("claimable", "warning", state.claimable),
    ...listRows("available", "muted", state.available),
  ];
  const describePending = (request) =>
    createNote(`Pending ${request.operation} on `, createIdentifier(request.target_id), `, waiting for ${request.owner_region}`);
  return [
    createElement(
      "div",
      { class: "row" },
      createNote(`Version ${formatInteger(state.version)}`),
      state.frozen && createBadge("error", "frozen"),
    ),
    state.pending_requests?.map(describePending),
    createTable(
      [
        { title: "Asset", render: (row) => describeAmount(row.amount, assets) },
        { title: "Status", render: (row) => row.badge },
        { title: "Quantity", isNumeric: true, render: (row) => formatInteger(row.amount.quantity) },
      ],
      rows,
      "The inventory is empty.",
    ),
  ];
}

function createPlayerPanels(player, assets) {
  const [inventory, ledger] = [createAsyncRegion(), createAsyncRegion()];
  const readPage = (query, parameters) => executeRead({ [query]: { player, page_size: PAGE_SIZE, ...parameters } }, getHomeRegion(player));
  loadPages(inventory, async (pageToken) => {
    const { player: state } = await readPage("get_player", { page_token: pageToken, include_listings: true });
    return { content: describeInventory(state, assets), nextPageToken: state.next_page_token };
  });
  const showLedger = ({ asset }) =>
    loadPages(ledger, async (pageToken) => {
      const { ledger_entry_page: page } = await readPage("list_ledger_entries", {
        asset: parseAssetName(asset, assets),
        page_token: pageToken,
      });
      const content = [createEntryTable(page.entries, assets, false), page.pruned && createNote("Older entries have been pruned.")];
      return { content, nextPageToken: page.next_page_token };
    });
  showLedger({});
  return [
    createPanel({ title: "Inventory", span: 4 }, inventory.element),
    createPanel(
      { title: "Ledger", span: 8 },
      createForm(createField("Asset", "asset", { placeholder: "gold" }), "Filter", showLedger),
      ledger.element,
    ),
  ];
}

function createItemPanel(serial, assets) {
  const region = createAsyncRegion();
  loadPages(region, async (pageToken) => {
    const { item_history: history } = await executeRead({ get_item_history: { serial, page_token: pageToken } });
    const content = [
      createElement("div", { class: "row" }, createBadge("info", history.location.state), createPlayerLink(history.location.player)),
      history.missing_regions && createNote(`Incomplete: no answer from ${history.missing_regions.join(", ")}.`),
      createEntryTable(history.entries, assets, true),
    ];
    return { content, nextPageToken: history.next_page_token };
  });
  return createPanel({ title: "Item provenance" }, region.element);
}

/** subject is a player ID, the serial of a unique item, or empty. */
export function createPlayerView({ assets }, subject) {
  const field = createField("Player, or serial of a unique item", "subject", { required: true, value: subject, placeholder: "europe:42" });
  const open = (values) => {
    location.hash = `player/${encodeURIComponent(values.subject)}`;
    if (values.subject === subject) {
      dispatchEvent(new HashChangeEvent("hashchange"));
    }
  };
  const form = createPanel(
    { title: "Look up" },
    createForm(field, "Open", open),
    !subject && createPlaceholder("Shows an inventory and ledger, or where an item is."),
  );
  if (!subject) {
    return { content: form };
  }
  return { content: [form, /^#?\d+$/.test(subject) ? createItemPanel(parseSerial(subject), assets) : createPlayerPanels(subject, assets)] };
}
