#include "go_asm.h"
#include "textflag.h"

// These masks for VPSHUFB copy the last word of a round key to all four, with and without RotWord.
DATA lastWordMasks<>+0(SB)/4, $0x0c0f0e0d
DATA lastWordMasks<>+4(SB)/4, $0x0f0e0d0c
GLOBL lastWordMasks<>(SB), RODATA|NOPTR, $8

// NEXT_KEY replaces OLDER, the round key before NEWER, by the one after it (FIPS 197, section 5.2), and stores that at OFFSET(SP).
// With four equal words, VAESENCLAST is SubWord and then an XOR with CONSTANT.
#define NEXT_KEY(OLDER, NEWER, MASK, CONSTANT, OFFSET) \
	VPSHUFB     MASK, NEWER, X2;  \
	VAESENCLAST CONSTANT, X2, X2; \
	VPSLLDQ     $4, OLDER, X3;    \
	VPXOR       X3, OLDER, OLDER; \
	VPSLLDQ     $8, OLDER, X3;    \
	VPXOR       X3, OLDER, OLDER; \
	VPXOR       X2, OLDER, OLDER; \
	VMOVDQU     OLDER, OFFSET(SP)

// X4 and X5 are the masks, X6 has the round constant in each word, and X7 is zero.
#define NEXT_TWO_KEYS(FIRST_OFFSET, SECOND_OFFSET) \
	NEXT_KEY(X0, X1, X4, X6, FIRST_OFFSET); \
	VPADDD X6, X6, X6;                      \
	NEXT_KEY(X1, X0, X5, X7, SECOND_OFFSET)

// EXPAND_KEY stores the 15 round keys of the AES-256 key at SI from 0(SP).
#define EXPAND_KEY \
	VMOVDQU      0(SI), X0;                 \
	VMOVDQU      16(SI), X1;                \
	VMOVDQU      X0, 0(SP);                 \
	VMOVDQU      X1, 16(SP);                \
	VPBROADCASTD lastWordMasks<>+0(SB), X4; \
	VPBROADCASTD lastWordMasks<>+4(SB), X5; \
	VPXOR        X7, X7, X7;                \
	VPCMPEQD     X7, X7, X6;                \
	VPSRLD       $31, X6, X6;               \
	NEXT_TWO_KEYS(32, 48);                  \
	NEXT_TWO_KEYS(64, 80);                  \
	NEXT_TWO_KEYS(96, 112);                 \
	NEXT_TWO_KEYS(128, 144);                \
	NEXT_TWO_KEYS(160, 176);                \
	NEXT_TWO_KEYS(192, 208);                \
	NEXT_KEY(X0, X1, X4, X6, 224)

// FOR_EACH_VECTOR applies STEP to eight registers, so that their latencies overlap. V0 to V7, KEY, SIGN,
// VECTOR_BYTES, XOR, MOVE and LOAD_KEY are defined for each instruction set below.
#define FOR_EACH_VECTOR(STEP) STEP(V0, 0); STEP(V1, 1); STEP(V2, 2); STEP(V3, 3); STEP(V4, 4); STEP(V5, 5); STEP(V6, 6); STEP(V7, 7)

#define FIRST_ROUND(V, INDEX) XOR (INDEX*VECTOR_BYTES)(SI)(AX*1), KEY, V
#define MIDDLE_ROUND(V, INDEX) VAESENC KEY, V, V
#define LAST_ROUND_AND_ADD(V, INDEX) \
	VAESENCLAST KEY, V, V;                            \
	VPMULLW     SIGN, V, V;                           \
	VPADDW      (INDEX*VECTOR_BYTES)(DI)(AX*1), V, V; \
	MOVE        V, (INDEX*VECTOR_BYTES)(DI)(AX*1)

// ADD_EXPANSION adds the keystream of the key at SI, times the low 16 bits of AX, to the Sum at DI.
#define ADD_EXPANSION \
	EXPAND_KEY;                            \
	VMOVD        AX, X0;                   \
	VPBROADCASTW X0, SIGN;                 \
	LEAQ         ·counterBlocks(SB), SI;   \
	XORL         AX, AX;                   \
nextVectors:                               \
	LOAD_KEY     0(SP), KEY;               \
	FOR_EACH_VECTOR(FIRST_ROUND);          \
	MOVL         $16, CX;                  \
nextRound:                                 \
	LOAD_KEY     0(SP)(CX*1), KEY;         \
	FOR_EACH_VECTOR(MIDDLE_ROUND);         \
	ADDL         $16, CX;                  \
	CMPL         CX, $224;                 \
	JCS          nextRound;                \
	LOAD_KEY     224(SP), KEY;             \
	FOR_EACH_VECTOR(LAST_ROUND_AND_ADD);   \
	ADDL         $(8*VECTOR_BYTES), AX;    \
	CMPL         AX, $const_Size;          \
	JCS          nextVectors;              \
	VZEROUPPER

#define V0 Z0
#define V1 Z1
#define V2 Z2
#define V3 Z3
#define V4 Z4
#define V5 Z5
#define V6 Z6
#define V7 Z7
#define KEY Z8
#define SIGN Z9
#define VECTOR_BYTES 64
#define XOR VPXORQ
#define MOVE VMOVDQU64
#define LOAD_KEY VBROADCASTI32X4

// func addExpansionAVX512(s *Sum, key *[32]byte, sign int16)
TEXT ·addExpansionAVX512(SB), NOSPLIT, $240-18
	MOVQ    s+0(FP), DI
	MOVQ    key+8(FP), SI
	MOVWLZX sign+16(FP), AX
	ADD_EXPANSION
	RET

#undef V0
#undef V1
#undef V2
#undef V3
#undef V4
#undef V5
#undef V6
#undef V7
#undef KEY
#undef SIGN
#undef VECTOR_BYTES
#undef XOR
#undef MOVE
#undef LOAD_KEY

// Without VAES, the AES instructions take only 16 bytes.
#define V0 X0
#define V1 X1
#define V2 X2
#define V3 X3
#define V4 X4
#define V5 X5
#define V6 X6
#define V7 X7
#define KEY X8
#define SIGN X9
#define VECTOR_BYTES 16
#define XOR VPXOR
#define MOVE VMOVDQU
#define LOAD_KEY VMOVDQU

// func addExpansionAVX2(s *Sum, key *[32]byte, sign int16)
TEXT ·addExpansionAVX2(SB), NOSPLIT, $240-18
	MOVQ    s+0(FP), DI
	MOVQ    key+8(FP), SI
	MOVWLZX sign+16(FP), AX
	ADD_EXPANSION
	RET
