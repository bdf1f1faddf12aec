package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"os"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// A record file is gzipped JSON in which each structure is the array of its listFields.
type storedStructure interface{ listFields() []any }

func marshalFields(value storedStructure) ([]byte, error) { return json.Marshal(value.listFields()) }

func unmarshalFields(data []byte, value storedStructure) error {
	return json.Unmarshal(data, new(value.listFields()))
}

// storedMessage is the address of a field whose type is a protobuf message.
type storedMessage[T any] struct{ field **T }

func storeMessage[T any](field **T) *storedMessage[T] { return &storedMessage[T]{field} }

func (m *storedMessage[T]) MarshalJSON() ([]byte, error) {
	return protojson.Marshal(any(*m.field).(proto.Message))
}

func (m *storedMessage[T]) UnmarshalJSON(data []byte) error {
	*m.field = new(T)
	return protojson.Unmarshal(data, any(*m.field).(proto.Message))
}

// entryList is stored as a LedgerBatch.
type entryList []*sunreachv1.LedgerEntry

func (l *entryList) MarshalJSON() ([]byte, error) {
	return protojson.Marshal(&sunreachv1.LedgerBatch{Entries: *l})
}

func (l *entryList) UnmarshalJSON(data []byte) error {
	var batch sunreachv1.LedgerBatch
	err := protojson.Unmarshal(data, &batch)
	*l = batch.Entries
	return err
}

func (r *record) listFields() []any {
	return []any{
		&r.writes, &r.reads, &r.failedReads, &r.episodes, &r.finalStart, (*entryList)(&r.ledger), &r.eventStreams,
		&r.finalization.start, &r.finalization.end, &r.versionProbes, &r.excludesFrozenOrders,
	}
}

func (w *write) listFields() []any {
	return []any{storeMessage(&w.request), &w.start, &w.attempts, &w.isExpired}
}

func (a *attempt) listFields() []any {
	return []any{&a.kind, &a.start, &a.end, &a.route, storeMessage(&a.response)}
}

func (r *read) listFields() []any {
	return []any{&r.start, &r.end, &r.route, storeMessage(&r.request), storeMessage(&r.response)}
}

func (e *episode) listFields() []any {
	return []any{
		&e.injectedAt, &e.start, &e.end, &e.recoveredAt, &e.kinds, &e.hasNodeFault, &e.hasClockSkew, &e.cuts, &e.downRegions, &e.lostCanaryCount,
		&e.mustServe, &e.stallElectionCount,
	}
}

func (s *eventStream) listFields() []any {
	return []any{&s.players, &s.afterVersions, &s.requestedAt, &s.openedAt, &s.library, (*entryList)(&s.entries)}
}

func (r *record) MarshalJSON() ([]byte, error)         { return marshalFields(r) }
func (r *record) UnmarshalJSON(data []byte) error      { return unmarshalFields(data, r) }
func (w *write) MarshalJSON() ([]byte, error)          { return marshalFields(w) }
func (w *write) UnmarshalJSON(data []byte) error       { return unmarshalFields(data, w) }
func (a *attempt) MarshalJSON() ([]byte, error)        { return marshalFields(a) }
func (a *attempt) UnmarshalJSON(data []byte) error     { return unmarshalFields(data, a) }
func (r *read) MarshalJSON() ([]byte, error)           { return marshalFields(r) }
func (r *read) UnmarshalJSON(data []byte) error        { return unmarshalFields(data, r) }
func (e *episode) MarshalJSON() ([]byte, error)        { return marshalFields(e) }
func (e *episode) UnmarshalJSON(data []byte) error     { return unmarshalFields(data, e) }
func (s *eventStream) MarshalJSON() ([]byte, error)    { return marshalFields(s) }
func (s *eventStream) UnmarshalJSON(data []byte) error { return unmarshalFields(data, s) }

func saveRecord(recorded *record, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressed := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(compressed).Encode(recorded), compressed.Close(), file.Close())
}

func loadRecord(path string) (*record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	compressed, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	recorded := &record{}
	return recorded, json.NewDecoder(compressed).Decode(recorded)
}
