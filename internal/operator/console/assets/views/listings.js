import { executeRead } from "../api.js";
import { Button, renderBadge, renderIdentifier, renderItemState, renderNote, renderPlayerLink, Table } from "../components.js";
import { formatInteger, formatTimeUntil, getDisplayName } from "../format.js";
import { html } from "../html.js";
import { formatAddress } from "../route.js";
import { confirmWrite } from "../writes.js";

// The bits of an object ID from this index up are the index of its region; see topology.GetObjectRegion.
const OBJECT_REGION_SHIFT = 60n;

const getListingRegion = (listingId, regions) => regions[Number(BigInt(listingId) >> OBJECT_REGION_SHIFT)];

/** Cancels a listing with refunds, after a confirmation. The listing's region executes that, so it needs no link to another region. */
function removeListing({ listing_id: listingId, item, seller }, regions, assets) {
  const lot = `${formatInteger(item.quantity)} ${getDisplayName(item.asset, assets)} of ${seller ?? "a drop"}`;
  const request = { player: `${getListingRegion(listingId, regions)}:0`, remove_listing: { listing_id: listingId } };
  return confirmWrite(`Cancel listing ${listingId} (${lot})`, request);
}

export async function removeListingById(listingId, regions, assets) {
  const { listing } = await executeRead({ get_listing: { listing_id: listingId } }, getListingRegion(listingId, regions));
  return removeListing(listing, regions, assets);
}

const isDue = (listing) => Number(listing.closes_at) / 1000 <= Date.now();

/** Asks the owner of each due listing of a search whether its time is stopped, which the index does not have. */
export function markSuspendedListings(listings = [], regions = []) {
  const markListing = async (listing) => {
    const request = { get_listing: { listing_id: listing.listing_id } };
    const response = await executeRead(request, getListingRegion(listing.listing_id, regions)).catch(() => undefined);
    listing.suspended = response?.listing.suspended;
  };
  return Promise.all(listings.filter((listing) => isDue(listing) && !listing.unreachable).map(markListing));
}

function renderClose(listing) {
  if (listing.suspended) {
    return renderBadge("warning", "suspended");
  }
  return isDue(listing) ? "due" : formatTimeUntil(listing.closes_at);
}

function renderPrice(listing) {
  const amount = listing.auction ? (listing.highest_bid ?? listing.auction.starting_bid) : listing.unit_price;
  const bidUnit = listing.item.quantity > 1 ? `bid for all ${formatInteger(listing.item.quantity)}` : "bid";
  return [formatInteger(amount), renderNote(`${listing.currency} ${listing.auction ? bidUnit : "each"}`)];
}

export function ListingTable({ listings, assets, regions, placeholder }) {
  const renderItem = ({ listing_id: listingId, item, currency }) => html`
    <a href=${formatAddress({ price_asset: item.asset, price_currency: currency })}>${getDisplayName(item.asset, assets)}</a>
    ${renderItemState(item)}
    ${renderNote(renderIdentifier(listingId))}`;
  const columns = [
    { title: "Item and listing ID", render: renderItem },
    {
      title: "Seller",
      render: (listing) => [renderPlayerLink(listing.seller), " ", listing.unreachable && renderBadge("error", "unreachable")],
    },
    { title: "Type", render: (listing) => (listing.auction ? renderBadge("warning", "auction") : renderBadge("muted", "fixed price")) },
    { title: "Quantity", isNumeric: true, render: (listing) => formatInteger(listing.item.quantity) },
    { title: "Price", isNumeric: true, render: renderPrice },
    { title: "Closes in", isNumeric: true, render: renderClose },
    {
      title: "",
      isNumeric: true,
      render: (listing) => html`<${Button} action=${() => removeListing(listing, regions, assets)}>Cancel<//>`,
    },
  ];
  return html`<${Table} columns=${columns} rows=${listings} placeholder=${placeholder} getKey=${(listing) => listing.listing_id} />`;
}
