package main

import "strconv"

// listRoundedIDs returns what a client sends back after it has held id in a double: its exact value, or its shortest digits followed by zeros.
func listRoundedIDs(id uint64) []uint64 {
	shortest, _ := strconv.ParseUint(strconv.FormatFloat(float64(id), 'f', -1, 64), 10, 64) // No ID is near 2^64.
	return []uint64{uint64(float64(id)), shortest}
}

// checkRoundedIDs checks the listings, drops, trades, auctions and single serials of cluster version 4.
func (c *checker) checkRoundedIDs() {
	issued := map[uint64]bool{}
	for _, decided := range c.decisions {
		if !c.isVersion4(decided.start) {
			continue
		}
		issued[decided.result.Id] = true
		if decided.request.GetMint() != nil {
			issued[decided.result.Serial] = true
		}
		if drop := c.drops[decided.result.Id]; drop != nil {
			for _, id := range drop.final.AuctionListingIds {
				issued[id] = true
			}
		}
	}
	for id := range issued {
		for _, rounded := range listRoundedIDs(id) {
			if rounded != id {
				c.expect("EC a rounded ID names no other object", !issued[rounded], id, "rounds to", rounded)
			}
		}
	}
}
