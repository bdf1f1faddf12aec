import { createField } from "../components.js";
import { parseAssetName, parseSerial } from "../format.js";
import { confirmWrite, createControlPanel, DIGITS } from "./control_forms.js";
import { createDropPanels } from "./drop_controls.js";
import { removeListing } from "./market.js";
import { createSwitchStatesPanel } from "./switches.js";

const createPlayerField = () => createField("Player", "player", { required: true, placeholder: "europe:42" });

function createFreezePanel() {
  const fields = [createPlayerField(), createField("Action", "action", { options: ["Freeze", "Unfreeze"] })];
  return createControlPanel(
    "Freeze a player",
    "A frozen player's writes are rejected, and listings, bids and trades do not settle. Deliveries still arrive.",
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

function createListingPanel(regions) {
  const field = createField("Listing ID", "listingId", { required: true, ...DIGITS });
  return createControlPanel(
    "Cancel a listing",
    "The seller gets the items back, and the bidder a refund.",
    field,
    "Cancel listing",
    ({ listingId }) => removeListing(listingId, regions),
  );
}

function createCompensationPanel(assets) {
  const fields = [
    createPlayerField(),
    createField("Corrected entry ID", "entryId", { required: true }),
    createField("Action", "action", { options: ["Mint", "Sink"] }),
    createField("Asset", "asset", { required: true, placeholder: "gold" }),
    createField("Quantity", "quantity", { required: true, ...DIGITS }),
    createField("Serial, to sink a unique item", "serial", { ...DIGITS, pattern: "#?[0-9]+" }),
    createField("Reason", "reason", { required: true }),
    createField("If the entry has a compensation", "additional", {
      options: [
        ["", "Reject this one"],
        ["true", "Add to it"],
      ],
    }),
  ];
  const note = "The new ledger entry names the one that it corrects.";
  return createControlPanel("Compensate", note, fields, "Compensate", ({ player, entryId, action, reason, additional, ...values }) => {
    const amount = { ...values, asset: parseAssetName(values.asset, assets), serial: parseSerial(values.serial) };
    return confirmWrite(`${action} ${amount.quantity} ${amount.asset} for ${player}${additional ? ", in addition" : ""}`, {
      player,
      compensate: { corrected_entry_id: entryId, reason, additional: additional && true, [action.toLowerCase()]: [amount] },
    });
  });
}

export function createControlsView({ history, assets }) {
  const switches = createSwitchStatesPanel();
  return {
    update: switches.update,
    content: [
      switches.element,
      createFreezePanel(),
      createSwitchPanel(),
      createListingPanel(history.overview.regions),
      createCompensationPanel(assets),
      createDropPanels(assets),
    ],
  };
}
