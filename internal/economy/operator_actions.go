package economy

import (
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
)

func (s *State) recordOperatorAction(request *command.Command, result *command.Result) {
	if len(request.OperatorRequest) > 0 && !s.context.Superseded.OmitsOperatorLog {
		s.trail.AddAction(request, *result)
	}
}

// isUnusableKey reports whether code, which checkKey has returned, says that request cannot execute under its key.
func isUnusableKey(request *command.Command, code command.Code) bool {
	return code == command.CodeKeyConflict || code == command.CodeKeyExpired || code == command.CodeKeyInFuture ||
		code == command.CodeKeyAbandoned && request.Operation != command.OperationAbandonKey
}

// recordFailedAttempt is recordOperatorAction for a result that the key does not record as that of
// request, so from format.Version3 a record under the attempt ID keeps the retries out of the trail.
// It replaces result if that record needs a lookup.
func (s *State) recordFailedAttempt(request *command.Command, result *command.Result) {
	if s.context.Superseded.OmitsFailedAttempts {
		s.recordOperatorAction(request, result)
		return
	}
	if !s.isMissingFromTrail(request) {
		return
	}
	if s.getAttemptStatus() == idempotency.StatusNeedsLookup {
		*result = command.NewResult(command.CodeNeedsLookup)
		return
	}
	attempt, failure := *request, *result
	attempt.Key, failure.Operation = s.keyCheck.attemptKey, request.Operation
	if s.getAttemptStatus() == idempotency.StatusExpired {
		attempt.Key = attempt.Key.GetPermanentID()
	}
	s.recordResult(&attempt, &failure)
	s.recordOperatorAction(request, &failure)
}

// isMissingFromTrail reports whether request, which checkKey has seen last, is an operator's
// action of which the trail may lack a failed attempt.
func (s *State) isMissingFromTrail(request *command.Command) bool {
	if len(request.OperatorRequest) == 0 || s.context.Superseded.OmitsFailedAttempts {
		return false
	}
	return !s.getAttemptStatus().HasRecord()
}

func (s *State) getAttemptStatus() idempotency.Status {
	_, status := s.context.Keys.Check(s.keyCheck.attemptKey, s.keyCheck.evidence[evidenceAttempt])
	return status
}
