package economy

import "github.com/sulvane/sunreach/internal/economy/message"

// DetachChannels returns a state that has only what CheckDependencies reads, so that the rest can be collected. s must not change afterwards.
func (s *State) DetachChannels() *State {
	detached := &State{messages: &message.Sender{Outbox: s.messages.Outbox}, inbox: s.inbox, haltCause: s.haltCause}
	detached.context.Shard, detached.context.Layout = s.context.Shard, s.context.Layout
	return detached
}
