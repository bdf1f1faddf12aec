package control

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// attempt is the execution of a request in one region.
type attempt struct {
	region   string
	response *sunreachv1.WriteResponse
}

func buildRequest(template *sunreachv1.WriteRequest, key string) *sunreachv1.WriteRequest {
	request := proto.CloneOf(template)
	request.IdempotencyKey = key
	return request
}

func isSuccess(response *sunreachv1.WriteResponse) bool {
	return response.GetOutcome() == sunreachv1.Outcome_OUTCOME_OK
}

func isFinal(response *sunreachv1.WriteResponse) bool {
	return isSuccess(response) || response.GetOutcome() == sunreachv1.Outcome_OUTCOME_REJECTED
}

// IsUncertain reports whether the write that got response may have taken effect, or may still do so.
func IsUncertain(response *sunreachv1.WriteResponse) bool {
	return response.GetOutcome() == sunreachv1.Outcome_OUTCOME_UNKNOWN || response.GetOutcome() == sunreachv1.Outcome_OUTCOME_PENDING
}

// isAlreadyStopped reports whether response says that its region has stopped the drop that request would stop.
// That says nothing of the other regions.
func isAlreadyStopped(request *sunreachv1.WriteRequest, response *sunreachv1.WriteResponse) bool {
	return response.GetError().GetCode() == command.CodeDropClosed.String() &&
		request.GetControlDrop().GetAction() != sunreachv1.DropAction_DROP_ACTION_RESUME && !isReschedule(request)
}

func (e *Executor) executeInRegions(ctx context.Context, request *sunreachv1.WriteRequest, deciders []decider) *Result {
	return e.executeWithAttempts(ctx, request, deciders, func(*sunreachv1.WriteRequest) {})
}

// executeWithAttempts sends request to one of deciders after another until one decides it, and then to
// the others that have not confirmed it. It calls prepareRequest before each of those steps.
func (e *Executor) executeWithAttempts(ctx context.Context, request *sunreachv1.WriteRequest, deciders []decider,
	prepareRequest func(*sunreachv1.WriteRequest),
) *Result {
	if len(deciders) == 0 {
		deciders = []decider{newDecider(e.layout[0].Name)} // Its response has the cause.
	}
	var attempts []attempt
	sendRequest := func(destinations []decider) {
		prepareRequest(request)
		attempts = append(attempts, e.sendConcurrently(ctx, request, destinations)...)
	}
	for deciders = e.moveCreatorFirst(request, deciders); len(deciders) > 0; deciders = deciders[1:] {
		sendRequest(deciders[:1])
		response := attempts[len(attempts)-1].response
		if IsUncertain(response) || response.GetOutcome() == sunreachv1.Outcome_OUTCOME_REFUSED {
			continue // The region has failed, or lacks the drop.
		}
		// Only the drop's creator decides a reschedule, so no other region can repeat it.
		if isSuccess(response) && !isReschedule(request) || isAlreadyStopped(request, response) {
			unconfirmed := e.listUnconfirmedRegions(request, response, attempts)
			sendRequest(slices.DeleteFunc(deciders[1:], func(candidate decider) bool { return !slices.Contains(unconfirmed, candidate.region) }))
		}
		break
	}
	result := e.combineAttempts(request, attempts)
	e.completeAnnouncement(ctx, request, attempts, result.Response)
	return result
}

// completeAnnouncement keeps the meaning of response.drop_announced if the drop's creator has confirmed request only
// by drop_closed, whose shard need not be the creator's own. It reads the drop there, and leaves that region unconfirmed if it cannot.
func (e *Executor) completeAnnouncement(ctx context.Context, request *sunreachv1.WriteRequest, attempts []attempt, response *sunreachv1.WriteResponse) {
	id := request.GetControlDrop().GetDropId()
	for _, attempt := range attempts {
		region, _ := e.layout.FindRegion(attempt.region)
		if region != topology.GetObjectRegion(id) || !isAlreadyStopped(request, attempt.response) || response.GetDropAnnounced() {
			continue
		}
		if drops, _ := e.regions.readDrop(ctx, id); drops[region] != nil {
			response.DropAnnounced = !drops[region].GetUnannounced()
		} else if !slices.Contains(response.GetUnconfirmedRegions(), attempt.region) {
			response.UnconfirmedRegions = append(response.UnconfirmedRegions, attempt.region)
		}
	}
}

