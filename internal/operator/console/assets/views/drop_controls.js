import { callApi, executeRead } from "../api.js";
import {
  createAsyncRegion,
  createBadge,
  createButton,
  createField,
  createIdentifier,
  createNote,
  createPanel,
  createTable,
  loadPages,
} from "../components.js";
import { formatInteger, formatTimestamp } from "../format.js";
import { confirmWrite, createControlPanel, DIGITS } from "./control_forms.js";
import { STATE_TONES } from "./drop.js";

const DROP_ACTIONS = ["Pause", "Resume", "Reschedule", "Close", "Cancel"];

const createOpeningField = () => createField("Opening time (UTC)", "opens_at", { type: "datetime-local" });
const parseTime = (text) => text && `${Date.parse(`${text}Z`)}000`;
const describeTime = (time) => (time ? `at ${formatTimestamp(time)}` : "now");
const describePrice = ({ price, currency }) => `${formatInteger(price)} ${currency}`;

function describeTerms(terms) {
  const offers = [
    terms.stock_count && `${terms.stock_count} copies of ${terms.item} for ${describePrice(terms)}`,
    terms.auction_count && `${terms.auction_count} auctions of ${terms.item}`,
  ];
  return `${offers.filter(Boolean).join(" and ")}, opening ${describeTime(terms.opens_at)}`;
}

async function renderDrops(pageToken, selectDrop) {
  const { drop_page: page } = await executeRead({ list_drops: { page_token: pageToken } });
  const renderState = (drop) => [
    createBadge(STATE_TONES[drop.state] ?? "muted", drop.state.replace("_", " ")),
    drop.unannounced && createBadge("muted", "unannounced"),
    drop.stale && createBadge("warning", "stale"),
  ];
  const columns = [
    { title: "ID", render: (drop) => createIdentifier(drop.drop_id) },
    { title: "State", render: renderState },
    { title: "Item", render: (drop) => drop.terms.item },
    { title: "Price", isNumeric: true, render: (drop) => describePrice(drop.terms) },
    { title: "Sold", isNumeric: true, render: (drop) => `${formatInteger(drop.sold_count)} of ${formatInteger(drop.terms.stock_count)}` },
    { title: "Opening", render: (drop) => formatTimestamp(drop.terms.opens_at) },
    { title: "", render: (drop) => createButton("Select", () => selectDrop(drop.drop_id)) },
  ];
  const warning = page.missing_regions && createNote(`Incomplete: no answer from ${page.missing_regions.join(", ")}.`);
  const placeholder = warning ? "The regions that answer have no drop." : "No drop has been created.";
  return { content: [warning, createTable(columns, page.drops, placeholder)], nextPageToken: page.next_page_token };
}

/** Reads a drop's terms from the first region that has them. The list comes first, because it needs no link to the drop's region. */
async function findDrop(dropId) {
  const regions = (await callApi(`deciders?drop_id=${dropId}`))?.map(({ region }) => region) ?? [""];
  const errors = [];
  for (const region of regions) {
    const listed = await executeRead({ list_drops: { page_size: 1, page_token: dropId } }, region).catch(() => undefined);
    const drop = listed?.drop_page.drops?.[0];
    if (drop && BigInt(drop.drop_id) === BigInt(dropId)) {
      return drop;
    }
    try {
      return (await executeRead({ get_drop: { drop_id: dropId } }, region)).drop;
    } catch (error) {
      errors.push(error);
    }
  }
  throw errors[0];
}

async function controlDrop({ dropId, action, opens_at: opening }) {
  const isReschedule = action === "Reschedule";
  if (isReschedule && !opening) {
    throw new Error("Reschedule needs an opening time.");
  }
  const [{ terms }, opensAt] = [await findDrop(dropId), isReschedule ? parseTime(opening) : undefined];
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
  return confirmWrite(`Offer ${describeTerms(terms)}, announced ${describeTime(terms.announces_at)}`, { create_drop: terms });
}

/** Returns the list of drops, and the forms that control and create one. */
export function createDropPanels(assets) {
  const list = createAsyncRegion();
  const idField = createField("Drop ID", "dropId", { required: true, ...DIGITS });
  const selectDrop = (dropId) => {
    const input = idField.querySelector("input");
    input.value = dropId;
    input.focus();
  };
  const loadList = () => loadPages(list, (pageToken) => renderDrops(pageToken, selectDrop));
  const reloadAfter = (action) => async (values) => {
    const message = await action(values);
    loadList();
    return message;
  };
  const listNames = (kind) => [...assets.values()].filter((asset) => asset.kind === kind).map((asset) => asset.name);
  const announcements = [
    ["opening", "at the opening"],
    ["time", "at this time"],
    ["now", "now"],
  ];
  const creationFields = [
    createField("Item", "item", { options: listNames("unique") }),
    createField("Copies", "stock_count", { required: true, ...DIGITS }),
    createField("Price", "price", { required: true, ...DIGITS }),
    createField("Currency", "currency", { options: listNames("currency") }),
    createOpeningField(),
    createField("Announce to players", "announcement", { options: announcements }),
    createField("Announcement time (UTC)", "announces_at", { type: "datetime-local" }),
  ];
  const controlFields = [idField, createField("Action", "action", { options: DROP_ACTIONS }), createOpeningField()];
  const controlNote = "Select a drop in the list. Closing still serves waiting buyers. Cancelling refunds them.";
  const creationNote = "The copies are split evenly over the regions. Without a time it opens now.";
  loadList();
  return [
    createPanel({ title: "Drops" }, list.element),
    createControlPanel("Control a drop", controlNote, controlFields, "Apply", reloadAfter(controlDrop)),
    createControlPanel("Create a drop", creationNote, creationFields, "Create", reloadAfter(createDrop)),
  ];
}
