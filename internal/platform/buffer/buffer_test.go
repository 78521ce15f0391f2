package buffer

import "testing"

func TestClassesAreContiguousAndTight(t *testing.T) {
	previousCapacity := 0
	for expected := range classCount {
		class, capacity := selectClass(previousCapacity + 1)
		if class != expected || (class > 0 && capacity*4 > previousCapacity*5) {
			t.Fatalf("length %d has class %d and capacity %d, expected class %d", previousCapacity+1, class, capacity, expected)
		}
		if class, _ := selectClass(capacity); class != expected {
			t.Fatalf("length %d has class %d, expected %d", capacity, class, expected)
		}
		previousCapacity = capacity
	}
	if previousCapacity != MaxPooledSize {
		t.Fatalf("largest capacity is %d, expected %d", previousCapacity, MaxPooledSize)
	}
}

func TestGetReturnsRequestedLength(t *testing.T) {
	Put(nil)
	Put(make([]byte, 300))
	for _, length := range []int{0, 1, 256, 257, 320, 4096, 100_000, MaxPooledSize, MaxPooledSize + 1} {
		for range 2 {
			data := Get(length)
			if len(data) != length {
				t.Fatalf("Get(%d) has length %d", length, len(data))
			}
			clear(data[:cap(data)])
			Put(data[:0])
		}
	}
}

func BenchmarkGetPut(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		Put(Get(1000))
	}
}
