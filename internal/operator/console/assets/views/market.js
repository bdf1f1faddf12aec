import { executeConfirmedWrite, executeRead, getConsistencyToken, readPrices } from "../api.js";
import {
  createAsyncRegion,
  createBadge,
  createButton,
  createField,
  createForm,
  createNote,
  createPanel,
  createPlaceholder,
  createPlayerLink,
  createTable,
  loadPages,
} from "../components.js";
import { createElement, setChildren } from "../dom.js";
import { formatInteger, formatTimestamp, formatTimeUntil } from "../format.js";

const LEADERBOARD_LENGTH = 10;
// The bits of an object ID from this index up are the index of its region; see topology.GetObjectRegion.
const OBJECT_REGION_SHIFT = 60n;
const ORDERS = [
  ["price", "Lowest price"],
  ["price_descending", "Highest price"],
  ["closing", "Closing soonest"],
];

/** Cancels a listing with refunds, after a confirmation. The listing's region executes that, so it needs no link to another region. */
export async function removeListing(listingId, regions) {
  const region = regions[Number(BigInt(listingId) >> OBJECT_REGION_SHIFT)];
  const request = { player: region && `${region}:0`, remove_listing: { listing_id: listingId } };
  const description = `Cancel listing ${listingId}`;
  const response = await executeConfirmedWrite(request, description, `${description} and refund its bidder?`);
  return response && `Cancelled listing ${listingId}.`;
}

function describePrice(listing) {
  const amount = listing.auction ? (listing.highest_bid ?? listing.auction.starting_bid) : listing.unit_price;
  const bidUnit = listing.item.quantity > 1 ? `bid for all ${formatInteger(listing.item.quantity)}` : "bid";
  return [formatInteger(amount), createElement("span", { class: "muted" }, ` ${listing.currency} ${listing.auction ? bidUnit : "each"}`)];
}

function createListingTable(listings, assets, regions, showPrices, reload) {
  const createItemLink = ({ item, currency }) => {
    const click = (event) => {
      event.preventDefault();
      showPrices(item.asset, currency);
    };
    return createElement("a", { href: "#market", click }, assets.get(item.asset)?.display_name ?? item.asset);
  };
  const cancel = async (listing) => {
    const message = await removeListing(listing.listing_id, regions);
    reload();
    return message;
  };
  return createTable(
    [
      { title: "Item", render: (listing) => [createItemLink(listing), listing.item.attributes && createNote(listing.item.attributes)] },
      {
        title: "Seller",
        render: (listing) => [createPlayerLink(listing.seller), " ", listing.unreachable && createBadge("error", "unreachable")],
      },
      { title: "Type", render: (listing) => (listing.auction ? createBadge("warning", "auction") : createBadge("muted", "fixed price")) },
      { title: "Quantity", isNumeric: true, render: (listing) => formatInteger(listing.item.quantity) },
      { title: "Price", isNumeric: true, render: describePrice },
      { title: "Closes in", isNumeric: true, render: (listing) => formatTimeUntil(listing.closes_at) },
      { title: "", isNumeric: true, render: (listing) => createButton("Cancel", () => cancel(listing)) },
    ],
    listings,
    "No open listing matches.",
  );
}

async function renderPrices(asset, currency, viewpoint, { links }) {
  const query = { asset, currency, consistency_token: getConsistencyToken() };
  const { history, answeringRegion } = await readPrices(query, viewpoint);
  // Every cut link counts if answeringRegion is unknown or has reported no link.
  const ownLinks = links.filter((link) => link.from === answeringRegion);
  const cutRegions = (ownLinks.length > 0 ? ownLinks : links).filter((link) => !link.reachable).map((link) => link.to);
  const missingRegions = [...new Set([...(history.missing_regions ?? []), ...cutRegions])];
  const createColumn = (title, field) => ({ title, isNumeric: true, render: (point) => formatInteger(point[field]) });
  return [
    createNote(`${asset} in ${currency}, by hour`),
    missingRegions.length > 0 && createNote(`Incomplete: recent sales of ${missingRegions.join(", ")} may be missing.`),
    createTable(
      [
        { title: "From", render: (point) => formatTimestamp(point.starts_at) },
        createColumn("Units", "quantity"),
        createColumn("Low", "min_unit_price"),
        createColumn("Mean", "average_unit_price"),
        createColumn("High", "max_unit_price"),
      ],
      history.points?.toReversed(),
      "No sale in the last 7 days.",
    ),
  ];
}

