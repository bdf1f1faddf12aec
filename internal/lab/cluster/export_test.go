package cluster

// CanAllocatePort reports whether a cluster without a FirstPort, or a new reservation, may take port.
func CanAllocatePort(port int) bool {
	if port >= minRandomPort {
		return true
	}
	reservation, err := reserveBlock(port / portsPerBlock * portsPerBlock)
	if err == nil {
		reservation.Release()
	}
	return err == nil
}
