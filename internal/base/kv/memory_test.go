package kv

import (
	"errors"
	"slices"
	"testing"
)

func listRecords(t *testing.T, reader Reader, prefix string) (records []string) {
	t.Helper()
	if err := ScanPrefix(reader, []byte(prefix), func(suffix, value []byte) error {
		records = append(records, string(suffix)+"="+string(value))
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	return records
}

func TestMemoryAppliesMutationsInOrder(t *testing.T) {
	memory := NewMemory()
	for _, key := range []string{"s1", "s2", "s3", "s4", "s5", "t1"} {
		memory.Set([]byte(key), []byte("old"))
	}
	snapshot := memory.Clone()
	var batch Batch
	batch.DeleteRange([]byte("s2"), []byte("s4"))
	batch.Set([]byte("s3"), []byte("new"))
	batch.Delete([]byte("s5"))
	memory.Apply(&batch)
	if records, expected := listRecords(t, memory, "s"), []string{"1=old", "3=new", "4=old"}; !slices.Equal(records, expected) {
		t.Errorf("records = %v, expected %v", records, expected)
	}
	if value, err := memory.Get([]byte("s2")); value != nil || err != nil {
		t.Errorf("Get of a deleted key = %q, %v, expected nil", value, err)
	}
	if records := listRecords(t, snapshot, "s"); len(records) != 5 {
		t.Errorf("the earlier clone has %v, expected its 5 records", records)
	}
}

func TestScanPrefixStopsAtAnError(t *testing.T) {
	memory, expectedErr, visitCount := NewMemory(), errors.New("bad record"), 0
	memory.Set([]byte("s\xff1"), []byte("a"))
	memory.Set([]byte("s\xff2"), []byte("b"))
	err := ScanPrefix(memory, []byte("s\xff"), func(_, _ []byte) error { visitCount++; return expectedErr })
	if !errors.Is(err, expectedErr) || visitCount != 1 {
		t.Errorf("err=%v after %d visits, expected %v after 1", err, visitCount, expectedErr)
	}
}
