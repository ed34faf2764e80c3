#include "go_asm.h"
#include "textflag.h"

// COMBINE_LANES applies OPERATION to each lane of the Sum at DI and the Sum at SI.
#define COMBINE_LANES(OPERATION) \
	XORL      AX, AX;          \
next:                          \
	MOVOU     (DI)(AX*1), X0;  \
	MOVOU     (SI)(AX*1), X1;  \
	OPERATION X1, X0;          \
	MOVOU     X0, (DI)(AX*1);  \
	ADDQ      $16, AX;         \
	CMPQ      AX, $const_Size; \
	JCS       next

// func addLanes(s, other *Sum)
TEXT ·addLanes(SB), NOSPLIT, $0-16
	MOVQ s+0(FP), DI
	MOVQ other+8(FP), SI
	COMBINE_LANES(PADDW)
	RET

// func subtractLanes(s, other *Sum)
TEXT ·subtractLanes(SB), NOSPLIT, $0-16
	MOVQ s+0(FP), DI
	MOVQ other+8(FP), SI
	COMBINE_LANES(PSUBW)
	RET
