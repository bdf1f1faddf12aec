package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/clients/admin"
)

func TestUncertainRepetitionCannotExecuteAfterTheCommandSucceeds(t *testing.T) {
	for _, hasDeadlines := range []bool{true, false} {
		virtualtime.RunTest(t, func(t *testing.T) {
			request := &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_SetSwitch{SetSwitch: &sunreachv1.SetSwitch{}}}
			attempts := controlAttempts{request: request, hasDeadlines: hasDeadlines}
			_, _ = attempts.executeNext(func() (*sunreachv1.WriteResponse, error) {
				return &sunreachv1.WriteResponse{Timestamp: time.Now().UnixMicro()}, nil
			})
			_, _ = attempts.executeNext(func() (*sunreachv1.WriteResponse, error) { return nil, errUncertainWrite })
			err := attempts.waitForExpiry(context.Background())
			hasExpired := request.GetNotAfter() != 0 && request.GetNotAfter() < time.Now().UnixMicro()
			if hasExpired != hasDeadlines || errors.Is(err, errUncertainWrite) == hasDeadlines {
				t.Errorf("has_deadlines=%t: not_after=%d error=%v", hasDeadlines, request.GetNotAfter(), err)
			}
		})
	}
}

func TestEverySpellingOfAKeyHasOneStartKey(t *testing.T) {
	const uuidV4, uuidV7 = "6f1c2a9e-3b4d-4c5e-8f70-a1b2c3d4e5f6", "019a2a9e-3b4d-7c5e-8f70-a1b2c3d4e5f6"
	for _, testCase := range []struct {
		key, otherKey string
		isSameKey     bool
	}{
		{uuidV4, strings.ToUpper(uuidV4), true},
		{uuidV7, strings.ToUpper(uuidV7), true},
		{"caf\u00e9", "cafe\u0301", true},
		{"ticket", "TICKET", false},
	} {
		if actual := formatStartKey(testCase.key) == formatStartKey(testCase.otherKey); actual != testCase.isSameKey {
			t.Errorf("keys %+q and %+q have equal start keys: %t, expected %t", testCase.key, testCase.otherKey, actual, testCase.isSameKey)
		}
	}
}

func TestRetryDoesNotUndoALaterSwitchWhileItsRegionIsDown(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe --region oceania")
	world := sunreach.loadWorld()
	adminClient := admin.NewClient(sunreach.loadOperatorProfile())
	defer adminClient.Close()
	// On an overloaded machine a region can miss a command's probes, and then takes no part in it.
	var key string
	waitForText(t, "europe=true oceania=false; europe=true oceania=true", func() string {
		key = client.NewKey()
		sunreach.runCommand("switch trading off --key " + key)
		var states []string
		for _, probedKey := range []string{key, formatStartKey(key)} {
			var regions []string
			for _, decider := range adminClient.ListDeciders(t.Context(), world, nil, probedKey) {
				regions = append(regions, fmt.Sprintf("%s=%t", decider.Region, decider.HasKey))
			}
			states = append(states, strings.Join(regions, " "))
		}
		return strings.Join(states, "; ")
	})
	sunreach.runCommand("switch trading on")
	waitForText(t, "europe=on oceania=on", func() string { return sunreach.getTradingStates("") })
	for _, node := range world.ListRegionNodes(0) {
		sunreach.runCommand("dev fault kill " + node.Name)
	}
	sunreach.expectFailure("switch trading off --key "+key, errMayHaveExecuted.Error())
	waitForText(t, "oceania=on", func() string { return sunreach.getTradingStates("") })
}
