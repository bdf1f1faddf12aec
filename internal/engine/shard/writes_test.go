package shard

import (
	"testing"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
)

func TestShedWriteIsRepeatedUnderItsCanonicalKey(t *testing.T) {
	const key = "AAAAAAAA-0000-4000-8000-000000000001"
	request := command.Command{Operation: command.OperationAbandonKey, Player: topology.PlayerID{Account: 1}, IsVariantKnown: true}
	request.Key, request.CanonicalKey = command.NewKeyID(request.Player, key), command.NewCanonicalKeyID(request.Player, key)
	spelled := request.Append(nil)
	for name, testCase := range map[string]struct {
		version                    format.Version
		encoded                    []byte
		hasLookup, expectsRedirect bool
	}{
		"unused spelling":        {format.Version3, spelled, true, true},
		"spelling not looked up": {format.Version3, spelled, false, false},
		"canonical spelling":     {format.Version3, command.ReplaceKey(spelled, request.CanonicalKey), true, false},
		"version 2":              {format.Version2, spelled, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			store := kv.NewMemory()
			store.Apply(economy.NewGenesis(0, topology.Layout{{Name: "europe", ShardCount: 1}}, catalog.GetDefault()))
			state, err := economy.Load(0, store)
			if err != nil {
				t.Fatal(err)
			}
			builder := economy.EntryBuilder{Version: testCase.version}
			state.Apply(1, builder.Finish(1_800_000_000_000_000, 0), new(economy.Output))
			header := command.Peek(testCase.encoded)
			call := &Call{Command: testCase.encoded}
			call.Key = header.Key
			if testCase.hasLookup {
				if call.KeyLookupResult, err = state.PrepareLookup(header)(store); err != nil {
					t.Fatal(err)
				}
			}
			l := &leader{engine: &Engine{completions: completions{indexes: map[Receiver]int{}}}, replica: &replica{State: state}}
			l.shedCall(call)
			isRedirected := len(l.engine.unroutedCalls) == 1 && command.Peek(call.Command).Key == request.CanonicalKey
			if isRedirected != testCase.expectsRedirect || isRedirected == (call.Result.Code == command.CodeOverloaded) {
				t.Errorf("is_redirected=%t code=%s, expected is_redirected=%t", isRedirected, call.Result.Code, testCase.expectsRedirect)
			}
		})
	}
}
