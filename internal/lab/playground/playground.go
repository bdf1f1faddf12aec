// Package playground gives the console of a development world its controls:
// faults, light sample traffic, a hot player and a drop with buyers. It measures nothing;
// package bench does.
package playground

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/cluster"
)

const (
	tickInterval = 20 * time.Millisecond
	// requestTimeout keeps requests to a cut region from accumulating.
	requestTimeout = 3 * time.Second

	floodDuration      = 15 * time.Second
	floodWritesPerTick = 100

	dropStockCount    = 200
	dropPrice         = 500
	dropOpeningDelay  = 2 * time.Second
	firstBuyerAccount = 2_000_000
	// Buyers arrive slowly enough to watch the buckets empty, one per
	// buyerInterval, and there are several for each copy.
	buyerCount    = 2 * dropStockCount
	buyerInterval = 50 * time.Millisecond
)

// Playground implements console.Development. It is safe for concurrent use.
type Playground struct {
	running *cluster.Cluster
	// clients has one client per region, like the region's game servers.
	clients          map[string]*client.Client
	layout           topology.Layout
	currency         string
	items, uniques   []string
	listingDuration  time.Duration
	isTrafficRunning atomic.Bool
	isDropRunning    atomic.Bool
	// listings has recently created listings, for buyers to pick from.
	listings [recentListingCount]atomic.Pointer[sampleListing]

	lifetime context.Context
	stop     context.CancelFunc
	group    sync.WaitGroup
}

// Start returns the Playground of a running world, with its traffic stopped.
func Start(ctx context.Context, running *cluster.Cluster) (*Playground, error) {
	assets, err := running.GetAdmin().GetCatalog(ctx)
	if err != nil {
		return nil, err
	}
	names := map[catalog.Kind][]string{}
	for _, asset := range assets.ListAssets() {
		if !asset.IsSoulbound {
			names[asset.Kind] = append(names[asset.Kind], asset.Name)
		}
	}
	p := &Playground{
		running: running, clients: map[string]*client.Client{}, layout: running.GetWorld().Regions,
		items: names[catalog.KindStackable], uniques: names[catalog.KindUnique],
		listingDuration: min(time.Hour, assets.GetRules().MaxListingDuration),
	}
	if currencies := names[catalog.KindCurrency]; len(currencies) > 0 {
		p.currency = currencies[0]
	}
	p.lifetime, p.stop = context.WithCancel(ctx)
	options := running.GetProfile().GetClientOptions()
	options.Timeout = requestTimeout
	for _, region := range p.layout {
		options.Region = region.Name
		economy, err := client.Connect(ctx, options)
		if err != nil {
			p.Close()
			return nil, err
		}
		p.clients[region.Name] = economy
	}
	p.group.Go(p.sendTraffic)
	return p, nil
}

// Close stops all requests.
func (p *Playground) Close() {
	p.stop()
	p.group.Wait()
	for _, economy := range p.clients {
		economy.Close()
	}
}

func (p *Playground) getClient(player string) *client.Client {
	region, _, _ := strings.Cut(player, ":")
	return p.clients[region]
}

// SetTrafficRunning starts or stops the sample traffic.
func (p *Playground) SetTrafficRunning(isRunning bool) error {
	if p.currency == "" || len(p.items) == 0 {
		return errors.New("sample traffic needs a currency and a stackable item type that are not soulbound")
	}
	p.isTrafficRunning.Store(isRunning)
	return nil
}

// IsTrafficRunning reports whether the sample traffic runs.
func (p *Playground) IsTrafficRunning() bool { return p.isTrafficRunning.Load() }

// StartFlood sends a burst of small grants to one player in the background.
func (p *Playground) StartFlood() error {
	if p.currency == "" {
		return errors.New("a flood needs a currency that is not soulbound")
	}
	player := p.formatPlayer(p.pickRegion(), firstPlayerAccount+rand.IntN(playersPerRegion))
	p.group.Go(func() {
		for deadline := time.Now().Add(floodDuration); time.Now().Before(deadline) && p.lifetime.Err() == nil; time.Sleep(tickInterval) {
			for range floodWritesPerTick {
				p.submitWrite(newMint(player, "tip", p.newFunds(1)), nil)
			}
		}
	})
	return nil
}

// StartDrop creates a drop and sends its buyers in the background.
func (p *Playground) StartDrop(ctx context.Context) error {
	if p.currency == "" || len(p.uniques) == 0 {
		return errors.New("a sample drop needs a currency and a unique item type that are not soulbound")
	}
	if p.isDropRunning.Swap(true) {
		return errors.New("the buyers of the previous sample drop are still arriving")
	}
	opensAt := time.Now().Add(dropOpeningDelay)
	drop, err := p.clients[p.layout[0].Name].Write(ctx, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CreateDrop{CreateDrop: &sunreachv1.CreateDrop{
		Item: p.uniques[rand.IntN(len(p.uniques))], Currency: p.currency, Price: dropPrice, StockCount: dropStockCount, OpensAt: opensAt.UnixMicro(), AnnouncesNow: true,
	}}})
	if err != nil {
		p.isDropRunning.Store(false)
		return fmt.Errorf("create the drop: %w", err)
	}
	p.group.Go(func() {
		defer p.isDropRunning.Store(false)
		time.Sleep(time.Until(opensAt))
		for buyer := 0; buyer < buyerCount && p.lifetime.Err() == nil; buyer++ {
			player := p.formatPlayer(p.pickRegion(), firstBuyerAccount+buyer)
			p.submitWrite(newMint(player, "drop_funds", p.newFunds(dropPrice)), func(*sunreachv1.WriteResponse) {
				p.submitWrite(&sunreachv1.WriteRequest{
					Player: player, Operation: &sunreachv1.WriteRequest_BuyDrop{BuyDrop: &sunreachv1.BuyDrop{DropId: drop.GetId()}},
				}, nil)
			})
			time.Sleep(buyerInterval)
		}
	})
	return nil
}

// submitWrite calls onSuccess, which may be nil, if request commits. Rejections
// and refusals are part of the sample, and show in the console's figures.
func (p *Playground) submitWrite(request *sunreachv1.WriteRequest, onSuccess func(*sunreachv1.WriteResponse)) {
	p.getClient(request.GetPlayer()).Submit(&client.Call{Write: request, Done: func(call *client.Call) {
		if onSuccess != nil && call.WriteResponse.GetOutcome() == sunreachv1.Outcome_OUTCOME_OK {
			onSuccess(&call.WriteResponse)
		}
	}})
}

// pickRegion makes the regions uneven: each has more players than the next.
func (p *Playground) pickRegion() topology.RegionID {
	return topology.RegionID(min(rand.IntN(len(p.layout)), rand.IntN(len(p.layout)+2)))
}

func (p *Playground) formatPlayer(region topology.RegionID, account int) string {
	return p.layout.FormatPlayer(topology.PlayerID{Region: region, Account: uint64(account)})
}

func (p *Playground) newFunds(quantity int64) *sunreachv1.Amount {
	return &sunreachv1.Amount{Asset: p.currency, Quantity: quantity}
}

func newMint(player, reason string, amounts ...*sunreachv1.Amount) *sunreachv1.WriteRequest {
	return &sunreachv1.WriteRequest{Player: player, Operation: &sunreachv1.WriteRequest_Mint{Mint: &sunreachv1.Mint{Amounts: amounts, Reason: reason}}}
}