/** Returns { element, reload }. */
function createLeaderboardPanel(currencies, regions, getViewpoint) {
  const entries = createAsyncRegion();
  let query = { kind: "richest", currency: currencies[0] };
  const reload = () =>
    entries.load(async () => {
      const { leaderboard } = await executeRead({ get_leaderboard: { ...query, limit: LEADERBOARD_LENGTH } }, getViewpoint());
      const staleRegions = (leaderboard.regions ?? []).filter(({ stale }) => stale).map(({ region }) => region);
      const table = createTable(
        [
          { title: "#", render: (entry) => entry.rank },
          { title: "Player", render: (entry) => [createPlayerLink(entry.player), " ", entry.stale && createBadge("warning", "stale")] },
          { title: query.currency, isNumeric: true, render: (entry) => formatInteger(entry.score) },
        ],
        leaderboard.entries,
        "Nobody is ranked yet.",
      );
      return [staleRegions.length > 0 && createNote(`Stale: ${staleRegions.join(", ")}.`), table];
    });
  const show = (values) => {
    query = values;
    return reload();
  };
  const fields = [
    createField("Ranking", "kind", {
      options: [
        ["richest", "Richest"],
        ["top_sellers", "Top sellers"],
      ],
    }),
    createField("Currency", "currency", { options: currencies }),
    createField("Region", "region", { options: [["", "World"], ...regions] }),
  ];
  return { element: createPanel({ title: "Leaderboard" }, createForm(fields, "Show", show), entries.element), reload };
}

export function createMarketView({ history, assets }) {
  const { regions } = history.overview;
  const isCurrency = (asset) => asset.kind === "currency";
  const currencies = [...assets.values()].filter(isCurrency).map((asset) => asset.name);
  const categories = new Set([...assets.values()].filter((asset) => !isCurrency(asset)).map((asset) => asset.category));
  const [results, prices] = [createAsyncRegion(), createAsyncRegion()];
  let viewpoint;
  const leaderboard = createLeaderboardPanel(currencies, regions, () => viewpoint);
  const showPrices = (asset, currency) => prices.load(() => renderPrices(asset, currency, viewpoint, history.overview));
  const search = (filters) =>
    loadPages(results, async (pageToken) => {
      const { listing_page: page } = await executeRead(
        { search_listings: { ...filters, page_token: pageToken, consistency_token: getConsistencyToken() } },
        viewpoint,
      );
      const warning = page.missing_regions && createNote(`Incomplete: the index is behind for ${page.missing_regions.join(", ")}.`);
      const table = createListingTable(page.listings, assets, regions, showPrices, () => search(filters));
      return { content: [warning, table], nextPageToken: page.next_page_token };
    });
  const submit = ({ viewpoint: region, ...filters }) => {
    if (region !== viewpoint) {
      viewpoint = region;
      leaderboard.reload();
      setChildren(prices.element, createPlaceholder("Select an item to see its sales."));
    }
    return search(filters);
  };
  const fields = [
    createField("Item name", "name", { placeholder: "ore" }),
    createField("Category", "category", { options: [["", "Any"], ...[...categories].sort()] }),
    createField("Type", "type", {
      options: [
        ["", "Any"],
        ["fixed_price", "Fixed price"],
        ["auction", "Auction"],
      ],
    }),
    createField("Currency", "currency", { options: [["", "Any, unconverted"], ...currencies] }),
    createField("Max unit price", "max_unit_price", { inputmode: "numeric", pattern: "[0-9]*" }),
    createField("Order", "order", { options: ORDERS }),
    createField("As seen from", "viewpoint", { options: regions, class: "wide" }),
  ];
  submit({ viewpoint: regions[0] });
  return {
    content: [
      createPanel({ title: "Auction house", span: 8 }, createForm(fields, "Search", submit), results.element),
      createElement("div", { class: "stack span-4" }, leaderboard.element, createPanel({ title: "Price history" }, prices.element)),
    ],
  };
}
