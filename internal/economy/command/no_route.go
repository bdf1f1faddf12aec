package command

// noRouteReference distinguishes NewNoRouteResult from the other results with CodeUnavailable.
const noRouteReference = 16

// NewNoRouteResult is the refusal of a node that has searched for a route to a shard and found none. It is never stored.
func NewNoRouteResult() Result { return Result{Code: CodeUnavailable, Reference: noRouteReference} }

// HasNoRoute reports whether r is a NewNoRouteResult.
func (r *Result) HasNoRoute() bool {
	return r.Code == CodeUnavailable && r.Reference == noRouteReference
}
