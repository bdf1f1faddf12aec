import { executeRead, getConsistencyToken } from "../api.js";
import {
  DIGITS,
  Field,
  Form,
  Panel,
  renderAnsweringRegion,
  renderBadge,
  renderNote,
  renderPlaceholder,
  renderPlayerLink,
  renderWarning,
  Table,
} from "../components.js";
import { formatInteger, formatTimestamp, listAssetNames, parseAssetName } from "../format.js";
import { html } from "../html.js";
import { PagedResource, Resource } from "../resource.js";
import { getParameters, setParameters } from "../route.js";
import { useMemo } from "../vendor/preact-hooks.js";
import { ListingTable, markSuspendedListings } from "./listings.js";

const LEADERBOARD_LENGTH = 10;
const ORDERS = [
  ["price", "Lowest price"],
  ["price_descending", "Highest price"],
  ["closing", "Closing soonest"],
];
const TYPES = [
  ["", "Any"],
  ["fixed_price", "Fixed price"],
  ["auction", "Auction"],
];
const RANKINGS = [
  ["richest", "Richest"],
  ["top_sellers", "Top sellers"],
];

/** Returns a load function for Resource, which reads the index of the query's viewpoint. */
function createIndexReader(queryName, getToken = getConsistencyToken) {
  return ({ viewpoint, ...query }) => executeRead({ [queryName]: { ...query, consistency_token: getToken() } }, viewpoint);
}

/**
 * Returns the regions whose recent changes result may lack. A node of an earlier release reports no stale_regions, so
 * the cut links of answeringRegion count too, or every cut link if that region is unknown or has reported none.
 */
function listLaggingRegions(result, answeringRegion, { links }) {
  const ownLinks = links.filter((link) => link.from === answeringRegion);
  const cutRegions = (ownLinks.length > 0 ? ownLinks : links).filter((link) => !link.reachable).map((link) => link.to);
  return [...new Set([...(result.missing_regions ?? []), ...(result.stale_regions ?? []), ...cutRegions])];
}

function SearchPanel({ viewpoint, overview, assets, currencies }) {
  const filters = getParameters(["name", "category", "type", "currency", "max_unit_price", "order"]);
  const categories = useMemo(
    () => [...new Set([...assets.values()].filter((asset) => asset.kind !== "currency").map((asset) => asset.category))].sort(),
    [assets],
  );
  const renderPage = (response) => {
    const laggingRegions = listLaggingRegions(response.listing_page, response.answeringRegion, overview);
    const placeholder = laggingRegions.length > 0 ? "No listing that the index has matches." : "No open listing matches.";
    return html`
      ${renderAnsweringRegion(viewpoint, response)}
      ${laggingRegions.length > 0 && renderWarning(`Incomplete: the index is behind for ${laggingRegions.join(", ")}.`)}
      <${ListingTable} listings=${response.listing_page.listings} assets=${assets} regions=${overview.regions} placeholder=${placeholder} />`;
  };
  const query = { ...filters, viewpoint };
  const loadPage = async (pageQuery) => {
    const response = await createIndexReader("search_listings")(pageQuery);
    await markSuspendedListings(response.listing_page.listings, overview.regions);
    return response;
  };
  return html`
    <${Panel} title="Auction house" span=${8}>
      <${Form} submitText="Search" initialValues=${query} action=${(values) => setParameters({ ...values, page: undefined })}>
        <${Field} label="Item name" name="name" initialValue=${filters.name} placeholder="ore" />
        <${Field} label="Category" name="category" initialValue=${filters.category} options=${[["", "Any"], ...categories]} />
        <${Field} label="Type" name="type" initialValue=${filters.type} options=${TYPES} />
        <${Field} label="Currency" name="currency" initialValue=${filters.currency} options=${[["", "Any, unconverted"], ...currencies]} class="wide" />
        <${Field} label="Max unit price" name="max_unit_price" initialValue=${filters.max_unit_price} ...${DIGITS}
          pattern="0*[1-9][0-9]*" title="A whole number from 1" />
        <${Field} label="Order" name="order" initialValue=${filters.order} options=${ORDERS} class="wide" />
        <${Field} label="As seen from" name="viewpoint" initialValue=${viewpoint} options=${overview.regions} class="wide" />
      <//>
      <${PagedResource} parameter="page" query=${query} load=${loadPage}
        getPage=${(response) => response.listing_page} render=${renderPage} />
    <//>`;
}

