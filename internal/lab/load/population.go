package load

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/lab/history"
)

const (
	minListingPrice = 10
	maxListingPrice = 1000
	// minPlayerCount lets every region make a transfer between two of its players.
	minPlayerCount = 2
)

// regionPlan is the players of one region.
type regionPlan struct {
	id          topology.RegionID
	share       float64
	playerCount int
	// activeRanks and activeSeed select the players of the background load.
	activeRanks *zipf
	activeSeed  uint64
	activeOrder inversePermutation
	// otherWeights draws another region.
	otherWeights weights
	unfunded     accountRange
	recent       recentListings
}

// getPlayer returns the player at index in the order that seed gives the region's players.
func (r *regionPlan) getPlayer(index int, seed uint64) topology.PlayerID {
	return topology.PlayerID{Region: r.id, Account: 1 + uint64(permuteIndex(index, r.playerCount, seed))}
}

func (r *regionPlan) drawActivePlayer(random *rand.Rand) topology.PlayerID {
	return r.getPlayer(r.activeRanks.draw(random), r.activeSeed)
}

func (r *regionPlan) drawAnyPlayer(random *rand.Rand) topology.PlayerID {
	return topology.PlayerID{Region: r.id, Account: 1 + random.Uint64N(uint64(r.playerCount))}
}

// describePopulation sizes the regions. Inventories do not depend on the run's
// seed, so that runs with different seeds can reuse one world's players.
func (p *plan) describePopulation() error {
	settings := p.scenario.Population
	gold := p.catalog.FindAsset(currency)
	if gold == nil || gold.Kind != catalog.KindCurrency {
		return fmt.Errorf("the catalog has no currency named %q", currency)
	}
	p.population = history.Population{
		Balances:               []history.Stack{{Asset: uint32(gold.ID), Quantity: settings.Balance}},
		MeanStackCount:         settings.MeanStackCount,
		StackQuantity:          settings.StackQuantity,
		StackCountTailExponent: settings.StackCountTailExponent,
	}
	for _, asset := range p.listTradableAssets(catalog.KindStackable) {
		p.population.Items, p.itemNames = append(p.population.Items, uint32(asset.ID)), append(p.itemNames, asset.Name)
	}
	if len(p.itemNames) == 0 || settings.MeanStackCount > (len(p.itemNames)+1)/2 {
		return fmt.Errorf("population.mean_stack_count=%d needs twice as many stackable item types, and the catalog has %d",
			settings.MeanStackCount, len(p.itemNames))
	}
	if len(p.itemNames) < settings.ItemTypeCount {
		return fmt.Errorf("population.item_type_count=%d exceeds the catalog's %d tradable stackable item types", settings.ItemTypeCount, len(p.itemNames))
	}
	if p.uniqueItems = p.listTradableAssets(catalog.KindUnique); len(p.uniqueItems) == 0 {
		return errors.New("the catalog has no unique item type")
	}
	p.itemRanks = newZipf(len(p.itemNames), p.scenario.Background.ItemSkew)

	activeCounts := p.regionWeights.divide(settings.ActivePlayerCount)
	for index, playerCount := range p.regionWeights.divide(settings.PlayerCount) {
		// A drop's participants are distinct players, at any scale.
		for _, drop := range p.scenario.Drops {
			playerCount = max(playerCount, p.divideParticipants(drop)[index])
		}
		playerCount = max(playerCount, minPlayerCount)
		id := topology.RegionID(index)
		p.population.PlayerCounts = append(p.population.PlayerCounts, uint64(playerCount))
		p.regions = append(p.regions, &regionPlan{
			id: id, share: p.regionWeights[index] / p.regionWeights.getSum(), playerCount: playerCount,
			activeRanks:  newZipf(min(max(activeCounts[index], minPlayerCount), playerCount), p.scenario.Background.PlayerSkew),
			activeSeed:   p.seeds.Uint64(),
			otherWeights: p.getOtherWeights(id),
		})
		p.regions[id].activeOrder = newInversePermutation(playerCount, p.regions[id].activeSeed)
	}
	return nil
}

func (p *plan) listTradableAssets(kind catalog.Kind) []catalog.Asset {
	var assets []catalog.Asset
	for _, asset := range p.catalog.ListAssets() {
		if asset.Kind == kind && !asset.IsSoulbound {
			assets = append(assets, asset)
		}
	}
	return assets
}

