#include "textflag.h"

#define PREFETCH_RANGE(instruction) \
	MOVD start+0(FP), R0; \
	MOVD sizeBytes+8(FP), R1; \
	ADD  R0, R1; \
	AND  $-64, R0; \
	B    check; \
next: \
	PRFM (R0), instruction; \
	ADD  $64, R0; \
check: \
	CMP R1, R0; \
	BLO next; \
	RET

// func prefetchLines(addresses []uintptr)
TEXT ·prefetchLines(SB), NOSPLIT, $0-24
	MOVD addresses_base+0(FP), R0
	MOVD addresses_len+8(FP), R1
	CBZ  R1, done

next:
	MOVD.P 8(R0), R2
	PRFM   (R2), PLDL1KEEP
	SUB    $1, R1
	CBNZ   R1, next

done:
	RET

// func prefetchRange(start, sizeBytes uintptr)
TEXT ·prefetchRange(SB), NOSPLIT, $0-16
	PREFETCH_RANGE(PLDL1KEEP)

// func prefetchRangeForWrite(start, sizeBytes uintptr)
TEXT ·prefetchRangeForWrite(SB), NOSPLIT, $0-16
	PREFETCH_RANGE(PSTL1KEEP)
