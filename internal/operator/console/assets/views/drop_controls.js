import { callApi, executeWorldRead } from "../api.js";
import { Button, DIGITS, Field, FormPanel, Panel, renderIdentifier, renderNote, renderWarning, Table } from "../components.js";
import { formatInteger, formatTimestamp, listAssetNames } from "../format.js";
import { html } from "../html.js";
import { PagedResource } from "../resource.js";
import { confirmWrite } from "../writes.js";
import { describeAuctions, renderDropState } from "./drop.js";

const DROP_ACTIONS = ["Pause", "Resume", "Reschedule", "Close", "Cancel"];
const ANNOUNCEMENTS = [
  ["opening", "at the opening"],
  ["time", "at this time"],
  ["now", "now"],
];
const DROP_FIELD_ID = "controlled-drop";

const describeTime = (time) => (time ? `at ${formatTimestamp(time)}` : "now");
const describePrice = ({ price, currency }) => `${formatInteger(price)} ${currency}`;

// The nodes refuse a time that is further in the past.
const MAX_TIME_AGE_MS = 60_000;

/** Converts the text of a date picker to microseconds. */
function parseTime(text) {
  const time = text && Date.parse(`${text}Z`);
  if (time < Date.now() - MAX_TIME_AGE_MS) {
    throw new Error(`${formatTimestamp(time * 1000)} is in the past. The times are in UTC.`);
  }
  return text && `${time}000`;
}

function describeTerms(terms) {
  const offers = [
    terms.stock_count && `${terms.stock_count} copies of ${terms.item} for ${describePrice(terms)}`,
    terms.auction_count && `${terms.auction_count} auctions of ${terms.item}`,
  ];
  return `${offers.filter(Boolean).join(" and ")}, opening ${describeTime(terms.opens_at)}`;
}

function selectDrop(dropId) {
  Object.assign(document.getElementById(DROP_FIELD_ID), { value: dropId }).focus();
}

function renderSales(drop) {
  return [
    drop.terms.stock_count && `${formatInteger(drop.sold_count)} of ${formatInteger(drop.terms.stock_count)}`,
    describeAuctions(drop) && renderNote(describeAuctions(drop)),
  ];
}

function renderDrops({ drop_page: page }) {
  const unavailableDrops = page.unavailable_drops ?? [];
  const rows = [...(page.drops ?? []), ...unavailableDrops];
  const columns = [
    { title: "ID", render: (drop) => renderIdentifier(drop.drop_id) },
    { title: "State", render: renderDropState },
    { title: "Item", render: (drop) => drop.terms.item },
    { title: "Price", isNumeric: true, render: (drop) => (drop.terms.stock_count ? describePrice(drop.terms) : "by auction") },
    { title: "Sold", isNumeric: true, render: (drop) => (unavailableDrops.includes(drop) ? "unknown" : renderSales(drop)) },
    { title: "Opening", render: (drop) => formatTimestamp(drop.terms.opens_at) },
    { title: "", render: (drop) => html`<${Button} action=${() => selectDrop(drop.drop_id)}>Select<//>` },
  ];
  const warning = page.missing_regions && renderWarning(`Incomplete: no answer from ${page.missing_regions.join(", ")}.`);
  const placeholder = warning ? "The regions that answer have no drop." : "No drop has been created.";
  return html`${warning}<${Table} columns=${columns} rows=${rows} placeholder=${placeholder} getKey=${(drop) => drop.drop_id} />`;
}

async function controlDrop({ dropId, action, opens_at: opening }) {
  const isReschedule = action === "Reschedule";
  if (isReschedule && !opening) {
    throw new Error("Reschedule needs an opening time.");
  }
  const [{ terms }, opensAt] = [await callApi(`drop?drop_id=${dropId}`), isReschedule ? parseTime(opening) : undefined];
  return confirmWrite(`${action} drop ${dropId} (${describeTerms(terms)})${isReschedule ? ` to open ${describeTime(opensAt)}` : ""}`, {
    control_drop: { drop_id: dropId, action: `DROP_ACTION_${action.toUpperCase()}`, opens_at: opensAt },
  });
}

function createDrop({ announcement, ...fields }) {
  if ((announcement === "time") !== Boolean(fields.announces_at)) {
    throw new Error('Choose "at this time" together with an announcement time.');
  }
  const opensAt = parseTime(fields.opens_at);
  const terms = { ...fields, opens_at: opensAt, announces_at: announcement === "opening" ? opensAt : parseTime(fields.announces_at) };
  if (opensAt && announcement === "now") {
    terms.announces_now = true;
  }
  return confirmWrite(`Offer ${describeTerms(terms)}, announced ${describeTime(terms.announces_at)}`, { create_drop: terms });
}

/** Is the list of drops, and the forms that control and create one. */
export function DropPanels({ assets }) {
  const loadDrops = (query) => executeWorldRead({ list_drops: query }, (response) => response.drop_page);
  const controlNote = "Select a drop in the list. Closing still serves waiting buyers. Cancelling refunds them.";
  const creationNote = "The copies are split evenly over the regions. Without a time it opens now.";
  return html`
    <${Panel} title="Drops">
      <${PagedResource} parameter="page" load=${loadDrops} getPage=${(response) => response.drop_page} render=${renderDrops} />
    <//>
    <${FormPanel} title="Control a drop" note=${controlNote} submitText="Apply" action=${controlDrop}>
      <${Field} label="Drop ID" name="dropId" id=${DROP_FIELD_ID} class="wide" required ...${DIGITS} />
      <${Field} label="Action" name="action" options=${DROP_ACTIONS} />
      <${Field} label="Opening time (UTC)" name="opens_at" type="datetime-local" class="wide" />
    <//>
    <${FormPanel} title="Create a drop" note=${creationNote} submitText="Create" action=${createDrop}>
      <${Field} label="Item" name="item" options=${listAssetNames(assets, "unique")} />
      <${Field} label="Copies" name="stock_count" required ...${DIGITS} />
      <${Field} label="Price" name="price" required ...${DIGITS} />
      <${Field} label="Currency" name="currency" options=${listAssetNames(assets, "currency")} />
      <${Field} label="Opening time (UTC)" name="opens_at" type="datetime-local" class="wide" />
      <${Field} label="Announce to players" name="announcement" options=${ANNOUNCEMENTS} class="wide" />
      <${Field} label="Announcement time (UTC)" name="announces_at" type="datetime-local" class="wide" />
    <//>`;
}