// drawOwnedItem returns an item type that player was seeded with, if there is one.
func (w *worker) drawOwnedItem(player topology.PlayerID) string {
	return w.itemNames[w.drawOwnedRank(player)]
}

// drawListedRank returns the index in itemNames of an item type, as often as that type is listed.
func (w *worker) drawListedRank() int {
	return w.drawOwnedRank(w.regions[w.region].drawAnyPlayer(w.random))
}

func (w *worker) drawOwnedRank(player topology.PlayerID) int {
	rank := w.itemRanks.draw(w.random)
	if firstIndex, count := w.population.GetItemRange(player); count > 0 {
		rank = (firstIndex + rank%count) % len(w.itemNames)
	}
	return rank
}

func (p *plan) planGrants() {
	// An asset has the same quantity in every grant, so requests share its Amount.
	amountsByAsset := map[uint32]*sunreachv1.Amount{}
	stacks := slices.Clone(p.population.Balances)
	for _, item := range p.population.Items {
		stacks = append(stacks, history.Stack{Asset: item, Quantity: p.population.StackQuantity})
	}
	for _, stack := range stacks {
		amountsByAsset[stack.Asset] = &sunreachv1.Amount{Asset: p.catalog.GetAssetName(catalog.AssetID(stack.Asset)), Quantity: stack.Quantity}
	}
	for _, region := range p.regions {
		getPlayer := func(_ *worker, index int) topology.PlayerID {
			return topology.PlayerID{Region: region.id, Account: uint64(index) + 1}
		}
		grants := p.newSetup(region.id, region.playerCount, func(w *worker, index int) {
			player := getPlayer(w, index)
			holdings := p.population.AppendHoldings(make([]history.Stack, 0, 64), player)
			amounts := make([]*sunreachv1.Amount, len(holdings))
			for position, holding := range holdings {
				amounts[position] = amountsByAsset[holding.Asset]
			}
			for part := range slices.Chunk(amounts, command.MaxAmountCount) {
				w.sendRequired(&request{class: classPopulation, player: player, write: newMint("import", part)}, nil)
			}
		})
		grants.routeByPlayer(getPlayer)
		p.playerTraffics = append(p.playerTraffics, grants)
	}
}

// planListings seeds listings that outlast the run, with enough units that few sell out.
func (p *plan) planListings() {
	const minQuantity, maxQuantity = 20, 60
	var listingWeights weights
	for _, region := range p.scenario.World.Regions {
		listingWeights = append(listingWeights, cmp.Or(region.ListingWeight, region.Weight))
	}
	for index, count := range listingWeights.divide(p.scenario.Population.ListingCount) {
		region, seed := p.regions[index], p.seeds.Uint64()
		getSeller := func(w *worker, index int) topology.PlayerID {
			return region.drawAnyPlayer(w.getIndexedRandom(seed, index))
		}
		listings := p.newSetup(region.id, count, func(w *worker, index int) {
			seller := getSeller(w, index)
			terms := w.drawListingTerms(seller, minQuantity+w.random.Int64N(maxQuantity-minQuantity), w.drawLongDuration())
			w.sendWrite(&request{
				operation: "setup", class: classSetup, player: seller, write: newCreateListing(terms),
				onDecided: func(response *sunreachv1.WriteResponse) {
					// A seller in a small population may have run out of the item.
					switch {
					case !isOK(response):
					case terms.isAuction:
						w.created.Auctions[region.id] = append(w.created.Auctions[region.id], response.GetId())
					default:
						w.created.FixedListings[region.id] = append(w.created.FixedListings[region.id], response.GetId())
					}
				},
			})
		})
		listings.routeByPlayer(getSeller)
		p.listingTraffics = append(p.listingTraffics, listings)
	}
}

func (w *worker) drawListingTerms(seller topology.PlayerID, quantity int64, duration time.Duration) listingTerms {
	return listingTerms{
		item: w.drawOwnedItem(seller), quantity: quantity, duration: duration,
		price:     minListingPrice + w.random.Int64N(maxListingPrice-minListingPrice),
		isAuction: w.drawChance(w.scenario.Population.AuctionShare),
	}
}

// drawLongDuration returns between a half and all of the longest duration of a listing.
func (w *worker) drawLongDuration() time.Duration {
	return time.Duration(float64(w.catalog.GetRules().MaxListingDuration) * (1 - w.random.Float64()/2))
}

func roundShare(count int, share float64) int { return int(math.Round(float64(count) * share)) }
