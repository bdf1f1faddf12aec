package main

import (
	"fmt"
	"net"
	"net/http"
	"regexp"
	"strings"
	"testing"
)

var consoleLinkPattern = regexp.MustCompile(`(http://\S+)/#token=(\S+)`)

func TestDevConsoleFollowsPortFlag(t *testing.T) {
	t.Parallel()
	_, portText, err := net.SplitHostPort(reserveMachines(t, 1)[0])
	requireNoError(t, err)
	var consolePort int
	_, err = fmt.Sscan(portText, &consolePort)
	requireNoError(t, err)
	dev := newShell(t).startCommand(fmt.Sprint("dev --region europe --port ", consolePort+1))
	if banner := waitForText(t, "The world is ready", dev.getOutput); !strings.Contains(banner, ":"+portText+"/#token=") {
		t.Errorf("expected the console on port %d:\n%s", consolePort, banner)
	}
}

func TestDevelopmentControlsFollowTokenKeys(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	_, banner := sunreach.startDev("--region europe")
	link := consoleLinkPattern.FindStringSubmatch(banner)
	sunreach.runCommand("token rotate")
	sunreach.runCommand("token retire")
	for token, expectedStatus := range map[string]int{
		link[2]: http.StatusForbidden,
		strings.TrimSpace(sunreach.runCommand("token issue operator support")):  http.StatusOK,
		strings.TrimSpace(sunreach.runCommand("token issue read-only support")): http.StatusForbidden,
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, link[1]+"/api/development/fault", strings.NewReader(`{"kind": "heal"}`))
		requireNoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		if requireNoError(t, response.Body.Close()); response.StatusCode != expectedStatus {
			t.Errorf("token=%.60s got status %d, expected %d", token, response.StatusCode, expectedStatus)
		}
	}
}
