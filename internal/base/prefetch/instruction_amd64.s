#include "textflag.h"

#define PREFETCH_RANGE(instruction) \
	MOVQ start+0(FP), AX; \
	MOVQ sizeBytes+8(FP), CX; \
	ADDQ AX, CX; \
	ANDQ $-64, AX; \
	JMP  check; \
next: \
	instruction; \
	ADDQ $64, AX; \
check: \
	CMPQ AX, CX; \
	JCS  next; \
	RET

// func prefetchLines(addresses []uintptr)
TEXT ·prefetchLines(SB), NOSPLIT, $0-24
	MOVQ addresses_base+0(FP), SI
	MOVQ addresses_len+8(FP), CX
	JMP  check

next:
	MOVQ       (SI), AX
	PREFETCHT0 (AX)
	ADDQ       $8, SI

check:
	DECQ CX
	JGE  next
	RET

// func prefetchRange(start, sizeBytes uintptr)
TEXT ·prefetchRange(SB), NOSPLIT, $0-16
	PREFETCH_RANGE(PREFETCHT0 (AX))

// func prefetchRangeForWrite(start, sizeBytes uintptr)
TEXT ·prefetchRangeForWrite(SB), NOSPLIT, $0-16
	// The assembler lacks PREFETCHW (AX).
	PREFETCH_RANGE(BYTE $0x0f; BYTE $0x0d; BYTE $0x08)
