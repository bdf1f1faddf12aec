package main

import (
	"fmt"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

var propertyNames = []string{"fire", "Fire", "level", "durability"}

func (s *session) selectProperties() map[string]int64 {
	properties := map[string]int64{}
	for range s.IntN(3) {
		properties[propertyNames[s.IntN(len(propertyNames))]] = s.Int64() - 1<<62
	}
	return properties
}

// newSword returns a unique item to mint. Properties and bindings need cluster version 4.
func (s *session) newSword() *sunreachv1.Amount {
	sword := &sunreachv1.Amount{Asset: "sword", Quantity: 1, Attributes: fmt.Sprint("minted-", s.IntN(1000))}
	if s.isFinalized() {
		sword.Properties, sword.Soulbound = s.selectProperties(), s.IntN(5) == 0
	}
	return sword
}

// updateItems pays for updates of one or two items, some of which the player no longer has available.
func (s *session) updateItems() {
	if !s.isFinalized() {
		return
	}
	s.readPlayer()
	items := slices.DeleteFunc(slices.Clone(s.getSnapshot().GetAvailable()), func(amount *sunreachv1.Amount) bool { return amount.Serial == 0 })
	if s.IntN(10) == 0 {
		items = slices.DeleteFunc(slices.Clone(s.getSnapshot().GetClaimable()), func(amount *sunreachv1.Amount) bool { return amount.Serial == 0 })
	}
	if len(items) == 0 {
		return
	}
	exchange := &sunreachv1.Exchange{Reason: "enchant", Sink: []*sunreachv1.Amount{newAmount("gold", 1+s.Int64N(50))}}
	for _, index := range s.Perm(len(items))[:min(len(items), 1+s.IntN(2))] {
		exchange.Update = append(exchange.Update, s.newItemUpdate(items[index]))
	}
	s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Exchange{Exchange: exchange}})
	s.readPlayer()
}

func (s *session) newItemUpdate(item *sunreachv1.Amount) *sunreachv1.ItemUpdate {
	update := &sunreachv1.ItemUpdate{Serial: item.Serial, Properties: s.selectProperties(), Soulbound: new(s.IntN(4) == 0)}
	if name := propertyNames[s.IntN(len(propertyNames))]; update.Properties[name] == 0 {
		update.RemovedProperties = []string{name}
	}
	if s.IntN(2) == 0 {
		update.Attributes, update.Soulbound = new([]string{"", fmt.Sprint("updated-", s.IntN(1000))}[s.IntN(2)]), nil
	}
	if choice := s.IntN(6); choice < 4 {
		update.ExpectedItemVersion = new(item.ItemVersion * uint64(min(choice, 1)))
	}
	return update
}
