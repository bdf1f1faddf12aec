package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/profile"
	"github.com/sulvane/sunreach/internal/process/node"
	"github.com/sulvane/sunreach/internal/service/auth"
)

// sendWithToken returns the body of the response, or the error.
func sendWithToken(t *testing.T, method string, member topology.Node, path, token string) string {
	request, err := http.NewRequestWithContext(t.Context(), method, "http://"+member.HTTPAddress+path, nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return fmt.Sprint(string(body), err)
}

func TestRevokeToken(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe --region oceania")
	load, stopLoad := startTransferLoad(sunreach)
	worldPath := filepath.Join(sunreach.directory, defaultWorldDirectory)
	world, worldErr := topology.LoadWorld(filepath.Join(worldPath, "world.toml"))
	clientProfile, profileErr := profile.Load(filepath.Join(worldPath, "client.toml"))
	if worldErr != nil || profileErr != nil {
		t.Fatal(worldErr, profileErr)
	}
	issueToken := func(arguments string) string {
		return strings.TrimSpace(sunreach.runCommand("token issue " + arguments))
	}
	readPlayer := func(member topology.Node, token string) string {
		player := formatBackupPlayer(0)
		if strings.HasPrefix(member.Name, "oceania") {
			player = formatBackupPlayer(1)
		}
		return sendWithToken(t, http.MethodGet, member, "/v1/players/"+player, token)
	}
	waitForAnswers := func(nodes []topology.Node, token, expected string) {
		t.Helper()
		for _, member := range nodes {
			waitForText(t, expected, func() string { return readPlayer(member, token) })
		}
	}
	const accepted, revoked = "available", "the token has been revoked"
	nodes, europe, oceania := world.ListNodes(), world.ListRegionNodes(0), world.ListRegionNodes(1)

	leaked, sibling := issueToken("game-server zone-1"), issueToken("game-server zone-1")
	options := clientProfile.GetClientOptions()
	options.Region, options.Token = "europe", leaked
	thief, err := client.Connect(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	defer thief.Close()
	mintGold := func() error {
		_, err := thief.Write(t.Context(), &sunreachv1.WriteRequest{Player: "europe:1000", IdempotencyKey: client.NewKey(), Operation: &sunreachv1.WriteRequest_Mint{
			Mint: &sunreachv1.Mint{Reason: "loot", Amounts: []*sunreachv1.Amount{{Asset: "gold", Quantity: 7}}},
		}})
		return err
	}
	if err := mintGold(); err != nil {
		t.Fatal(err)
	}
	issued := sendWithToken(t, http.MethodPost, europe[0], "/v1/players/"+formatBackupPlayer(0)+"/tokens", leaked)
	playerToken := regexp.MustCompile(`eyJ[\w.-]+`).FindString(issued)
	waitForAnswers(europe, playerToken, accepted)

	// The command reaches no node of oceania.
	for _, member := range oceania {
		sunreach.runCommand("dev fault kill " + member.Name)
	}
	// leaked.txt is wrapped, and in UTF-16 with a byte order mark.
	encoded, encodeErr := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(leaked[:76] + "\r\n  " + leaked[76:] + "\r\n")
	requireNoError(t, encodeErr, os.WriteFile(filepath.Join(sunreach.directory, "leaked.txt"), []byte(encoded), 0o600))
	plain := issueToken("game-server zone-2")
	requireNoError(t, os.WriteFile(filepath.Join(sunreach.directory, "plain.txt"), []byte(plain+"\r\n"), 0o600))
	for _, name := range []string{"plain.txt", "leaked.txt"} {
		if output := sunreach.runCommand("token revoke --file " + name); !strings.Contains(output, "on 3 of 6 nodes") {
			t.Errorf("file=%s: output = %q, expected 3 of 6 nodes", name, output)
		}
	}
	for _, token := range []string{plain, leaked, playerToken} {
		if answer := readPlayer(europe[1], token); !strings.Contains(answer, revoked) {
			t.Errorf("answer = %s, expected %q", answer, revoked)
		}
	}
	if err := mintGold(); !strings.Contains(fmt.Sprint(err), "unauthenticated") {
		t.Errorf("a write on the open stream has error = %v, expected unauthenticated", err)
	}
	for _, member := range oceania {
		sunreach.runCommand("dev fault restart " + member.Name)
	}
	waitForAnswers(nodes, leaked, revoked)
	waitForAnswers(nodes, sibling, accepted)

	sunreach.runCommand("token revoke --subject zone-1")
	waitForAnswers(nodes, sibling, revoked)
	waitForAnswers(nodes, issueToken("game-server zone-1"), accepted)
	sunreach.expectFailure("token revoke --subject mars:1", `unknown region "mars"`)
	sunreach.expectFailure("token revoke --file "+defaultWorldDirectory+"/world.toml", "not a token")

	// A node that hears no peer has its own file.
	sunreach.runCommand("status --wait 2m")
	sunreach.runCommand("dev fault cut europe-1-a")
	sunreach.runCommand("dev fault restart europe-1-a")
	waitForAnswers(europe[:1], sibling, revoked)
	sunreach.runCommand("dev fault heal")

	ring, err := auth.LoadKeyRing(filepath.Join(worldPath, "nodes", "europe-1-a", node.TokenKeysFileName))
	if err != nil {
		t.Fatal(err)
	}
	ring.Keys[0].PublicKey = "" // All that a node has to sign with is the secret.
	forged, err := ring.Issue(auth.Claims{Role: auth.RoleOperator, Subject: "intruder"}, time.Hour)
	if err != nil || ring.Keys[0].PrivateKey != "" {
		t.Fatalf("error = %v, and the node has a private key of %d digits", err, len(ring.Keys[0].PrivateKey))
	}
	waitForAnswers(nodes, forged, "with EdDSA, not HS256")

	stopLoad()
	load.checkRestoredTime(time.Now().Add(time.Hour))
	if answer := sendWithToken(t, http.MethodGet, europe[1], "/v1/players/europe:1000", clientProfile.Token); !regexp.MustCompile(`"quantity": ?"7"`).MatchString(answer) {
		t.Errorf("the leaked token's player is %s, expected only the first mint", answer)
	}
}
