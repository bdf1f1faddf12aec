package harness

import (
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

// The market rules of both catalogs.
const (
	MarketRules        = "[market]\nlisting_deposit_basis_points = 200\nsale_fee_basis_points = 1000\n"
	depositBasisPoints = 200
	feeBasisPoints     = 1000
)

func computeFee(price int64) int64 { return (price*feeBasisPoints + 9999) / 10000 }

// lastExpiry is the latest deadline, in Unix microseconds, of the orders and listings that expire during the run.
var lastExpiry atomic.Int64

// noteExpiry reports whether durationMs ends during the run, and then raises lastExpiry.
func noteExpiry(timestamp int64, durationMs uint64) bool {
	if durationMs > 60_000 {
		return false
	}
	for deadline := timestamp + int64(durationMs)*1000; ; {
		if last := lastExpiry.Load(); last >= deadline || lastExpiry.CompareAndSwap(last, deadline) {
			return true
		}
	}
}

// AssetIndex identifies an asset without a pointer, so that the generator's garbage collector does not scan inventories.
type AssetIndex int32

var (
	assetNames   []string
	assetIndexes = map[string]AssetIndex{}
)

// GetAssetIndex returns the index of an asset of the catalog.
func GetAssetIndex(name string) AssetIndex { return assetIndexes[name] }

type stack struct {
	asset    AssetIndex
	quantity int64
}

// Item is the expected state of a unique item. StateHash is HashState of its attributes and properties.
type Item struct {
	Asset                      AssetIndex
	Serial, Version, StateHash uint64
	Durability, Enchantment    int64
	usableAt                   int64
}

func hashText(text string) uint64 {
	hash := uint64(14695981039346656037)
	for index := range len(text) {
		hash = (hash ^ uint64(text[index])) * 1099511628211
	}
	return hash
}

// HashState hashes the attributes and all properties except the two that updates change.
func HashState(amount *pb.Amount) uint64 {
	hash := hashText(amount.Attributes)
	for name, value := range amount.Properties {
		if name != "durability" && name != "enchantment" {
			hash += hashText(name) * uint64(2*value+1)
		}
	}
	return hash
}

// ToAmount names the item in a request.
func (i Item) ToAmount() *pb.Amount {
	return &pb.Amount{Asset: assetNames[i.Asset], Quantity: 1, Serial: i.Serial}
}

// Player is the expected available inventory of one player, computed from the results of writes.
type Player struct {
	ID      string
	server  *server
	session client.Session
	mutex   sync.Mutex
	stacks  []stack
	items   []Item
}

// AddQuantity changes the expected quantity of an asset.
func (p *Player) AddQuantity(name string, quantity int64) {
	asset := assetIndexes[name]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := range p.stacks {
		if p.stacks[index].asset == asset {
			p.stacks[index].quantity += quantity
			return
		}
	}
	p.stacks = append(p.stacks, stack{asset, quantity})
}

// AddAmounts adds amounts to the model, or removes them if sign is -1.
func (p *Player) AddAmounts(sign int64, amounts ...*pb.Amount) {
	for _, amount := range amounts {
		p.AddQuantity(amount.Asset, sign*amount.Quantity)
	}
}

// GetQuantity returns the expected quantity of an asset.
func (p *Player) GetQuantity(name string) int64 {
	asset := assetIndexes[name]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, s := range p.stacks {
		if s.asset == asset {
			return s.quantity
		}
	}
	return 0
}

// PickStack returns at most maxQuantity of a random stack other than a currency, or else one gold.
func (p *Player) PickStack(maxQuantity int64) *pb.Amount {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for range 20 {
		if s := p.stacks[rand.IntN(len(p.stacks))]; assetNames[s.asset] != "gold" && assetNames[s.asset] != "gems" && s.quantity > 0 {
			return &pb.Amount{Asset: assetNames[s.asset], Quantity: 1 + rand.Int64N(min(maxQuantity, s.quantity))}
		}
	}
	return &pb.Amount{Asset: "gold", Quantity: 1}
}

// AddItems adds items that the player uses no sooner than after delay.
func (p *Player) AddItems(delay time.Duration, items ...Item) {
	usableAt := time.Now().Add(delay).UnixNano()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, item := range items {
		item.usableAt = usableAt
		p.items = append(p.items, item)
	}
}

// TakeItems removes up to count items from the model, for one write.
func (p *Player) TakeItems(count int) (items []Item) {
	now := time.Now().UnixNano()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.items = slices.DeleteFunc(p.items, func(item Item) bool {
		if len(items) == count || item.usableAt > now {
			return false
		}
		items = append(items, item)
		return true
	})
	return items
}

// NewPlayerRead returns a get_player for assets, or for the whole inventory.
func NewPlayerRead(player *Player, assets ...string) *pb.ReadRequest {
	return &pb.ReadRequest{Query: &pb.ReadRequest_GetPlayer{GetPlayer: &pb.GetPlayerRequest{Player: player.ID, Assets: assets}}}
}

// Goods is what a mail or a trade offer moves. Its items have been taken from the model.
type Goods struct {
	Stacks []*pb.Amount
	Items  []Item
}

func (g Goods) toAmounts() []*pb.Amount {
	amounts := slices.Clone(g.Stacks)
	for _, item := range g.Items {
		amounts = append(amounts, item.ToAmount())
	}
	return amounts
}

func (p *Player) creditGoods(goods Goods) {
	p.AddAmounts(1, goods.Stacks...)
	p.AddItems(2*time.Second, goods.Items...)
}

// readUntilOK repeats an untimed read until it has no error, at most attemptCount times.
func (p *Player) readUntilOK(request *pb.ReadRequest, attemptCount int, done func(*pb.ReadResponse)) {
	p.Read(nil, time.Time{}, request, func(response *pb.ReadResponse) {
		switch {
		case response.Error == nil:
			done(response)
		case attemptCount == 1:
			ReportViolation("%v failed: %v", request, response.Error)
		default:
			ScheduleStep(200, 400, func(time.Time) { p.readUntilOK(request, attemptCount-1, done) })
		}
	})
}

// findDifference compares a complete inventory with the model, and returns "" if they are equal.
func (p *Player) findDifference(available []*pb.Amount) string {
	expectedCount := len(p.items)
	for _, s := range p.stacks {
		if s.quantity != 0 {
			expectedCount++
		}
	}
	for _, amount := range available {
		if amount.Serial == 0 {
			if expected := p.GetQuantity(amount.Asset); expected != amount.Quantity {
				return fmt.Sprintf("%d %s, expected %d", amount.Quantity, amount.Asset, expected)
			}
			if amount.Quantity == 0 {
				expectedCount++
			}
		} else if !slices.ContainsFunc(p.items, func(item Item) bool {
			return item.Serial == amount.Serial && assetNames[item.Asset] == amount.Asset && item.Version == amount.ItemVersion && item.StateHash == HashState(amount) &&
				item.Durability == amount.Properties["durability"] && item.Enchantment == amount.Properties["enchantment"]
		}) {
			return fmt.Sprintf("unexpected item %v", amount)
		}
	}
	if expectedCount != len(available) {
		return fmt.Sprintf("%d entries, expected %d", len(available), expectedCount)
	}
	return ""
}

// checkPlayers compares every player with the model. It repeats a mismatch 3 s later, because credits can be in transit.
func checkPlayers() {
	var mutex sync.Mutex
	remaining := make([]*Player, len(Players))
	for index := range Players {
		remaining[index] = &Players[index]
	}
	for round := 0; len(remaining) > 0 && round < 4; round++ {
		players := remaining
		remaining = nil
		time.Sleep(time.Duration(min(round, 1)) * 3 * time.Second)
		RunJob("check players", len(players), func(index int) {
			player := players[index]
			var available []*pb.Amount
			var readPage func(token string)
			readPage = func(token string) {
				request := NewPlayerRead(player)
				request.GetGetPlayer().PageToken = token
				player.readUntilOK(request, 5, func(response *pb.ReadResponse) {
					available = append(available, response.GetPlayer().Available...)
					if next := response.GetPlayer().NextPageToken; next != "" {
						readPage(next)
					} else if difference := player.findDifference(available); difference != "" {
						mutex.Lock()
						remaining = append(remaining, player)
						mutex.Unlock()
						if round == 3 {
							ReportViolation("%s has %s", player.ID, difference)
						}
					}
				})
			}
			readPage("")
		})
		log.Printf("%d players differ from the model", len(remaining))
	}
}
