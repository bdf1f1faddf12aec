package command

// ShortfallPolicy says what becomes of the debits that a player lacks. The values equal the API's.
type ShortfallPolicy uint8

// The policies.
const (
	ShortfallRejects ShortfallPolicy = iota
	ShortfallIsForgiven
	// ShortfallIsOwed forgives only unique items.
	ShortfallIsOwed
)

func hasShortfallPolicy(c *Command) bool { return c.Shortfall != ShortfallRejects }

// NewShortfallResult returns a ResultShortfall.
func NewShortfallResult(serial uint64, shortfall int64) Result {
	return Result{Code: CodeOK, Reference: serial, Value: shortfall}
}

// GetShortfall returns that of a ResultShortfall.
func (r *Result) GetShortfall() int64 { return selectIf(r.hasKind(ResultShortfall), max(r.Value, 0)) }

// NewUnredeemedResult returns the ResultShortfall of a reversal that precedes every redemption.
func NewUnredeemedResult() Result { return Result{Code: CodeOK, Value: -1} }

// IsUnredeemed reverses NewUnredeemedResult.
func (r *Result) IsUnredeemed() bool { return r.hasKind(ResultShortfall) && r.Value < 0 }
