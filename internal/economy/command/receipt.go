package command

// A receipt or an import mints under a key that its caller cannot choose again.
// So a restriction that may end does not consume that key.

// retryableMarker is the Reference of a result that MarkRetryable has changed.
const retryableMarker = 1

// IsReceipt reports whether the command mints, or creates its player, under a permanent key.
func (c *Command) IsReceipt() bool {
	isMint := len(c.Credits) > 0 && c.Operation.GetDescriptor().Feature == FeatureMintReason
	return (isMint || c.Operation == OperationCreatePlayer) && !c.Key.IsTimed()
}

// IsTemporary reports whether the code is that of a restriction that may end.
func (c Code) IsTemporary() bool {
	return c == CodePlayerFrozen || c == CodeFeatureDisabled || c == CodeBalanceLimit || c == CodePlayerNotFound
}

// MarkRetryable gives a result whose code IsTemporary the outcome OutcomeError.
func (r *Result) MarkRetryable() {
	if r.Code.IsTemporary() {
		r.Reference = retryableMarker
	}
}

// GetOutcome returns the outcome of the write that has the result.
func (r *Result) GetOutcome() Outcome {
	if r.Reference == retryableMarker && r.Code.IsTemporary() {
		return OutcomeError
	}
	if r.Code == CodeInvalidArgument && r.Reference != 0 {
		return OutcomeRejected // See ArgumentRule.
	}
	return r.Code.Outcome()
}
