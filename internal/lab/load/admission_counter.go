package load

import (
	"fmt"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// admissionCounter requires the nodes to admit half of the reads that a player's limit of work allows.
// A playerConnection paces its attempts, so their share that is admitted is a rate that a slow machine does not lower.
type admissionCounter struct {
	// maxAttemptsPerAdmission includes the admitted attempt.
	maxAttemptsPerAdmission     float64
	senderCount                 int64
	admittedCount, refusedCount atomic.Int64
}

// newAdmissionCounter takes the size of the inventory that each read skips, and the number of concurrent reads.
func newAdmissionCounter(rowCount, senderCount int) *admissionCounter {
	// A player has costPerAttempt cost units for each request of its rate. baseCost covers the page size and the filter.
	const costPerAttempt, baseCost, rowsPerCostUnit, maxRowsPerPage = 500, 64, 16, 10_000
	cost := float64(baseCost + min(rowCount, maxRowsPerPage)/rowsPerCostUnit)
	return &admissionCounter{maxAttemptsPerAdmission: 2 * max(1, cost/costPerAttempt), senderCount: int64(senderCount)}
}

// countAttempt returns the attempt's err, or an error that is no refusal once there are too many refusals.
func (a *admissionCounter) countAttempt(err error) error {
	if status.Code(err) != codes.ResourceExhausted {
		a.admittedCount.Add(1)
		return err
	}
	// Each sender may have an admitted read that has not completed.
	refusedCount, admittedCount := a.refusedCount.Add(1), a.admittedCount.Load()
	if maxCount := int64(float64(admittedCount+a.senderCount) * (a.maxAttemptsPerAdmission - 1)); refusedCount > maxCount {
		return fmt.Errorf("refused_count=%d exceeds %d with admitted_count=%d: %s", refusedCount, maxCount, admittedCount, status.Convert(err).Message())
	}
	return err
}
