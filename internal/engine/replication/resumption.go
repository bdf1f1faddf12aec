package replication

// requiredPromptTickCount outlasts the heartbeats that were queued during a stall, whose commit indexes are old.
const requiredPromptTickCount = 4

// resumption follows a node from a verdict on it until its replicas apply entries as promptly as before.
// Until then it would answer searches late, and its backlog says nothing about its speed.
type resumption struct {
	// remainingTickCount is the number of consecutive ticks at which each replica must still have reached its resumeIndex.
	remainingTickCount int
}

// IsResuming reports whether the node is catching up after a verdict on it.
func (h *Host) IsResuming() bool { return h.resumption.remainingTickCount > 0 }

func (r *resumption) begin() { r.remainingTickCount = requiredPromptTickCount }

func (r *resumption) tick(groups []*group) {
	if r.remainingTickCount == 0 {
		return
	}
	r.remainingTickCount--
	for _, g := range groups {
		if g.leader != 0 && g.leadership == nil && g.data.Applied.Index < g.lag.resumeIndex {
			r.begin()
		}
		g.lag.resumeIndex = g.lag.leaderCommit
	}
}
