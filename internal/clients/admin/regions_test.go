package admin

import (
	"testing"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func TestEveryVersionRecordsAKeyAsARejection(t *testing.T) {
	layout := topology.Layout{{Name: "europe", ShardCount: 1}}
	for version := format.Version1; version <= format.Latest; version++ {
		translator := protocol.Translator{Layout: layout, Catalog: catalog.GetDefault(), Version: version}
		translated, failure := translator.TranslateWrite(newKeyRecordRequest(version, "europe:0", "start"))
		if failure != nil || translated.GetMinVersion() > version {
			t.Fatalf("version=%d does not have the write: failure = %v", version, failure)
		}
		store := kv.NewMemory()
		store.Apply(economy.NewGenesis(0, layout, catalog.GetDefault()))
		state, err := economy.Load(0, store)
		if err != nil {
			t.Fatal(err)
		}
		encoded, builder, output := translated.Append(nil), economy.EntryBuilder{Version: version}, economy.Output{}
		state.Apply(1, builder.Finish(1_800_000_000_000_000, 0), &output)
		evidence, err := state.PrepareLookup(command.Peek(encoded))(store)
		if err != nil {
			t.Fatal(err)
		}
		builder.AddCommand(encoded, evidence)
		state.Apply(2, builder.Finish(1_800_000_000_000_001, 0), &output)
		if result, isRecorded := state.FindResult(encoded, nil); !isRecorded || result.GetOutcome() != command.OutcomeRejected {
			t.Errorf("version=%d: is_recorded=%t code=%s, expected a recorded rejection", version, isRecorded, result.Code)
		}
	}
}
