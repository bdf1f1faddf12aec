package control

import (
	"context"
	"slices"
	"strings"
	"sync"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// fenceEarlierKeys keeps the writes of write.EarlierKeys from taking effect after write: a lower control_version loses by
// itself, and any other key is abandoned under each player that may get it. It returns the keys for which that failed.
func (e *Executor) fenceEarlierKeys(ctx context.Context, write Write) map[string][]string {
	undecidedKeys := map[string][]string{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, key := range write.EarlierKeys {
		if HasVersion(key) && parseVersion(key) < parseVersion(write.Key) {
			continue
		}
		calls.Go(func() {
			if regions := e.fenceKey(ctx, write.Request, key); len(regions) > 0 {
				mutex.Lock()
				defer mutex.Unlock()
				undecidedKeys[key] = regions
			}
		})
	}
	calls.Wait()
	return undecidedKeys
}

// fenceKey abandons the key of a write like request, and returns the regions in which that write still has no final result.
func (e *Executor) fenceKey(ctx context.Context, request *sunreachv1.WriteRequest, key string) (undecidedRegions []string) {
	owners := e.listKeyOwners(request)
	reachable := owners
	if isControl(request) {
		reachable = slices.DeleteFunc(e.regions.listDeciders(ctx, key), func(candidate decider) bool {
			return !slices.ContainsFunc(owners, func(owner decider) bool { return owner.player == candidate.player })
		})
	}
	responses := e.abandonKey(ctx, key, reachable)
	for _, owner := range owners {
		if !isFinal(responses[owner.region]) {
			undecidedRegions = append(undecidedRegions, owner.region)
		}
	}
	return undecidedRegions
}

// listKeyOwners returns the players under which a write like request, without a control_version, may have been sent.
func (e *Executor) listKeyOwners(request *sunreachv1.WriteRequest) (owners []decider) {
	if !isControl(request) {
		region, _, _ := strings.Cut(request.GetPlayer(), ":")
		return []decider{{region: region, player: request.GetPlayer()}}
	}
	for _, region := range e.layout {
		owners = append(owners, newDecider(region.Name))
	}
	if isReschedule(request) {
		return owners[:1]
	}
	return owners
}

// abandonKey sends abandon_key under each of owners, and returns the responses by region.
func (e *Executor) abandonKey(ctx context.Context, key string, owners []decider) map[string]*sunreachv1.WriteResponse {
	request := &sunreachv1.WriteRequest{
		IdempotencyKey: key, WaitMs: new(uint32(0)), Operation: &sunreachv1.WriteRequest_AbandonKey{AbandonKey: &sunreachv1.AbandonKey{}},
	}
	responses := map[string]*sunreachv1.WriteResponse{}
	for _, attempt := range e.sendConcurrently(ctx, request, owners) {
		responses[attempt.region] = attempt.response
	}
	return responses
}