// moveCreatorFirst starts with the region that has created request's drop, because another may not have received it.
func (e *Executor) moveCreatorFirst(request *sunreachv1.WriteRequest, deciders []decider) []decider {
	deciders = slices.Clone(deciders)
	if index := slices.IndexFunc(deciders, func(candidate decider) bool {
		region, _ := e.layout.FindRegion(candidate.region)
		return region == topology.GetObjectRegion(request.GetControlDrop().GetDropId())
	}); index > 0 {
		deciders[0], deciders[index] = deciders[index], deciders[0]
	}
	return deciders
}

func (e *Executor) sendConcurrently(ctx context.Context, template *sunreachv1.WriteRequest, destinations []decider) []attempt {
	attempts := make([]attempt, len(destinations))
	var calls sync.WaitGroup
	for index, destination := range destinations {
		request := proto.CloneOf(template)
		request.Player = destination.player
		calls.Go(func() { attempts[index] = attempt{destination.region, e.regions.send(ctx, request)} })
	}
	calls.Wait()
	return attempts
}

// rankResponse is higher for a response that says more about the whole control.
func rankResponse(request *sunreachv1.WriteRequest, response *sunreachv1.WriteResponse) int {
	switch {
	case isSuccess(response):
		return 4
	case IsUncertain(response):
		return 3
	case isAlreadyStopped(request, response):
		return 2
	case response.GetOutcome() != sunreachv1.Outcome_OUTCOME_REFUSED:
		return 1
	default:
		return 0
	}
}

func (e *Executor) combineAttempts(request *sunreachv1.WriteRequest, attempts []attempt) *Result {
	first := slices.MaxFunc(attempts, func(a, b attempt) int { return rankResponse(request, a.response) - rankResponse(request, b.response) }).response
	result := &Result{Response: proto.CloneOf(first)}
	if isSuccess(first) || isAlreadyStopped(request, first) {
		result.Response.UnconfirmedRegions = e.listUnconfirmedRegions(request, first, attempts)
	}
	for _, attempt := range attempts {
		result.Response.SupersededBy = max(result.Response.GetSupersededBy(), attempt.response.GetSupersededBy())
		result.Response.DropAnnounced = result.Response.GetDropAnnounced() || attempt.response.GetDropAnnounced()
		if isSuccess(first) && e.protocol.isOverruled(request, attempt.response) {
			result.overruledRegions = append(result.overruledRegions, attempt.region)
			if !slices.Contains(result.Response.GetUnconfirmedRegions(), attempt.region) {
				result.Response.UnconfirmedRegions = append(result.Response.UnconfirmedRegions, attempt.region)
			}
		}
		if IsUncertain(attempt.response) {
			result.UndecidedRegions = append(result.UndecidedRegions, attempt.region)
		}
	}
	return result
}

// listUnconfirmedRegions returns the regions that none of attempts confirms. first is the response that decided request.
func (e *Executor) listUnconfirmedRegions(request *sunreachv1.WriteRequest, first *sunreachv1.WriteResponse, attempts []attempt) (names []string) {
	for _, region := range e.layout {
		if !slices.ContainsFunc(attempts, func(attempt attempt) bool {
			isConfirmed := isSuccess(attempt.response) && !slices.Contains(attempt.response.GetUnconfirmedRegions(), region.Name) ||
				isAlreadyStopped(request, attempt.response) && attempt.region == region.Name
			return isConfirmed && !e.protocol.isRepetitionLate(first, attempt.response)
		}) {
			names = append(names, region.Name)
		}
	}
	return names
}
