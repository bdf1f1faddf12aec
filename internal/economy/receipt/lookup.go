package receipt

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// A request whose receipt may have been evicted waits in the replicated state. The leader reads the rows at its row keys and logs
// them as evidence, from which each replica reloads those that it lacks. Without conclusive evidence the request keeps waiting.

const (
	recordWaitingRequest = '7'
	// maxLookupRequestCount bounds the requests of one lookup, and so of one entry.
	maxLookupRequestCount = 256
	// maxProbeLength exceeds any run of consecutive row keys, which are 64 bits of SHA-256.
	maxProbeLength = 16
)

// requestQueue has the waiting requests under consecutive keys from firstKey.
type requestQueue struct {
	records.Table[flat.Handle]
	requests records.Blobs
	firstKey uint64
}

func (q *requestQueue) register(store *records.Store) {
	q.Register(store, recordWaitingRequest, records.Codec[flat.Handle]{
		Append: func(buffer []byte, source *records.Row[flat.Handle]) []byte {
			return q.requests.AppendWithLength(buffer, source.Value)
		},
		Load: func(decoder *wire.Decoder, target *records.Row[flat.Handle]) {
			if target.Value = q.requests.Store(decoder.ReadBytes()); q.Len() == 1 {
				q.firstKey = target.Key
			}
		},
	})
}

func (q *requestQueue) pushRequest(request *message.Request) {
	encoded := records.AppendIntegers(command.AppendPlayer(nil, request.Player), uint64(request.Operation), request.HoldID)
	q.Insert(q.firstKey + uint64(q.Len())).Value = q.requests.Store(wire.AppendBytes(encoded, request.Arguments.Details))
}

func (q *requestQueue) getRequest(index int) *message.Request {
	decoder := wire.NewDecoder(q.requests.AppendContents(nil, q.Find(q.firstKey+uint64(index)).Value))
	request := &message.Request{Player: command.ReadPlayer(&decoder), Operation: command.Operation(decoder.ReadUvarint()), HoldID: decoder.ReadUvarint()}
	request.Arguments.Details = decoder.ReadBytes()
	return request
}

func (q *requestQueue) removeFirstRequest() {
	first := q.Find(q.firstKey)
	q.requests.Free(*q.Edit(first))
	q.Remove(first)
	if q.firstKey++; q.Len() == 0 {
		q.firstKey = 0 // As after a load.
	}
}

// acceptRequest decides a request for a receipt that is certainly new or recent, and queues any other.
func (r *Registry) acceptRequest(request *message.Request) command.Result {
	key := decodeClaim(request.Arguments).key
	first := r.rows.Find(getFirstRowKey(key))
	if r.Superseded.KeepsReceiptsInMemory || !r.usedRowKeys.mayContain(getFirstRowKey(key)) || first != nil && first.Value.key == key && r.isRecent(first.Value.decidedAt) {
		return r.decideRequest(request)
	}
	r.waiting.pushRequest(request)
	return command.Passed
}

// probe reads the rows from the first row key of a receipt up to the next unused one. It is safe to use on any goroutine.
type probe struct {
	key topology.ReceiptKey
	// residentRows has, by offset, the encoded rows that were in memory. The store may lack their last change.
	residentRows [maxProbeLength][]byte
}

func (r *Registry) prepareProbe(key topology.ReceiptKey) *probe {
	prepared := &probe{key: key}
	for offset := range prepared.residentRows {
		if resident := r.rows.Find(getFirstRowKey(key) + uint64(offset)); resident != nil {
			prepared.residentRows[offset] = r.appendRecord(nil, resident)
		}
	}
	return prepared
}

// readRows returns the encoded rows, all of which are well-formed.
func (p *probe) readRows(reader kv.Reader) (rows [][]byte, err error) {
	for offset, encoded := range p.residentRows {
		if encoded == nil {
			encoded, err = reader.Get(binary.BigEndian.AppendUint64([]byte{kv.SpaceState, recordReceipt}, getFirstRowKey(p.key)+uint64(offset)))
		}
		if err == nil && encoded == nil {
			return rows, nil
		}
		decoder := wire.NewDecoder(encoded)
		if readRecord(&decoder); err != nil || decoder.Err() != nil {
			return nil, fmt.Errorf("read the receipt with key=%x: %w", p.key, cmp.Or(err, decoder.Err()))
		}
		rows = append(rows, encoded)
	}
	return nil, fmt.Errorf("the receipt with key=%x collides with at least %d others", p.key, maxProbeLength)
}

func (p *probe) findReceipt(reader kv.Reader) (*Receipt, error) {
	rows, err := p.readRows(reader)
	for _, encoded := range rows {
		decoder := wire.NewDecoder(encoded)
		if key, stored := readRecord(&decoder); key == p.key {
			return &stored, nil
		}
	}
	return nil, err
}

// PrepareLookup returns nil if no request waits. Otherwise it returns a function that produces the evidence for the first ones,
// and that may run on any goroutine. Its reader must have every checkpoint that has finished.
func (r *Registry) PrepareLookup() func(kv.Reader) (evidence []byte, err error) {
	if r.waiting.Len() == 0 {
		return nil
	}
	preparedAt, probes := r.Clock.Timestamp, make([]*probe, min(r.waiting.Len(), maxLookupRequestCount))
	for index := range probes {
		probes[index] = r.prepareProbe(decodeClaim(r.waiting.getRequest(index).Arguments).key)
	}
	return func(reader kv.Reader) ([]byte, error) {
		evidence := binary.AppendUvarint(nil, uint64(preparedAt))
		for _, prepared := range probes {
			rows, err := prepared.readRows(reader)
			if err != nil {
				return nil, err
			}
			evidence = binary.AppendUvarint(append(evidence, prepared.key[:]...), uint64(len(rows)))
			for _, encoded := range rows {
				evidence = wire.AppendBytes(evidence, encoded)
			}
		}
		return evidence, nil
	}
}

// ApplyEvidence decides the first waiting requests, as far as evidence is conclusive for them. A row that
// has changed since the lookup is recent and so in memory, where it prevails. Older evidence is ignored.
func (r *Registry) ApplyEvidence(evidence []byte) {
	decoder := wire.NewDecoder(evidence)
	for isCurrent := r.isRecent(hlc.Timestamp(decoder.ReadUvarint())); isCurrent && decoder.Len() > 0 && r.waiting.Len() > 0; {
		key, rowCount := r.reloadRows(&decoder)
		request := r.waiting.getRequest(0)
		// The row key after the evidence was unused. If another receipt has taken it since, the next one may be an evicted row.
		if _, rowKey := r.findRow(key); key != decodeClaim(request.Arguments).key || rowKey-getFirstRowKey(key) > rowCount {
			return
		}
		r.waiting.removeFirstRequest()
		if rejection := r.decideRequest(request); rejection.Code != 0 {
			r.Messages.SendDecision(request, rejection)
		}
	}
}

// reloadRows reads the evidence of one request.
func (r *Registry) reloadRows(decoder *wire.Decoder) (key topology.ReceiptKey, rowCount uint64) {
	copy(key[:], decoder.ReadFixed(len(key)))
	rowCount = uint64(decoder.ReadCount())
	var err error
	for offset := range rowCount {
		if encoded, rowKey := decoder.ReadBytes(), getFirstRowKey(key)+offset; r.rows.Find(rowKey) == nil {
			err = cmp.Or(err, r.rows.Reload(rowKey, encoded))
		}
	}
	if err = cmp.Or(decoder.Err(), err); err != nil {
		panic(fmt.Sprintf("receipt: the evidence for key=%x is malformed: %v", key, err))
	}
	return key, rowCount
}
