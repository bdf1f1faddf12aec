package load

import (
	"strings"
	"testing"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestInventoryFiltersRequireAMinimumAdmittedRate(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		rowCount, attemptsPerAdmission int
		isViolation                    bool
	}{{100, 1, false}, {100, 3, true}, {10_000, 2, false}, {10_000, 4, true}, {50_000, 2, false}, {50_000, 4, true}} {
		admissions, connection := newAdmissionCounter(test.rowCount, playerInFlightCount), playerConnection{limiter: rate.NewLimiter(rate.Inf, 1)}
		var err error
		for attemptCount := 0; err == nil && attemptCount < 300*test.attemptsPerAdmission; {
			err = connection.sendUntilAdmitted(t.Context(), func() error {
				if attemptCount++; attemptCount%test.attemptsPerAdmission == 0 {
					return admissions.countAttempt(nil)
				}
				return admissions.countAttempt(status.Error(codes.ResourceExhausted, "rate_limited"))
			})
		}
		if (err != nil) != test.isViolation || err != nil && !strings.Contains(err.Error(), "refused_count=") {
			t.Errorf("%+v: err=%v", test, err)
		}
	}
}
