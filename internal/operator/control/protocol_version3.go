package control

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/economy/command"
)

const (
	// attemptWindow is how long the attempts of one control may take to reach their shards.
	attemptWindow = 8 * time.Second
	// expiryMargin is for the difference between the regions' clocks.
	expiryMargin = 2 * time.Second
)

// ErrMayHaveExecuted means that a retry was not sent to a world of cluster version 3, because it could undo a later action.
var ErrMayHaveExecuted = errors.New("a region that does not answer may have executed this command already")

// version3Protocol has no control_version: the control that a shard executes last prevails. So a retry
// executes only where its key is recorded, and not_after bounds the delay of each attempt.
type version3Protocol struct{ *Executor }

func (version3Protocol) chooseKey(context.Context, *sunreachv1.WriteRequest, []string) string {
	return client.NewKey()
}

// formatStartKey returns the key whose record tells every region that the control with key has started.
func formatStartKey(key string) string {
	return fmt.Sprintf("control-start-%x", sha256.Sum256([]byte(command.CanonicalizeKey(key))))
}

func (p version3Protocol) execute(ctx context.Context, write Write) (*Result, error) {
	request := buildRequest(write.Request, write.Key)
	if isReschedule(request) {
		// Its request to the drop's creator outlives not_after, so only the first region's key may fence it.
		return &Result{Response: p.regions.send(ctx, request)}, nil
	}
	deciders := p.regions.listDeciders(ctx, write.Key)
	if slices.ContainsFunc(deciders, hasKey) {
		return p.executeInRegions(ctx, request, slices.DeleteFunc(deciders, func(candidate decider) bool { return !candidate.hasKey })), nil
	}
	startKey := formatStartKey(write.Key)
	if write.MayBeRetry && len(deciders) < len(p.layout) {
		if verifiers := p.regions.listDeciders(ctx, startKey); len(verifiers) < max(len(deciders), 1) || slices.ContainsFunc(verifiers, hasKey) {
			return nil, ErrMayHaveExecuted
		}
	}
	var timestamp int64
	for _, response := range p.abandonKey(ctx, startKey, deciders) {
		timestamp = max(timestamp, response.GetTimestamp())
	}
	observedAt, expiresAt := time.Now(), time.Time{}
	result := p.executeWithAttempts(ctx, request, deciders, func(attempt *sunreachv1.WriteRequest) {
		if timestamp != 0 {
			attempt.NotAfter = timestamp + (time.Since(observedAt) + attemptWindow).Microseconds()
			expiresAt = time.Now().Add(attemptWindow + expiryMargin)
		}
	})
	result.expiresAt = expiresAt
	return result, nil
}

// isOverruled cannot tell, because drop_closed also answers a repetition.
func (version3Protocol) isOverruled(*sunreachv1.WriteRequest, *sunreachv1.WriteResponse) bool {
	return false
}

// isRepetitionLate reports whether the regions that repetition confirms may have got the action after the confirmation_deadline of first.
// A response with the same deadline confirms only regions that have met it, whatever its timestamp.
// A success without a deadline may be from a region that has missed a postponement and announced the drop.
func (version3Protocol) isRepetitionLate(first, repetition *sunreachv1.WriteResponse) bool {
	deadline, mayBeAnnounced := first.GetConfirmationDeadline(), repetition.GetError() == nil && repetition.GetConfirmationDeadline() == 0
	return deadline != 0 && repetition.GetConfirmationDeadline() != deadline && (mayBeAnnounced || repetition.GetTimestamp()-repetition.GetTimestampLead() >= deadline)
}

func (version3Protocol) describeExposure(_ *sunreachv1.ControlDrop, response *sunreachv1.WriteResponse) string {
	switch deadline := response.GetConfirmationDeadline(); {
	case deadline == 0:
		return ""
	case deadline > max(time.Now().UnixMicro(), response.GetTimestamp()-response.GetTimestampLead()):
		return fmt.Sprintf("Without it, a region announces or opens the drop at %s, or earlier if it has also missed a postponement.", formatTime(deadline))
	default:
		return fmt.Sprintf("Players there may have seen or bought the drop since %s.", formatTime(deadline))
	}
}
