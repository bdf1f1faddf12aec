import { DIGITS, Field, FormPanel } from "../components.js";
import { parseAssetName, parseSerial } from "../format.js";
import { html } from "../html.js";
import { confirmWrite } from "../writes.js";
import { DropPanels } from "./drop_controls.js";
import { removeListingById } from "./listings.js";
import { SwitchStatesPanel } from "./switches.js";

const FEATURES = ["trading", "transfers", ["mint_reason", "one mint reason"]];
const ADDITION_OPTIONS = [
  ["", "Reject this one"],
  ["true", "Add to it"],
];

const PlayerField = () => html`<${Field} label="Player" name="player" required placeholder="europe:42" />`;

function FreezePanel() {
  const note = "A frozen player's writes are rejected, and listings, bids and trades do not settle. Deliveries still arrive.";
  const submit = ({ player = "", action }) =>
    confirmWrite(`${action} ${player}`, { player, freeze_player: { frozen: action === "Freeze" } });
  return html`
    <${FormPanel} title="Freeze a player" note=${note} submitText="Apply" action=${submit}>
      <${PlayerField} />
      <${Field} label="Action" name="action" options=${["Freeze", "Unfreeze"]} />
    <//>`;
}

function SwitchPanel() {
  const submit = ({ feature, reason, action }) =>
    confirmWrite(`${action} ${reason ? `${feature} ${reason}` : feature}`, {
      set_switch: { feature: `FEATURE_${feature.toUpperCase()}`, reason, enabled: action === "Enable" },
    });
  return html`
    <${FormPanel} title="Feature switches" note="A switch applies to every region." submitText="Apply" action=${submit}>
      <${Field} label="Feature" name="feature" options=${FEATURES} />
      <${Field} label="Mint reason" name="reason" placeholder="loot" />
      <${Field} label="Action" name="action" options=${["Disable", "Enable"]} />
    <//>`;
}

function ListingPanel({ regions, assets }) {
  const note = "The seller gets the items back, and the bidder a refund. Market shows each listing's ID.";
  return html`
    <${FormPanel} title="Cancel a listing" note=${note} submitText="Cancel listing" action=${({ listingId }) => removeListingById(listingId, regions, assets)}>
      <${Field} label="Listing ID" name="listingId" required ...${DIGITS} />
    <//>`;
}

function CompensationPanel({ assets }) {
  const submit = ({ player, entryId, action, reason, additional, ...values }) => {
    const amount = { ...values, asset: parseAssetName(values.asset, assets), serial: parseSerial(values.serial) };
    return confirmWrite(`${action} ${amount.quantity} ${amount.asset} for ${player}${additional ? ", in addition" : ""}`, {
      player,
      compensate: { corrected_entry_id: entryId, reason, additional: additional && true, [action.toLowerCase()]: [amount] },
    });
  };
  return html`
    <${FormPanel} title="Compensate" note="The new ledger entry names the one that it corrects." submitText="Compensate" action=${submit}>
      <${PlayerField} />
      <${Field} label="Corrected entry ID" name="entryId" class="wide" required />
      <${Field} label="Action" name="action" options=${["Mint", "Sink"]} />
      <${Field} label="Asset" name="asset" required placeholder="gold" />
      <${Field} label="Quantity" name="quantity" required ...${DIGITS} />
      <${Field} label="Serial, to sink a unique item" name="serial" class="wide" inputmode="numeric" pattern="#?[0-9]+" />
      <${Field} label="Reason" name="reason" required />
      <${Field} label="If the entry has a compensation" name="additional" class="wide" options=${ADDITION_OPTIONS} />
    <//>`;
}

export function ControlsView({ history, assets }) {
  return html`
    <${SwitchStatesPanel} />
    <${FreezePanel} />
    <${SwitchPanel} />
    <${ListingPanel} regions=${history.overview.regions} assets=${assets} />
    <${CompensationPanel} assets=${assets} />
    <${DropPanels} assets=${assets} />`;
}