function PriceHistoryPanel({ viewpoint, overview, assets, currencies }) {
  const parameters = getParameters(["price_asset", "price_currency"]);
  const query = { asset: parseAssetName(parameters.price_asset, assets), currency: parameters.price_currency ?? currencies[0], viewpoint };
  const createColumn = (title, field) => ({ title, isNumeric: true, render: (point) => formatInteger(point[field]) });
  const columns = [
    { title: "From", render: (point) => formatTimestamp(point.starts_at) },
    createColumn("Units", "quantity"),
    createColumn("Low", "min_unit_price"),
    createColumn("Mean", "average_unit_price"),
    createColumn("High", "max_unit_price"),
  ];
  const renderPrices = (response) => {
    const laggingRegions = listLaggingRegions(response.price_history, response.answeringRegion, overview);
    return html`
      ${renderNote(`${query.asset} in ${query.currency}, by hour`)}
      ${renderAnsweringRegion(viewpoint, response)}
      ${laggingRegions.length > 0 && renderWarning(`Incomplete: recent sales of ${laggingRegions.join(", ")} may be missing.`)}
      <${Table} columns=${columns} rows=${response.price_history.points?.toReversed()} placeholder="No sale in the last 7 days." />`;
  };
  const prices = html`<${Resource} query=${query} load=${createIndexReader("get_price_history")} render=${renderPrices} />`;
  return html`
    <${Panel} title="Price history">
      <${Form} submitText="Show" initialValues=${parameters} action=${setParameters}>
        <${Field} label="Item" name="price_asset" initialValue=${parameters.price_asset} required placeholder="copper_ore" />
        <${Field} label="Currency" name="price_currency" initialValue=${query.currency} options=${currencies} />
      <//>
      ${query.asset ? prices : renderPlaceholder("Enter an item, or click one in the listings.")}
    <//>`;
}

function LeaderboardPanel({ viewpoint, overview, currencies }) {
  const parameters = getParameters(["ranking", "ranking_currency", "ranking_region"]);
  const { ranking: kind = "richest", ranking_currency: currency = currencies[0], ranking_region: region } = parameters;
  const columns = [
    { title: "#", render: (entry) => entry.rank },
    { title: "Player", render: (entry) => [renderPlayerLink(entry.player), " ", entry.stale && renderBadge("warning", "stale")] },
    { title: currency, isNumeric: true, render: (entry) => formatInteger(entry.score) },
  ];
  const renderLeaderboard = (response) => {
    const staleRegions = (response.leaderboard.regions ?? []).filter(({ stale }) => stale).map(({ region }) => region);
    return html`
      ${renderAnsweringRegion(viewpoint, response)}
      ${staleRegions.length > 0 && renderWarning(`Stale: ${staleRegions.join(", ")}.`)}
      <${Table} columns=${columns} rows=${response.leaderboard.entries} placeholder="Nobody is ranked yet." />`;
  };
  return html`
    <${Panel} title="Leaderboard">
      <${Form} submitText="Show" initialValues=${parameters} action=${setParameters}>
        <${Field} label="Ranking" name="ranking" initialValue=${kind} options=${RANKINGS} />
        <${Field} label="Currency" name="ranking_currency" initialValue=${currency} options=${currencies} />
        <${Field} label="Region" name="ranking_region" initialValue=${region} options=${[["", "World"], ...overview.regions]} />
      <//>
      <${Resource} query=${{ kind, currency, region, limit: LEADERBOARD_LENGTH, viewpoint }}
        load=${createIndexReader("get_leaderboard", () => undefined)} render=${renderLeaderboard} />
    <//>`;
}

export function MarketView({ history: { overview }, assets }) {
  const { viewpoint = overview.regions[0] } = getParameters(["viewpoint"]);
  const properties = { viewpoint, overview, assets, currencies: listAssetNames(assets, "currency") };
  return html`
    <${SearchPanel} ...${properties} />
    <div class="stack span-4"><${PriceHistoryPanel} ...${properties} /><${LeaderboardPanel} ...${properties} /></div>`;
}
