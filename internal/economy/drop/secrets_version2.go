package drop

// sealOlderDraws takes the seeds of the draws of format.Version2 away from the other shards.
func (p *DrawProtocol) sealOlderDraws() {
	for _, target := range p.listUndrawn() {
		if definition := target.Definition; !definition.isSealed() {
			p.sealDraw(&definition, definition.seed)
			p.startRound(&definition)
		}
	}
}
