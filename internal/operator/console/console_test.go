package console

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/clients/profile"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/service/auth"
)

type countingDevelopment struct {
	Development
	acceptedToken string
	faultCount    atomic.Int32
}

func (d *countingDevelopment) Authorize(token string) error {
	if token != d.acceptedToken {
		return errors.New("the token is not the operator's")
	}
	return nil
}

func (d *countingDevelopment) IsTrafficRunning() bool { return false }

func (d *countingDevelopment) InjectFault(context.Context, Fault) error {
	d.faultCount.Add(1)
	return nil
}

// startConsole returns a function that sends a request, a POST if it has a body.
func startConsole(t *testing.T, clientProfile *profile.Profile, development Development) func(token, path, body string) (int, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	config := Config{Profile: clientProfile, Development: development}
	served := make(chan error, 1)
	go func() { served <- Serve(t.Context(), listener, config) }()
	t.Cleanup(func() {
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return func(token, path, body string) (int, string) {
		method := http.MethodPost
		if body == "" {
			method = http.MethodGet
		}
		request, _ := http.NewRequestWithContext(t.Context(), method, "http://"+listener.Addr().String()+path, strings.NewReader(body))
		if token != "" {
			request.Header.Set("Authorization", "Bearer "+token)
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		content, _ := io.ReadAll(response.Body)
		return response.StatusCode, string(content)
	}
}

const (
	readBody  = `{"get_player": {"player": "europe:1"}}`
	writeBody = `{"key": "k", "request": {"player": "europe:1", "freeze_player": {"frozen": true}}}`
	faultPath = "/api/development/fault"
)

func TestConsoleOnCluster(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Config{Regions: []cluster.Region{{Name: "europe", ShardCount: 1}}})
	t.Run("RoutesRequireAnOperator", func(t *testing.T) { checkAuthorization(t, running) })
	t.Run("ProductionConsoleSkipsDeadNodeAndHasNoFaults", func(t *testing.T) { checkProductionConsole(t, running) })
}

func checkAuthorization(t *testing.T, running *cluster.Cluster) {
	issueToken := func(role auth.Role, subject string) string {
		token, err := running.GetDirectory().IssueToken(auth.Claims{Role: role, Subject: subject}, time.Hour)
		if err != nil {
			t.Fatal(err)
		}
		return token
	}
	development := &countingDevelopment{acceptedToken: running.GetProfile().Token}
	send := startConsole(t, running.GetProfile(), development)
	operator, readOnly := running.GetProfile().Token, issueToken(auth.RoleReadOnly, "support")
	deniedTokens := []string{"", "wrong", issueToken(auth.RoleGameServer, "zone"), issueToken(auth.RolePlayer, "europe:1")}
	for _, route := range []struct {
		path, body string
		isReadOnly bool
	}{
		{"/api/overview", "", true}, {"/api/assets", "", true}, {"/api/read", readBody, true},
		{"/api/switches", "", true}, {"/api/key", writeBody, true},
		{"/api/write", writeBody, false}, {faultPath, `{"kind": "heal"}`, false},
	} {
		for _, token := range append(deniedTokens, readOnly, operator) {
			status, content := send(token, route.path, route.body)
			isDenied := status == http.StatusUnauthorized || status == http.StatusForbidden
			if isAllowed := token == operator || token == readOnly && route.isReadOnly; isAllowed && status != http.StatusOK || !isAllowed && !isDenied {
				t.Errorf("%s with token %.20q: status=%d %s; expected is_allowed=%v", route.path, token, status, content, isAllowed)
			}
		}
	}
	if count := development.faultCount.Load(); count != 1 {
		t.Errorf("%d faults were injected, expected only the operator's", count)
	}
}

func checkProductionConsole(t *testing.T, running *cluster.Cluster) {
	send, operator := startConsole(t, running.GetProfile(), nil), running.GetProfile().Token
	if err := running.Kill(running.GetWorld().ListNodes()[0].ID); err != nil {
		t.Fatal(err)
	}
	if status, content := send(operator, "/api/overview", ""); status != http.StatusOK || !strings.Contains(content, `"is_up":false`) {
		t.Errorf("overview: status=%d %s", status, content)
	}
	if status, content := send(operator, "/api/read", `{"get_playr": {}}`); status != http.StatusBadRequest || !strings.Contains(content, "get_playr") {
		t.Errorf("misspelled read: status=%d %s", status, content)
	}
	if status, _ := send(operator, faultPath, `{"kind": "heal"}`); status != http.StatusMethodNotAllowed {
		t.Errorf("fault: status=%d, expected no such route", status)
	}
}

func TestConsoleAvoidsAnIsolatedNode(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Config{Regions: []cluster.Region{{Name: "europe", ShardCount: 1}}, EmulateOwnRegion: true})
	send, operator := startConsole(t, running.GetProfile(), nil), running.GetProfile().Token
	if err := running.InjectFault(t.Context(), cluster.Fault{Kind: cluster.FaultCut, Target: running.GetWorld().ListNodes()[0].Name}); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := admin.PollUntil(ctx, func() error {
		send(operator, "/api/overview", "")
		const change = `"request": {"set_switch": {"feature": "FEATURE_TRADING"}}`
		_, key := send(operator, "/api/key", "{"+change+"}")
		for path, body := range map[string]string{
			"/api/write": `{"key": ` + key + ", " + change + "}",
			"/api/read":  `{"list_drops": {}}`,
		} {
			if status, content := send(operator, path, body); status != http.StatusOK || strings.Contains(content, `"error"`) {
				return fmt.Errorf("%s: status=%d %s", path, status, content)
			}
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}
