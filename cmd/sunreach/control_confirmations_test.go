package main

import (
	"errors"
	"fmt"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/clients/admin"
)

func TestRepetitionAfterAnnouncementStaysUnconfirmed(t *testing.T) {
	for name, test := range map[string]struct {
		firstDeadline, repeatedDeadline int64
		// The repetition in region b is decided at 300, and succeeds or is drop_closed.
		expectedAfterSuccess, expectedAfterRejection string
	}{
		"no pending announcement":          {0, 0, "[c]", "[c]"},
		"retry of a recorded action":       {50, 0, "[b c]", "[b c]"},
		"late repetition":                  {200, 0, "[b c]", "[b c]"},
		"repetition at the deadline":       {300, 0, "[b c]", "[b c]"},
		"repetition in time":               {301, 301, "[c]", "[c]"},
		"announced in the other region":    {301, 0, "[b c]", "[c]"},
		"repetition under an earlier one":  {400, 350, "[c]", "[c]"},
		"later one, decided in time":       {301, 400, "[c]", "[c]"},
		"later one, decided at the first":  {300, 400, "[b c]", "[b c]"},
		"repetition waits to the deadline": {250, 250, "[c]", "[b c]"},
		"repetition under a later one":     {250, 400, "[b c]", "[b c]"},
	} {
		for repetition, expected := range map[*sunreachv1.WriteResponse]string{
			{Timestamp: 1300, TimestampLead: 1000, UnconfirmedRegions: []string{"a", "c"}, ConfirmationDeadline: test.repeatedDeadline}: test.expectedAfterSuccess,
			{Timestamp: 300, Error: &sunreachv1.Error{Code: "drop_closed"}}:                                                             test.expectedAfterRejection,
		} {
			request := &sunreachv1.WriteRequest{}
			responses := map[string]*sunreachv1.WriteResponse{
				"a": {Timestamp: 200, UnconfirmedRegions: []string{"b", "c"}, ConfirmationDeadline: test.firstDeadline}, "b": repetition,
			}
			deciders := []admin.Decider{{Region: "a", Player: "a"}, {Region: "b", Player: "b"}, {Region: "c", Player: "c"}}
			result, err := executeInRegions(request, []string{"a", "b", "c"}, deciders, func() (*sunreachv1.WriteResponse, error) {
				response := responses[request.GetPlayer()]
				if response == nil || response.GetError() != nil {
					return response, errors.New("the write failed")
				}
				return response, nil
			})
			if actual := fmt.Sprint(result.GetUnconfirmedRegions()); actual != expected || err != nil {
				t.Errorf("%s with repetition={%v}: unconfirmed_regions=%s and error=%v, expected %s", name, repetition, actual, err, expected)
			}
		}
	}
}

// Region a has missed a postponement from 250 to 400, which b received before 250.
func TestRepetitionConfirmsRegionThatReceivedPostponementInTime(t *testing.T) {
	request := &sunreachv1.WriteRequest{}
	responses := map[string]*sunreachv1.WriteResponse{
		"a": {Timestamp: 250, UnconfirmedRegions: []string{"b"}, ConfirmationDeadline: 250},
		"b": {Timestamp: 300, UnconfirmedRegions: []string{"a"}, ConfirmationDeadline: 400},
	}
	deciders := []admin.Decider{{Region: "a", Player: "a"}, {Region: "b", Player: "b"}}
	result, err := executeInRegions(request, []string{"a", "b"}, deciders, func() (*sunreachv1.WriteResponse, error) {
		return responses[request.GetPlayer()], nil
	})
	if err != nil {
		t.Fatal(err)
	}
	var failure error
	if regions := result.GetUnconfirmedRegions(); len(regions) > 0 {
		failure = fmt.Errorf("unconfirmed_regions=%v, expected none", regions)
	}
	expectedfailure.Require(t, "sales-4", failure)
}

func TestRepetitionConfirmsRegionOfUnreachableCreator(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe --region oceania")
	created := connectFixtureClient(sunreach, defaultWorldDirectory).
		requireWrite("", "oceania:0", "create_drop {item: 'sunblade' currency: 'gold' price: 7 stock_count: 4}")
	sunreach.runCommand("dev fault cut europe oceania")
	sunreach.waitForOutput("status", "region europe cannot reach region oceania")
	sunreach.waitForOutput("status", "region oceania cannot reach region europe")
	for _, action := range []string{"close", "cancel"} {
		requireText(t, sunreach.runCommand(fmt.Sprintf("drop %s %d", action, created.GetId())), `"oceania"`, false)
	}
}
