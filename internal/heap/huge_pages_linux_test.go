package heap

import "testing"

func TestFindWritableRange(t *testing.T) {
	const mappings = `1000-2000 rw-p 00000000 00:00 0
4000-5000 ---p 00000000 00:00 0
5000-6000 rw-p 00000000 00:00 0 [anon: Go: heap]
6000-8000 rw-p 00000000 00:00 0 [anon: Go: heap]
8000-9000 ---p 00000000 00:00 0
9000-a000 rw-p 00000000 00:00 0
`
	for address, expected := range map[uintptr][2]uintptr{0x5000: {0x5000, 0x8000}, 0x7fff: {0x5000, 0x8000}, 0x8000: {}, 0xb000: {}} {
		if start, end := findWritableRange([]byte(mappings), address); [2]uintptr{start, end} != expected {
			t.Errorf("range of address %#x = [%#x, %#x), expected %#x", address, start, end, expected)
		}
	}
}
