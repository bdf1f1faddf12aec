import { executeWrite } from "../api.js";
import { createField, createForm, createNote, createPanel } from "../components.js";
import { removeListing } from "./market.js";

const DIGITS = { inputmode: "numeric", pattern: "[0-9]+" };
const DROP_ACTIONS = ["Pause", "Resume", "Reschedule", "Close", "Cancel"];

const createPlayerField = () => createField("Player", "player", { required: true, placeholder: "europe:42" });
const createOpeningField = () => createField("Opening time (UTC)", "opens_at", { type: "datetime-local" });

function parseOpeningTime(text) {
  return text && `${Date.parse(`${text}Z`)}000`;
}

/** Executes request after a confirmation of description. */
async function confirmWrite(description, request) {
  if (!confirm(`${description}?`)) {
    return undefined;
  }
  await executeWrite(request, description);
  return `Done: ${description}.`;
}

function createControlPanel(title, note, fields, submitText, action) {
  return createPanel({ title, span: 6 }, createNote(note), createForm(fields, submitText, action));
}

function createFreezePanel() {
  const fields = [createPlayerField(), createField("Action", "action", { options: ["Freeze", "Unfreeze"] })];
  return createControlPanel(
    "Freeze a player",
    "A frozen player's writes are rejected. Deliveries still arrive.",
    fields,
    "Apply",
    ({ player, action }) => confirmWrite(`${action} ${player}`, { player, freeze_player: { frozen: action === "Freeze" } }),
  );
}

function createSwitchPanel() {
  const fields = [
    createField("Feature", "feature", { options: ["trading", "transfers", ["mint_reason", "one mint reason"]] }),
    createField("Mint reason", "reason", { placeholder: "loot" }),
    createField("Action", "action", { options: ["Disable", "Enable"] }),
  ];
  return createControlPanel("Feature switches", "A switch applies to every region.", fields, "Apply", ({ feature, reason, action }) =>
    confirmWrite(`${action} ${reason ? `${feature} ${reason}` : feature}`, {
      set_switch: { feature: `FEATURE_${feature.toUpperCase()}`, reason, enabled: action === "Enable" },
    }),
  );
}

function createListingPanel() {
  const field = createField("Listing ID", "listingId", { required: true, ...DIGITS });
  return createControlPanel(
    "Cancel a listing",
    "The seller gets the items back, and the bidder a refund.",
    field,
    "Cancel listing",
    ({ listingId }) => removeListing(listingId),
  );
}

function createDropControlPanel(latestDropId) {
  const fields = [
    createField("Drop ID", "dropId", { required: true, value: latestDropId, ...DIGITS }),
    createField("Action", "action", { options: DROP_ACTIONS }),
    createOpeningField(),
  ];
  const note = "Closing still serves waiting buyers. Cancelling refunds them.";
  return createControlPanel("Control a drop", note, fields, "Apply", ({ dropId, action, opens_at: opensAt }) =>
    confirmWrite(`${action} drop ${dropId}`, {
      control_drop: { drop_id: dropId, action: `DROP_ACTION_${action.toUpperCase()}`, opens_at: parseOpeningTime(opensAt) },
    }),
  );
}

function createCompensationPanel() {
  const fields = [
    createPlayerField(),
    createField("Corrected entry ID", "entryId", { required: true }),
    createField("Action", "action", { options: ["Mint", "Sink"] }),
    createField("Asset", "asset", { required: true, placeholder: "gold" }),
    createField("Quantity", "quantity", { required: true, ...DIGITS }),
    createField("Serial, to sink a unique item", "serial", DIGITS),
    createField("Reason", "reason", { required: true }),
  ];
  const note = "The new ledger entry names the one that it corrects.";
  return createControlPanel("Compensate", note, fields, "Compensate", ({ player, entryId, action, reason, ...amount }) =>
    confirmWrite(`${action} ${amount.quantity} ${amount.asset} for ${player}`, {
      player,
      compensate: { corrected_entry_id: entryId, reason, [action.toLowerCase()]: [amount] },
    }),
  );
}

function createNewDropPanel(assets) {
  const listNames = (kind) => [...assets.values()].filter((asset) => asset.kind === kind).map((asset) => asset.name);
  const fields = [
    createField("Item", "item", { options: listNames("unique") }),
    createField("Copies", "stock_count", { required: true, ...DIGITS }),
    createField("Price", "price", { required: true, ...DIGITS }),
    createField("Currency", "currency", { options: listNames("currency") }),
    createOpeningField(),
  ];
  const note = "The copies are split evenly over the regions. Without a time it opens now.";
  return createControlPanel("Create a drop", note, fields, "Create", (terms) =>
    confirmWrite(`Offer ${terms.stock_count} copies of ${terms.item}`, {
      create_drop: { ...terms, opens_at: parseOpeningTime(terms.opens_at) },
    }),
  );
}

export function createControlsView({ history, assets }) {
  return {
    content: [
      createFreezePanel(),
      createSwitchPanel(),
      createListingPanel(),
      createDropControlPanel(history.overview.latest_drop_id),
      createCompensationPanel(),
      createNewDropPanel(assets),
    ],
  };
}
