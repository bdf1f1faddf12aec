package economy

import "github.com/sulvane/sunreach/internal/economy/settings"

// recordTradingChange precedes the switch's acknowledgement, whose consistency token must cover the new deadlines.
func (s *State) recordTradingChange(change settings.TradingChange) {
	if s.listings.MergeSwitchHistory(change.History, change.Timestamp, change.IsEnabled) {
		// Bidding resumes with a local "on" even if no region answers.
		isForced := change.IsLocal && change.IsEnabled
		s.listings.AddAnsweredOutages(isForced)
		s.drops.AddAnsweredOutages(isForced)
	}
}
