package rpc

import "time"

// Stage is what a call waits for in the Engine. The constants are in the order in which a call that is not repeated passes them.
type Stage uint8

// docs/monitoring.md describes the stages.
const (
	StageLeaderWait Stage = iota
	StageForward
	StageKeyLookup
	StageReadIndex
	StageQueue
	StageDiskRead
	StageCommit
	StageRemoteShard
	StageCount
)

var stageNames = [StageCount]string{"leader_wait", "forward", "key_lookup", "read_index", "queue", "disk_read", "commit", "remote_shard"}

func (s Stage) String() string { return stageNames[s] }

// stageTimes has microseconds, which wrap after 71 minutes. Wider fields would add a cache line to every call.
type stageTimes struct {
	totals [StageCount]uint32
	// enteredAt is relative to Attempt.SubmittedAt.
	enteredAt uint32
}

// EnterStage ends the current stage at now, the monotonic time of the cycle. The first stage is StageLeaderWait.
func (a *Attempt) EnterStage(stage Stage, now time.Duration) {
	offset := uint32((now - a.SubmittedAt) / time.Microsecond)
	a.stageTimes.totals[a.stage] += offset - a.stageTimes.enteredAt
	a.stage, a.stageTimes.enteredAt = stage, offset
}

// EndStages ends the current stage of a call that is complete.
func (a *Attempt) EndStages(now time.Duration) {
	a.EnterStage(a.stage, now)
	a.HasStages = true
}

// GetStageDuration returns the sum over all times that the call has left stage.
func (a *Attempt) GetStageDuration(stage Stage) time.Duration {
	return time.Duration(a.stageTimes.totals[stage]) * time.Microsecond
}
