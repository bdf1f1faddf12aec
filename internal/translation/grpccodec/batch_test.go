package grpccodec

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

var sampleRequest = &sunreachv1.BatchRequest{
	WriteIds: []uint64{1, 1 << 40}, Writes: []*sunreachv1.WriteRequest{{Player: "europe:1"}, {}},
	ReadIds: []uint64{0}, Reads: []*sunreachv1.ReadRequest{{}},
}

func TestAppendElementProducesStandardEncoding(t *testing.T) {
	encoded := AppendElementMessage(nil, KindWrite, 1, sampleRequest.GetWrites()[0])
	encoded = AppendElement(AppendElement(encoded, KindRead, 0, nil), KindWrite, 1<<40, nil)
	var decoded sunreachv1.BatchRequest
	if err := proto.Unmarshal(encoded, &decoded); err != nil || !proto.Equal(&decoded, sampleRequest) {
		t.Fatalf("decoded %v, %v; expected %v", &decoded, err, sampleRequest)
	}
}

func TestDecodeChecksCounts(t *testing.T) {
	var batch Batch
	if err := batch.Decode(AppendMessage(nil, sampleRequest), 3); err != nil || batch.Len() != 3 {
		t.Errorf("Decode at the limit = %v with %d elements, expected 3", err, batch.Len())
	}
	for expected, request := range map[string]*sunreachv1.BatchRequest{
		"limit of 2 requests":    sampleRequest,
		"1 read_ids for 0 reads": {ReadIds: []uint64{1}},
	} {
		if err := batch.Decode(AppendMessage(nil, request), 2); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

// FuzzDecode compares Batch with the standard decoder wherever both accept the input.
func FuzzDecode(f *testing.F) {
	f.Add(AppendMessage(nil, sampleRequest))
	f.Add(AppendMessage(AppendElement(nil, KindRead, 7, nil), &sunreachv1.BatchResponse{Draining: true}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var batch Batch
		var expected sunreachv1.BatchResponse
		if batch.Decode(data, 100) != nil || proto.Unmarshal(data, &expected) != nil {
			return
		}
		var control sunreachv1.BatchResponse
		if err := proto.Unmarshal(batch.OtherFields, &control); err != nil || control.GetDraining() != expected.GetDraining() ||
			!slices.Equal(batch.IDs[KindWrite], expected.GetWriteIds()) || !slices.Equal(batch.IDs[KindRead], expected.GetReadIds()) ||
			batch.Len() != len(expected.GetWrites())+len(expected.GetReads()) {
			t.Fatalf("Decode = %+v (%v), expected %v", batch, err, &expected)
		}
	})
}
