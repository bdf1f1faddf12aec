package archive

import (
	"log/slog"
	"maps"
	"sync"
	"time"
)

// lossLog has the losses that one node has found in the archive.
type lossLog struct {
	logger *slog.Logger
	// retention is how long a loss can affect a restore.
	retention time.Duration

	mutex sync.Mutex
	// foundAt has the descriptions of the losses within the retention.
	foundAt map[string]time.Time
	count   uint64
	last    string
}

// recordLoss counts each description once.
func (l *lossLog) recordLoss(description string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, isKnown := l.foundAt[description]; isKnown {
		return
	}
	maps.DeleteFunc(l.foundAt, func(_ string, foundAt time.Time) bool { return time.Since(foundAt) > l.retention })
	l.foundAt[description], l.last = time.Now(), description
	l.count++
	l.logger.Error("found a loss in the archive", "loss", description)
}

// getSummary returns the number of losses, and the last one if it is within the retention.
func (l *lossLog) getSummary() (count uint64, last string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if foundAt := l.foundAt[l.last]; time.Since(foundAt) <= l.retention {
		last = "at " + foundAt.UTC().Format(time.RFC3339) + ": " + l.last
	}
	return l.count, last
}
