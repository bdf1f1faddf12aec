import { executeRead, executeWorldRead, getHomeRegion } from "../api.js";
import {
  Field,
  Form,
  Panel,
  renderBadge,
  renderIdentifier,
  renderItemState,
  renderNote,
  renderPlaceholder,
  renderPlayerLink,
  renderWarning,
  Table,
} from "../components.js";
import { formatInteger, formatTimestamp, getDisplayName, parseAssetName, parseSerial } from "../format.js";
import { html } from "../html.js";
import { PagedResource, refreshResources } from "../resource.js";
import { getParameters, getRoute, setParameters } from "../route.js";

const PAGE_SIZE = 20;
// Player.held includes the escrow of these locations.
const HELD_LOCATIONS = ["bid", "draw"];
// Three bits of an object ID from this index up are its kind; see objectid.GetKind.
const OBJECT_KIND_SHIFT = 45n;
const OBJECT_KINDS = ["listing", "item", "drop", "trade, order or mail"];
const HOLDING_NOTES = { escrow: "from escrow, not from the balance" };
const LOCATION_ROLES = { mail: "sent by", listed: "listed by", trade: "offered by", in_transit: "to", destroyed: "by" };

const renderReference = (id) => [OBJECT_KINDS[Number((BigInt(id) >> OBJECT_KIND_SHIFT) & 7n)] ?? "listing", " ", renderIdentifier(id)];

function renderAmount(amount, assets) {
  const { asset, serial } = amount;
  const link = serial && html`<a class="identifier" href="#player/${serial}">#${serial}</a>`;
  return [getDisplayName(asset, assets), " ", link, renderItemState(amount)];
}

function describeFill({ quantity, price, resting_quantity: restingQuantity = "0" }) {
  return `${formatInteger(quantity)} for ${formatInteger(price)}, ${formatInteger(restingQuantity)} still on the book`;
}

function renderCause(entry) {
  return [
    `${entry.kind}${entry.reason ? `: ${entry.reason}` : ""} `,
    renderPlayerLink(entry.counterparty),
    entry.fill && renderNote(describeFill(entry.fill)),
    entry.corrected_entry_id && renderNote("corrects entry ", renderIdentifier(entry.corrected_entry_id)),
    entry.reference_id && renderNote("for ", renderReference(entry.reference_id)),
    entry.external_reference && renderNote(`reference ${entry.external_reference}`),
    entry.service && renderNote(`by ${entry.service}`),
  ];
}

function renderEntries(entries, assets, isPlayerShown) {
  const renderChange = ({ quantity = "0" }) =>
    quantity.startsWith("-") ? renderBadge("warning", formatInteger(quantity)) : renderBadge("ok", `+${formatInteger(quantity)}`);
  const renderHolding = ({ holding, kind }) =>
    holding !== "available" && renderNote((kind === "sink" && HOLDING_NOTES[holding]) || holding);
  const renderAsset = (entry) => (entry.item || entry.asset) && [renderAmount(entry.item ?? entry, assets), renderHolding(entry)];
  const columns = [
    { title: "Time and entry ID", render: (entry) => [formatTimestamp(entry.timestamp), renderNote(renderIdentifier(entry.id))] },
    isPlayerShown && { title: "Player", render: (entry) => renderPlayerLink(entry.player) },
    { title: "Cause", render: renderCause },
    { title: "Asset", render: renderAsset },
    { title: "Change", isNumeric: true, render: (entry) => entry.asset && !entry.item && renderChange(entry) },
    {
      title: "Balance",
      isNumeric: true,
      render: (entry) => ["available", "debt"].includes(entry.holding) && !entry.serial && formatInteger(entry.balance),
    },
  ];
  return html`<${Table} columns=${columns.filter(Boolean)} rows=${entries} placeholder="No entries." getKey=${(entry) => entry.id} />`;
}

function renderInventory(state, assets) {
  if (state.newPlayer) {
    return html`<p class="warning">This player has moved to ${renderPlayerLink(state.newPlayer)}. The ledger has the entries from before.</p>`;
  }
  const listRows = (status, tone, amounts = []) => amounts.map((amount) => ({ amount, badge: renderBadge(tone, status) }));
  const rows = [
    ...listRows("debt", "error", state.debts),
    ...listRows("held", "info", state.held),
    ...(state.escrow ?? [])
      .filter(({ location }) => !HELD_LOCATIONS.includes(location))
      .flatMap(({ location, amounts }) => listRows(location, "info", amounts)),
    ...listRows("claimable", "warning", state.claimable),
    ...listRows("available", "muted", state.available),
  ];
  const renderPending = (request) =>
    renderNote(
      `Pending ${request.operation}`,
      request.target_id && [" on ", renderIdentifier(request.target_id)],
      `, waiting for ${request.owner_region}`,
    );
  const columns = [
    { title: "Asset", render: (row) => renderAmount(row.amount, assets) },
    { title: "Status", render: (row) => row.badge },
    { title: "Quantity", isNumeric: true, render: (row) => formatInteger(row.amount.quantity) },
  ];
  return html`
    <div class="row">${renderNote(`Version ${formatInteger(state.version)}`)}${state.frozen && renderBadge("error", "frozen")}</div>
    ${state.system_account && renderNote("A system account, which the leaderboards leave out.")}
    ${state.previous_players?.map((previous) => renderNote("Moved from ", renderPlayerLink(previous)))}
    ${state.changed_since_first_page && renderWarning("The player has changed since the first page, so the pages do not add up to one inventory.")}
    ${state.pending_requests?.map(renderPending)}
    <${Table} columns=${columns} rows=${rows} placeholder="The inventory is empty." />`;
}

