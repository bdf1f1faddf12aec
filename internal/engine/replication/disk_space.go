package replication

// IsDiskNearlyFull reports whether the node should store no more than it must.
func (h *Host) IsDiskNearlyFull() bool {
	return h.config.IsDiskNearlyFull != nil && h.config.IsDiskNearlyFull()
}