function renderMailbox({ mail }, assets) {
  const renderAttachment = (amount) => html`<div>${formatInteger(amount.quantity)} × ${renderAmount(amount, assets)}</div>`;
  const columns = [
    { title: "Sent and mail ID", render: (row) => [formatTimestamp(row.sent_at), renderNote(renderIdentifier(row.mail_id))] },
    { title: "Sender", render: (row) => renderPlayerLink(row.sender) },
    { title: "Attachments", render: (row) => row.contents.attachments?.map(renderAttachment) },
    {
      title: "Price",
      isNumeric: true,
      render: ({ contents }) => contents.price && `${formatInteger(contents.price)} ${contents.currency}`,
    },
  ];
  return html`<${Table} columns=${columns} rows=${mail} placeholder="No mail." getKey=${(row) => row.mail_id} />`;
}

/** Returns { newPlayer } for the error of a moved player, and throws any other. */
function catchMove(error) {
  if (error.detail?.code !== "player_moved") {
    throw error;
  }
  return { newPlayer: error.detail.player };
}

function PlayerPanels({ player, assets }) {
  const filter = getParameters(["asset"]);
  const loadInventory = (query) => executeRead({ get_player: query }, getHomeRegion(player)).then((response) => response.player, catchMove);
  const loadMailbox = (query) =>
    executeRead({ list_player_mail: query }, getHomeRegion(player)).then((response) => response.mail_page, catchMove);
  const loadLedger = async (query) => (await executeRead({ list_ledger_entries: query }, getHomeRegion(player))).ledger_entry_page;
  const renderLedger = (page) => [renderEntries(page.entries, assets, false), page.pruned && renderNote("Older entries have been pruned.")];
  const inventoryQuery = { player, page_size: PAGE_SIZE, include_listings: true };
  const ledgerQuery = { player, page_size: PAGE_SIZE, asset: parseAssetName(filter.asset, assets) };
  return html`
    <${Panel} title="Inventory" span=${4}>
      <${PagedResource} parameter="inventory_page" query=${inventoryQuery} load=${loadInventory} render=${(state) => renderInventory(state, assets)} />
    <//>
    <${Panel} title="Ledger" span=${8}>
      <${Form} submitText="Filter" initialValues=${filter} action=${({ asset }) => setParameters({ asset, page: undefined })}>
        <${Field} label="Asset" name="asset" initialValue=${filter.asset} placeholder="gold" />
      <//>
      <${PagedResource} parameter="page" query=${ledgerQuery} load=${loadLedger} render=${renderLedger} />
    <//>
    <${Panel} title="Mailbox">
      <${PagedResource} parameter="mail_page" query=${{ player, page_size: PAGE_SIZE }} load=${loadMailbox} render=${(page) => renderMailbox(page, assets)} />
    <//>`;
}

function ItemPanel({ serial, assets }) {
  const getHistory = (response) => response.item_history;
  const loadHistory = async (query) =>
    getHistory(await executeWorldRead({ get_item_history: query }, getHistory, (history) => Number(history.location.state !== "unknown")));
  const renderLocation = ({ state, player, reference_id: referenceId }) => [
    renderBadge("info", state),
    player && renderNote(LOCATION_ROLES[state] ?? "held by", " ", renderPlayerLink(player)),
    referenceId && renderNote(state === "mail" ? ["mail ", renderIdentifier(referenceId)] : renderReference(referenceId)),
  ];
  const renderHistory = (history) => html`
    <div class="row">${renderLocation(history.location)}</div>
    ${history.missing_regions && renderWarning(`Incomplete: no answer from ${history.missing_regions.join(", ")}.`)}
    ${renderEntries(history.entries, assets, true)}`;
  return html`
    <${Panel} title="Item provenance"><${PagedResource} parameter="page" query=${{ serial }} load=${loadHistory} render=${renderHistory} /><//>`;
}

function openSubject({ subject = "" }) {
  location.hash = `player/${encodeURIComponent(subject)}`;
  refreshResources();
}

/** The route's subject is a player ID, the serial of a unique item, or empty. */
export function PlayerView({ assets }) {
  const { subject } = getRoute();
  const isSerial = /^#?\d+$/.test(subject);
  return html`
    <${Panel} title="Look up">
      <${Form} submitText="Open" initialValues=${subject} action=${openSubject}>
        <${Field} label="Player, or serial of a unique item" name="subject" required initialValue=${subject} placeholder="europe:42" />
      <//>
      ${!subject && renderPlaceholder("Shows an inventory and ledger, or where an item is.")}
    <//>
    ${isSerial && html`<${ItemPanel} serial=${parseSerial(subject)} assets=${assets} />`}
    ${subject && !isSerial && html`<${PlayerPanels} player=${subject} assets=${assets} />`}`;
}
